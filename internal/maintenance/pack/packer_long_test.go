//go:build !race

// These tests take two minutes with the race detector.

package pack_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pack"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

func TestEmptiestPackIsCompactedAboveTenPercent(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		first := f.putKeysOfPacker(0, 12, "a")
		f.requireSettledState(1, 0, 0)
		second := f.putKeysOfPacker(0, 12, "b")
		f.requireSettledState(2, 0, 0)
		firstPack, secondPack := f.findPack(first[11]), f.findPack(second[11])
		f.deleteKeys(first[0], second[0])
		f.requireSettledState(2, 2, 0)
		f.deleteKeys(second[1:3]...)
		f.requireSettledState(2, 1, 0)
		require.Equal(f, firstPack, f.findPack(first[11]))
		require.NotEqual(f, secondPack, f.findPack(second[11]))
	})
}

func TestDeadMemberLeavesWithinMaxDeadAgeDespiteRestarts(t *testing.T) {
	const maxDeadAge = 200 * time.Second
	runWithCluster(t, testnode.Options{Heal: heal.Settings{Packs: pack.Policy{MaxDeadAge: maxDeadAge}}}, func(f *fixture) {
		keys := f.putKeysOfPacker(0, 12, "")
		f.requireSettledState(1, 0, 0)
		f.deleteKeys(keys[0])
		deadline := time.Now().Add(maxDeadAge)
		for range 2 {
			f.requireSettledState(1, 1, 0)
			f.Cluster.Restart(f.Writer.Sets.Get(0).Servers[0])
		}
		time.Sleep(time.Until(deadline))
		f.requireSettledState(1, 0, 0)
	})
}

func TestNoncurrentVersionsArePackedAndCompacted(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		require.NoError(f, f.Writer.Buckets.SetVersioning(f.Ctx, bucket, protocol.VersioningEnabled))
		versions := map[string][]byte{}
		for range 9 {
			f.putKey("key")
			versions[f.ReadStored("key", "").VersionID] = f.contents["key"]
		}
		f.deleteKeys("key")
		requireVersions := func() {
			time.Sleep(settleTime)
			require.Equal(f, map[recordname.Kind]int{recordname.KindPack: 1}, f.CountExtents())
			stats := f.sumStats()
			require.Equal(f, []int64{int64(len(versions)) * objectSize, 0}, []int64{stats.PackedBytes, stats.DeadBytes})
			for versionID, data := range versions {
				f.RequireSelection(object.GetRequest{Key: "key", VersionID: versionID}, data)
			}
		}
		requireVersions()
		for _, versionID := range slices.Sorted(maps.Keys(versions))[2:5] {
			require.NoError(f, testobject.GetError(f.Writer.Objects.DeleteVersion(f.Ctx, bucket, object.DeleteEntry{Key: "key", VersionID: versionID})))
			delete(versions, versionID)
		}
		requireVersions()
	})
}

func TestSetWithPacksRetiresWithAFailedServer(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		for position := range serverCount {
			f.putKeysOfPacker(position, 3, "")
		}
		f.requireSettledState(serverCount, 0, 0)
		added := f.Cluster.AddServers(serverCount, 1)
		f.Cluster.WaitUntilSettled()
		f.requireContents()
		f.Writer, f.Reader = f.Cluster.Nodes[added[0]], f.Cluster.Nodes[added[1]]
		f.Cluster.Stop(3)
		require.NoError(f, f.Cluster.RemoveServers(0, 1, 2, 3))
		f.Cluster.WaitUntilSettled()
		for index := range serverCount {
			f.Cluster.Stop(index)
		}
		time.Sleep(settleTime)
		f.requireContents()
		require.Positive(f, f.CountExtents()[recordname.KindPack])
	})
}

func TestDeletionOfOneMemberFreesSpaceOnAFullSet(t *testing.T) {
	const capacityBytes = 100 << 30
	var freeBytes atomic.Uint64
	freeBytes.Store(capacityBytes)
	configure := func(options *server.NodeOptions) {
		options.Store.FS = faultfs.WithDiskUsage(options.Store.FS, func() vfs.DiskUsage {
			return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: freeBytes.Load()}
		})
	}
	runWithCluster(t, testnode.Options{Configure: configure}, func(f *fixture) {
		keys, whole := f.putKeysOfPacker(0, 12, ""), f.putKeysOfPacker(1, 3, "")
		f.requireSettledState(2, 0, 0)
		freeBytes.Store(capacityBytes/50 + 500<<20) // The first term is the reserve.
		time.Sleep(settleTime)
		require.ErrorIs(f, f.TryPut("refused", []byte("data")), record.ErrFull)
		f.deleteKeys(keys[0])
		f.requireSettledState(2, 0, 0)

		freeBytes.Store(capacityBytes / 50)
		time.Sleep(packAge)
		f.deleteKeys(append(whole, keys[1])...)
		f.requireSettledState(1, 1, 0)
	})
}

func TestObjectsSurviveRandomWritesAndCrashes(t *testing.T) {
	const keyCount = 24
	options := testnode.Options{Heal: heal.Settings{Packs: pack.Policy{MinMemberCount: 1}}}
	runWithCluster(t, options, func(f *fixture) {
		random := rand.New(rand.NewPCG(5, 6))
		for range 8 {
			for range keyCount / 2 {
				if key := fmt.Sprint(random.IntN(keyCount)); random.IntN(4) == 0 {
					f.deleteKeys(key)
				} else {
					f.putKey(key)
				}
				time.Sleep(time.Duration(random.Int64N(int64(packAge / 2))))
			}
			crashed := random.IntN(serverCount - 1)
			f.Cluster.Crash(crashed)
			f.requireContents()
			f.Cluster.Restart(crashed)
			f.Cluster.WaitUntilHealthy()
		}
		time.Sleep(3 * settleTime)
		f.requireContents()
		stats := f.sumStats()
		require.Equal(f, int64(len(f.contents))*objectSize, stats.PackedBytes)
		require.LessOrEqual(f, stats.DeadBytes, stats.PackedBytes/9)
		require.Equal(f, map[recordname.Kind]int{recordname.KindPack: int(stats.PackCount)}, f.CountExtents())
	})
}

func TestSweepOfAPrefixVerifiesEachOfItsPacksOnce(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		keys := f.putKeysOfPacker(0, 6, "selected/")
		f.putKeysOfPacker(1, 6, "other/")
		f.requireSettledState(2, 0, 0)
		before := f.Writer.Healer.Status(0).Sweep.VerifiedBytes
		require.NoError(f, testobject.GetError(f.Writer.Healer.StartSweep(heal.SweepRequest{Bucket: bucket, Key: "selected/"})))
		time.Sleep(packAge)
		require.EqualValues(f, f.ReadStored(keys[0], "").FindPackRange().Pack.ShardSize(), f.Writer.Healer.Status(0).Sweep.VerifiedBytes-before)
	})
}

func TestUnrepairablePackIsListedByItsLiveObjects(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		keys := f.putKeysOfPacker(0, 12, "")
		f.requireSettledState(1, 0, 0)
		f.deleteKeys(keys[0])
		id := f.ReadStored(keys[1], "").FindPackRange().Pack.ID
		require.NoError(f, testobject.GetError(f.Writer.Extents.Quarantine(f.Ctx, 0, []disk.ExtentID{id})))
		require.NoError(f, f.Writer.Extents.Remove(f.Ctx, 0, []extentclient.Quarantined{{ID: id, Positions: 0b0011}}))
		damaged := f.Cluster.Nodes[f.Writer.Sets.Get(0).Servers[0]]
		require.NoError(f, testobject.GetError(damaged.Healer.StartSweep(heal.SweepRequest{})))
		var listedKeys []string
		for range 2 {
			time.Sleep(2 * packAge)
			listedKeys = nil
			for _, listed := range damaged.Healer.Status(0).Unrepairable {
				listedKeys = append(listedKeys, listed.Key)
			}
		}
		require.Equal(f, keys[1:], listedKeys)

		f.deleteKeys(keys[1:]...)
		f.requireSettledState(0, 0, 0)
		f.Cluster.WaitUntilHealthy()
	})
}
