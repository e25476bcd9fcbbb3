package healing

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/format"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// slowDownDisk makes a rebuild last long enough to be observed and interrupted.
func (f *fixture) slowDownDisk(index int) {
	f.faults[index].Inject(faultfs.Fault{Operations: hookfs.Sync, Delay: 50 * time.Millisecond})
}

func (f *fixture) putSmallExtents(count int) {
	for index := range count {
		f.putObject(fmt.Sprintf("extent/%04d", index), loggedExtentSize)
	}
}

func TestReplacedDisksRegainFullRedundancy(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{4, 8, 16} {
		t.Run(fmt.Sprint(serverCount), func(t *testing.T) {
			runSimulation(t, testnode.Options{ServerCount: serverCount}, func(f *fixture) {
				f.putAllSizes("a")
				f.completeUpload(f.uploadParts("long-layout", longLayoutPartCount))
				for index := range f.cluster.Topology.Geometry.ParityCount {
					f.cluster.ReplaceDisk(index, 0)
				}
				f.requireFullRedundancy()
			})
		})
	}
}

func TestRebuildOfWholeServer(t *testing.T) {
	runSimulation(t, testnode.Options{DisksPerServer: 3}, func(f *fixture) {
		f.putAllSizes("a")
		for diskIndex := range 3 {
			f.cluster.ReplaceDisk(damagedServer, diskIndex)
		}
		f.requireFullRedundancy()
	})
}

func TestRebuildIncludesPartsOfOpenUpload(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		upload := f.uploadParts("multipart", 2)
		for index := range f.cluster.Nodes {
			f.cluster.ReplaceDisk(index, 0)
			f.cluster.WaitUntilHealthy()
		}
		f.completeUpload(upload)
		f.requireFullRedundancy()
	})
}

func TestCatchUpRepairsOnlyMissedWrites(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putSmallExtents(100)
		f.putAllSizes("a")
		f.cluster.Crash(damagedServer)
		f.putAllSizes("a")
		f.cluster.Restart(damagedServer)
		f.cluster.WaitUntilHealthy()
		assert.Less(f, f.getHealStatus(damagedServer).RepairedObjects, uint64(20))
		f.requireFullRedundancy()
	})
}

func TestCatchUpAfterRollback(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		f.putAllSizes("a")
		time.Sleep(5 * time.Second)
		snapshot := f.cluster.FS(damagedServer).CrashClone(vfs.CrashCloneCfg{})
		f.putAllSizes("a")
		f.putAllSizes("b")
		time.Sleep(2 * time.Minute)
		liveCount := len(f.listExtents(0))
		f.cluster.Stop(damagedServer)
		f.cluster.SetFS(damagedServer, snapshot)
		f.cluster.Restart(damagedServer)
		f.cluster.WaitUntilHealthy()
		require.Empty(f, f.listDamagedShards())
		f.waitUntil(5*time.Minute, "the restored garbage is removed", func() bool { return f.hasExtentCount(liveCount) })
		f.requireFullRedundancy()
	})
}

func TestRebuildUnderOverwritesDeletesAndCrashes(t *testing.T) {
	runSimulation(t, testnode.Options{Heal: heal.Settings{GarbageGrace: time.Second}}, func(f *fixture) {
		const keyCount = 300
		f.putSmallExtents(keyCount)
		f.slowDownDisk(damagedServer)
		f.cluster.ReplaceDisk(damagedServer, 0)
		random := rand.New(rand.NewPCG(1, 2))
		for step := range 300 {
			key := fmt.Sprintf("extent/%04d", random.IntN(keyCount))
			if size := []int{0, inlineSize, loggedExtentSize}[random.IntN(3)]; size > 0 {
				f.putObject(key, size)
			} else {
				f.deleteObject(key)
			}
			if time.Sleep(100 * time.Millisecond); step%50 == 49 {
				f.cluster.Crash(damagedServer)
				f.cluster.Restart(damagedServer)
				f.slowDownDisk(damagedServer)
			}
		}
		f.requireFullRedundancy()
	})
}

func TestRebuildReportsBacklogAndRepairsLeastRedundantFirst(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.OldestWritable, format.Newest} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			runSimulation(t, testnode.Options{FormatVersion: version}, checkLeastRedundantFirst)
		})
	}
}

// removeSpareShards leaves DataShards shards of e besides that of damagedServer, and returns the servers that lost theirs.
func (f *fixture) removeSpareShards(e extent.Extent) (servers []int) {
	for index := range f.cluster.Nodes {
		if index != damagedServer && e.HasShardAt(index) {
			servers = append(servers, index)
		}
	}
	servers = servers[:len(servers)-e.DataShards]
	require.NotEmpty(f, servers)
	for _, index := range servers {
		require.NoError(f, f.getStore(index).RemoveExtents(e.ID))
	}
	return servers
}

func checkLeastRedundantFirst(f *fixture) {
	const objectCount = 400
	f.putSmallExtents(objectCount)
	time.Sleep(2 * time.Second)
	// Of the extents with a shard on the disk, this one is the last in key order and in physical order.
	last := f.readLayout(fmt.Sprintf("extent/%04d", objectCount-1))[0]
	for index := objectCount - 2; !last.HasShardAt(damagedServer); index-- {
		last = f.readLayout(fmt.Sprintf("extent/%04d", index))[0]
	}
	otherServers := f.removeSpareShards(last)
	var totalBytes uint64
	for _, shard := range f.listExtents(damagedServer) {
		totalBytes += uint64(shard.Size)
	}
	node := f.cluster.Nodes[damagedServer]
	setLowestRate(f.T, node)
	f.cluster.ReplaceDisk(damagedServer, 0)

	f.waitUntil(time.Minute, "some extents are rebuilt", func() bool { return node.Reconstructor.Stats().RepairedShardCount >= objectCount/4 })
	repaired := node.Reconstructor.Stats()
	status := f.getHealStatus(damagedServer)
	assert.Equal(f, heal.PhaseExtents, status.Phase)
	assert.InDelta(f, objectCount-repaired.RepairedShardCount, status.RemainingObjects, 10)
	assert.InEpsilon(f, totalBytes-repaired.RepairedBytes, status.RemainingBytes, 0.05)
	assert.Positive(f, status.BytesPerSecond)
	_, err := f.getStore(damagedServer).StatExtent(last.ID)
	require.NoError(f, err)
	for _, index := range otherServers {
		f.runSweep(index, heal.SweepRequest{})
	}
	f.requireFullRedundancy()
}

// An acknowledged write must survive the loss of any ParityCount disks at once,
// before the disks that were away have received their shards.
func TestDegradedWritesSurviveLossOfOtherDisks(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 16}, func(f *fixture) {
		upload := f.uploadParts("started-earlier", 2)
		stopped := []int{1, 2, 3, 4}
		for _, index := range stopped {
			f.cluster.Crash(index)
		}
		f.putAllSizes("a")
		f.putSmallExtents(50)
		f.completeUpload(upload)
		for index := 12; index < 16; index++ {
			f.cluster.ReplaceDisk(index, 0)
		}
		for _, index := range stopped {
			f.cluster.Restart(index)
		}
		f.requireFullRedundancy()
	})
}

func TestHealthyCoversWriteThatWasJustMissed(t *testing.T) {
	runSimulation(t, testnode.Options{}, func(f *fixture) {
		c, key := f.cluster, record.Key{Name: "Missed"}
		holder := c.Nodes[0].Records.FindHolder(key)
		lagging := holder%7 + 1
		require.NotZero(f, holder, "server 0 must reach every server to report the status")
		c.Network.SetBlackhole(c.Address(holder), c.Address(lagging), true)
		defer time.AfterFunc(8*time.Second, c.Network.ClearFaults).Stop()
		_, err := c.Nodes[holder].Records.Write(f.Context(), key, record.Write{Data: []byte("text")})
		require.NoError(f, err)
		c.WaitUntilHealthy()
		records, err := c.Nodes[lagging].Replicas.Store(0).Get(key.Name)
		require.NoError(f, err)
		require.Len(f, records, 1)
	})
}
