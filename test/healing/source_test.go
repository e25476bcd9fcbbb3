package healing

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// These tests check that no single bad sector, and no failing or slow source, stops healing.

func (f *fixture) putInlineObjects(objectCount, size int) {
	for index := range objectCount {
		f.putObject(fmt.Sprint("inline/", index), size)
	}
}

func (f *fixture) waitUntilIdle(timeout time.Duration) {
	f.Helper()
	f.waitUntil(timeout, "the disk is healed", func() bool { return f.getHealStatus(damagedServer).Phase == heal.PhaseIdle })
}

func (f *fixture) waitUntilHealthy(timeout time.Duration) {
	f.Helper()
	f.waitUntil(timeout, "the cluster is healthy", func() bool { return f.cluster.GetStatus().State == health.Healthy })
}

func TestRebuildWithBadLogSectorOnEverySource(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("large", loggedExtentSize)
		f.putInlineObjects(200, inlineSize)
		time.Sleep(30 * time.Second)
		// Each source loses a different segment's sector, so every object stays decodable.
		for index := range f.cluster.Nodes {
			segments := slices.DeleteFunc(f.listFiles(index, "log"), func(file storedFile) bool { return !strings.HasSuffix(file.path, ".log") })
			if segment := segments[index+2]; index != damagedServer {
				f.faults[index].BadSectors.Add(segment.path, segment.size/2)
			}
		}
		layout := f.readLayout("large")
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.waitUntil(time.Minute, "the rebuild ends", func() bool {
			for _, node := range f.cluster.Nodes {
				// Successful reads, as under client load, keep the sources in service.
				_, _ = node.Extents.VerifyShard(f.Context(), 0, layout[0], nil)
			}
			return f.getHealStatus(damagedServer).Phase == heal.PhaseIdle
		})
		f.requireExpectedObjects()
	})
}

func TestRebuildAvoidsSlowSource(t *testing.T) {
	t.Parallel()
	for _, slowServer := range []int{0, damagedServer + 1} {
		t.Run(fmt.Sprint(slowServer), func(t *testing.T) {
			runSimulation(t, testnode.Options{}, func(f *fixture) {
				const readDelay = 15 * time.Second
				f.putInlineObjects(2000, inlineSize)
				f.putSmallExtents(50)
				clearFault := f.faults[slowServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: readDelay})
				f.cluster.ReplaceDisk(damagedServer, 0)
				f.waitUntilIdle(readDelay)
				clearFault()
				time.Sleep(2 * readDelay)
				f.requireFullRedundancy()
			})
		})
	}
}

func TestCatchUpReachesEndOfLogOfPeerThatAlwaysRepliesLast(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		const lateServer = 1
		f.cluster.Stop(damagedServer)
		f.putInlineObjects(40, inlineSize)
		time.Sleep(5 * time.Second) // The running disks reach the end of its log.
		// After a restart, the changes are on the disk only.
		f.cluster.Restart(lateServer)
		f.waitForVotingDisks(len(f.cluster.Nodes) - 1)
		defer f.faults[lateServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: time.Second})()
		f.cluster.Restart(damagedServer)
		f.waitUntilHealthy(30 * time.Second)
	})
}
