package pack_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/pack"
	"skerry/internal/object"
	"skerry/internal/object/codec"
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
