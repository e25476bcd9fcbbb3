package healing

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/extent/localshard"
	"skerry/internal/format/revisioned"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/media"
	"skerry/internal/storage/tablestore"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// These tests check that no single bad sector, and no failing or slow source, stops healing.

func (f *fixture) putInlineObjects(objectCount, size int) {
	for index := range objectCount {
		f.putObject(fmt.Sprint("inline/", index), size)
	}
}

// findMiddleSector returns the middle sector of a log segment of a server.
func (f *fixture) findMiddleSector(index, segmentIndex int) faultfs.Sector {
	segments := slices.DeleteFunc(f.listFiles(index, "log"), func(file storedFile) bool { return !strings.HasSuffix(file.path, ".log") })
	segment := segments[segmentIndex]
	return faultfs.Sector{Path: segment.path, Offset: segment.size / 2 / faultfs.SectorSize * faultfs.SectorSize}
}

// addBadLogSector makes the middle of a log segment of a server unreadable.
func (f *fixture) addBadLogSector(index, segmentIndex int) {
	sector := f.findMiddleSector(index, segmentIndex)
	f.faults[index].BadSectors.Add(sector.Path, sector.Offset)
}

// overlapsLoggedShard reports whether sector holds a part of a server's log entry for the shard of e.
// It reads only the index, because a failed read of the log would start the repair of the segment.
func (f *fixture) overlapsLoggedShard(index int, sector faultfs.Sector, e extent.Extent) bool {
	store := f.getStore(index)
	records, err := tablestore.NewTables(store.Tables).Get(log.ExtentTable, string(e.ID[:]))
	require.NoError(f, err)
	require.Len(f, records, 1)
	location := records[0].Location
	segment := store.Log.FindSegment(location.Position)
	storedPath, err := store.Volume.FindStoredPath(segment.Path)
	require.NoError(f, err)
	sectorStart := segment.Start + uint64(sector.Offset)
	return storedPath == sector.Path && max(sectorStart, location.Position) < min(sectorStart+faultfs.SectorSize, location.GetEnd())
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
		var holders []int
		for index := range f.cluster.Nodes {
			if index != damagedServer && large.HasShardAt(index) {
				holders = append(holders, index)
			}
		}
		// Each source loses a different segment's sector. Compaction has reordered the logs, so these
		// sectors can all be in shards of large, which is decodable only while DataShards of them are intact.
		intactShardCount := len(holders)
		for index := range f.cluster.Nodes {
			if index == damagedServer {
				continue
			}
			segmentIndex := index + 2
			if slices.Contains(holders, index) && f.overlapsLoggedShard(index, f.findMiddleSector(index, segmentIndex), large) {
				if intactShardCount > large.DataShards {
					intactShardCount--
				} else {
					segmentIndex++
				}
				f.Logf("server=%d segmentIndex=%d intactShardCount=%d", index, segmentIndex, intactShardCount)
			}
			f.addBadLogSector(index, segmentIndex)
		}
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.waitUntil(time.Minute, "the rebuild ends", func() bool {
			for _, node := range f.cluster.Nodes {
				// Successful reads, as under client load, keep the sources in service.
				_, _ = localshard.Disk{Store: node.Replicas.Store(0), Set: node.Replicas.Sets().Get(0)}.VerifyShard(f.Context(), large, nil)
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
		revisions, err := f.getStore(0).Get(name)
		require.NoError(f, err)
		undecided := revisions[0]
		undecided.Revision.Sequence++
		undecided.Flags = revisioned.NoShard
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
