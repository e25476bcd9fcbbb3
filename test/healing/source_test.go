package healing

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/extent/localshard"
	"skerry/internal/format/versioned"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/media"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// These tests check that no single bad sector, and no failing or slow source, stops healing.

func (f *fixture) putInlineObjects(objectCount, size int) {
	for index := range objectCount {
		f.putObject(fmt.Sprint("inline/", index), size)
	}
}

// addBadLogSector makes the middle of a log segment of a server unreadable.
func (f *fixture) addBadLogSector(index, segmentIndex int) {
	segments := slices.DeleteFunc(f.listFiles(index, "log"), func(file storedFile) bool { return !strings.HasSuffix(file.path, ".log") })
	segment := segments[segmentIndex]
	f.faults[index].BadSectors.Add(segment.path, segment.size/2)
}

func (f *fixture) waitUntilIdle(timeout time.Duration) {
	f.Helper()
	f.waitUntil(timeout, "the disk is healed", func() bool { return f.getHealStatus(damagedServer).Phase == heal.PhaseIdle })
}

func (f *fixture) waitUntilHealthy(timeout time.Duration) {
	f.Helper()
	f.waitUntil(timeout, "the cluster is healthy", func() bool { return f.cluster.GetStatus().State == health.Healthy })
}

func TestSweepRepairsShardInBadLogSector(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putInlineObjects(200, inlineSize)
		time.Sleep(30 * time.Second) // The index reaches the disk.
		f.addBadLogSector(damagedServer, 5)
		f.runSweep(damagedServer, heal.SweepRequest{})
		assert.Positive(f, f.faults[damagedServer].BadSectors.GetFailedReadCount())
		f.cluster.WaitUntilHealthy()
		require.Empty(f, f.listDamagedShards())
	})
}

func TestRebuildWithBadLogSectorOnEverySource(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("large", loggedExtentSize)
		f.putInlineObjects(200, inlineSize)
		time.Sleep(30 * time.Second)
		large := f.readLayout("large")[0]
		verifyShard := func(index int) error {
			set := f.cluster.Nodes[index].Replicas.Sets().Get(0)
			_, err := localshard.Disk{Store: f.getStore(index), Set: set}.VerifyShard(f.Context(), large, nil)
			return err
		}
		// Each source loses a different segment's sector. Compaction has reordered the logs, so these
		// sectors can all be in shards of large, which is decodable only while DataShards of them are intact.
		intactShardCount := 0
		for index, node := range f.cluster.Nodes {
			if index == damagedServer {
				continue
			}
			f.addBadLogSector(index, index+2)
			if intactShardCount < large.DataShards && large.HasShardAt(node.Replicas.Sets().Get(0).Position) {
				intactShardCount++
				if verifyShard(index) != nil {
					f.faults[index].BadSectors.Clear(f.faults[index].BadSectors.List()[0].Path)
					f.addBadLogSector(index, index+3)
				}
			}
			require.Len(f, f.faults[index].BadSectors.List(), 1, "server=%d", index)
		}
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.waitUntil(time.Minute, "the rebuild ends", func() bool {
			for index := range f.cluster.Nodes {
				// Successful reads, as under client load, keep the sources in service.
				_ = verifyShard(index)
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

func TestRestartAfterCompactionReadsLogOncePerPeer(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		const objectCount = 600
		f.putInlineObjects(objectCount, inlineSize)
		for index := 0; index < objectCount; index += 3 {
			f.deleteObject(fmt.Sprint("inline/", index))
		}
		time.Sleep(2 * time.Minute)
		require.Positive(f, f.getStore(damagedServer).Stats().ReclaimedBytes)

		f.cluster.Config.Servers[damagedServer].Media = media.HDD
		f.cluster.Restart(damagedServer)
		defer f.faults[damagedServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: 10 * time.Millisecond})()
		f.waitUntilHealthy(10 * time.Second)
		time.Sleep(time.Minute)
		assert.LessOrEqual(f, f.getStore(damagedServer).Stats().ReadBytes, uint64(len(f.cluster.Nodes)*objectCount*inlineSize))
	})
}

// A version that may be committed, and cannot be decoded, keeps a disk from voting, but not from copying the other keys.
func TestRebuildContinuesPastUndecidedKey(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putObject("a", inlineSize)
		time.Sleep(2 * time.Second)
		name := f.getGateway().LocateObject(bucket, "a").Name
		versions, err := f.getStore(0).Get(name)
		require.NoError(f, err)
		undecided := versions[0]
		undecided.Version.Sequence++
		undecided.Flags = versioned.NoShard
		for index := range f.cluster.Nodes {
			_, err := f.getStore(index).Put(name, undecided, nil, nil)
			require.NoError(f, err)
		}
		const objectCount = 5000
		f.putInlineObjects(objectCount, 0)

		f.cluster.ReplaceDisk(damagedServer, 0)
		time.Sleep(10 * time.Second)
		status := f.getHealStatus(damagedServer)
		assert.GreaterOrEqual(f, status.RepairedObjects, uint64(objectCount))
		assert.Equal(f, 1, status.UnrepairableCount)
		assert.False(f, f.cluster.Nodes[damagedServer].Replicas.Status(0).Voting)
	})
}
