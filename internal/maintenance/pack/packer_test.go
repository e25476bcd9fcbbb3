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

	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pack"
	"skerry/internal/object"
	"skerry/internal/object/codec"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
)

const (
	bucket      = testobject.Bucket
	serverCount = 4
	objectSize  = 130 << 10
	packAge     = 10 * time.Second
	// settleTime covers the age, two passes and garbage collection.
	settleTime = 3*packAge + 25*time.Second
)

type fixture struct {
	*testobject.Fixture
	contents map[string][]byte
}

func runWithCluster(t *testing.T, options testnode.Options, test func(*fixture)) {
	options.ServerCount = serverCount
	options.Heal = heal.Settings{GarbageGrace: time.Second, Packs: options.Heal.Packs}
	options.Heal.Packs.MinAge = packAge
	testobject.RunWithOptions(t, options, func(f *testobject.Fixture) { test(&fixture{Fixture: f, contents: map[string][]byte{}}) })
}

func (f *fixture) putKey(key string) {
	f.contents[key] = f.GenerateData(objectSize)
	f.PutObject(key, f.contents[key])
}

// putKeysOfPacker returns count new keys whose packer is at position of the first set.
func (f *fixture) putKeysOfPacker(position, count int, prefix string) (keys []string) {
	for index := 0; len(keys) < count; index++ {
		key := fmt.Sprintf("%s%d-%03d", prefix, position, index)
		if protocol.FindPartition(0, recordname.FormatObject(bucket, key), f.Writer.Sets.Get(0).AllPositions()) == position {
			f.putKey(key)
			keys = append(keys, key)
		}
	}
	return keys
}

func (f *fixture) deleteKeys(keys ...string) {
	for _, key := range keys {
		require.NoError(f, f.Writer.Objects.DeleteObject(f.Ctx, bucket, key, object.Condition{}))
		delete(f.contents, key)
	}
}

func (f *fixture) sumStats() (total pack.Stats) {
	for disk := range f.Cluster.GetStatus().AllDisks() {
		total = total.Add(disk.Heal.Packs)
	}
	return total
}

func (f *fixture) requireContents() {
	f.Helper()
	for key, data := range f.contents {
		f.RequireContent(key, data)
	}
}

// requireSettledState waits for settleTime, and compares the statistics without their counters.
func (f *fixture) requireSettledState(packCount, deadCount, unpackedCount int) {
	f.Helper()
	time.Sleep(settleTime)
	actual := f.sumStats()
	actual.SwappedCount, actual.RemovedCount = 0, 0
	require.Equal(f, pack.Stats{
		PackCount: int64(packCount), PackedBytes: int64(len(f.contents)-unpackedCount) * objectSize,
		DeadBytes: int64(deadCount) * objectSize, PendingBytes: int64(unpackedCount) * objectSize,
	}, actual)
	counts := f.CountExtents()
	require.Equal(f, []int{packCount, unpackedCount}, []int{counts[recordname.KindPack], counts[recordname.KindObject]})
	f.requireContents()
}

func (f *fixture) findPack(key string) recordname.PackRef {
	return f.ReadStored(key, "").FindPackRange().GetRef()
}

func (f *fixture) compactNow(keyPrefix string) error {
	for _, node := range f.Cluster.Nodes {
		if node == nil {
			continue
		}
		if err := node.Healer.CompactPacks(f.Ctx, 0, bucket, keyPrefix, nil); err != nil {
			return err
		}
	}
	return nil
}

func TestOnlySettledMediumObjectsArePacked(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		keys := f.putKeysOfPacker(0, 6, "")
		f.putKeysOfPacker(1, 2, "") // fewer than the data shards
		f.PutObject("inline", f.GenerateData(object.MaxInlineBytes))
		time.Sleep(packAge - time.Second)
		require.Nil(f, f.ReadStored(keys[0], "").FindPackRange())
		f.requireSettledState(1, 0, 2)
		require.False(f, f.ReadStored("inline", "").HasExtentMap)
		f.deleteKeys(keys...)
		f.requireSettledState(0, 0, 2)
	})
}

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

func TestCompactNowReplacesOnlyPacksWithDeadMembersOfThePrefix(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		selected, other := f.putKeysOfPacker(0, 12, "selected/"), f.putKeysOfPacker(1, 12, "other/")
		f.requireSettledState(2, 0, 0)
		selectedPack, otherPack := f.findPack(selected[1]), f.findPack(other[1])
		f.deleteKeys(selected[0], other[0])
		require.NoError(f, f.compactNow("selected/"))
		require.ErrorIs(f, testobject.GetError(f.Writer.Packs.Read(f.Ctx, codec.LocatePack(selectedPack))), record.ErrNotFound)
		require.Equal(f, otherPack, f.findPack(other[1]))
		f.requireSettledState(2, 1, 0)

		f.Cluster.Stop(f.Writer.Sets.Get(0).Servers[0])
		time.Sleep(packAge)
		require.ErrorContains(f, f.compactNow(""), "needs every disk")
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
