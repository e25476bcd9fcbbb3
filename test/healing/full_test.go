package healing

import (
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/heal"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

func TestFullDisksRecoverAndCatchUp(t *testing.T) {
	var isFull [8]atomic.Bool
	configure := func(node *server.NodeOptions) { node.Store.FS = faultfs.NewFillable(node.Store.FS, &isFull[node.Self]) }
	runSimulation(t, testnode.Options{Configure: configure}, func(f *fixture) {
		f.cluster.Stop(6)
		f.cluster.Stop(7)
		f.putObject("key", inlineSize)
		holder := f.cluster.Nodes[0].Records.FindHolder(f.getGateway().LocateObject(bucket, "key"))
		for index := range isFull {
			isFull[index].Store(index != holder)
		}
		time.Sleep(2 * time.Second)

		// The refused write reaches one disk, so the next read has to rewrite the old version.
		require.ErrorIs(f, f.tryPutObject("key", inlineSize), record.ErrFull)
		f.requireExpectedObjects()

		f.cluster.Restart(6)
		f.cluster.Restart(7)
		f.waitForVotingDisks(8)
	})
}

// runWithFillableDisk gives damagedServer a filesystem that reports freeBytes.
func runWithFillableDisk(t *testing.T, test func(f *fixture, freeBytes *atomic.Uint64)) {
	const capacity = 1 << 30
	var freeBytes atomic.Uint64
	freeBytes.Store(capacity)
	configure := func(node *server.NodeOptions) {
		if node.Self == damagedServer {
			node.Store.FS = faultfs.WithDiskUsage(node.Store.FS, func() vfs.DiskUsage {
				return vfs.DiskUsage{TotalBytes: capacity, AvailBytes: freeBytes.Load()}
			})
		}
	}
	runSimulation(t, testnode.Options{Configure: configure}, func(f *fixture) { test(f, &freeBytes) })
}

func TestFullDiskCatchesUpWithoutShardsUntilSpaceReturns(t *testing.T) {
	runWithFillableDisk(t, func(f *fixture, freeBytes *atomic.Uint64) {
		f.cluster.Stop(damagedServer)
		for index := range 40 {
			f.putObject(strconv.Itoa(index), object.MaxInlineBytes)
		}
		f.putObject("large", fileExtentSize)
		freeBytes.Store(20 << 20)
		f.cluster.Restart(damagedServer)
		f.waitForVotingDisks(8)
		time.Sleep(10 * time.Second)
		require.Less(f, f.getStore(damagedServer).Log.GetSize(), int64(4*object.MaxInlineBytes))
		require.Zero(f, f.getHealStatus(damagedServer).UnrepairableCount)

		freeBytes.Store(1 << 30)
		f.requireFullRedundancy()
	})
}

func TestDiskWithoutSpaceForCatchUpCopiesDeletions(t *testing.T) {
	runWithFillableDisk(t, func(f *fixture, freeBytes *atomic.Uint64) {
		f.putObject("old", inlineSize)
		time.Sleep(time.Minute) // The disk stores cursors after this write.
		f.cluster.Stop(damagedServer)
		f.putObject("new", inlineSize)
		f.deleteObject("old")
		freeBytes.Store(600 << 10) // enough for tombstones only
		f.cluster.Restart(damagedServer)
		time.Sleep(5 * time.Second)
		freeBytes.Store(8 << 20)
		time.Sleep(5 * time.Second)
		require.False(f, f.cluster.Nodes[damagedServer].Replicas.Status(0).Voting)
		records, err := f.getStore(damagedServer).Get(f.getGateway().LocateObject(bucket, "old").Name)
		require.NoError(f, err)
		require.Len(f, records, 1)
		require.NotZero(f, records[0].Flags&revisioned.Tombstone)

		// A set that lacks a quorum needs the votes of the full disk.
		f.cluster.Stop(6)
		f.cluster.Stop(7)
		f.waitForVotingDisks(6)
		f.requireExpectedObjects()
	})
}

func TestSweepOfFullDiskRepairsCorruptShardsAndEnds(t *testing.T) {
	runWithFillableDisk(t, func(f *fixture, freeBytes *atomic.Uint64) {
		for index := range 4 {
			f.putObject(strconv.Itoa(index), object.MaxInlineBytes)
		}
		store := f.getStore(damagedServer)
		require.NoError(f, store.Checkpoint())
		freeBytes.Store(20 << 20)
		time.Sleep(3 * time.Second)
		records, err := store.Get(f.getGateway().LocateObject(bucket, "0").Name)
		require.NoError(f, err)
		location := records[0].Location
		segment := store.Log.FindSegment(location.Position)
		path, err := store.Volume.FindStoredPath(segment.Path)
		require.NoError(f, err)
		require.NoError(f, faultfs.FlipByte(f.cluster.FS(damagedServer), path, int64(location.GetEnd()-segment.Start)-1))
		f.putObject("missed", object.MaxInlineBytes)

		f.runSweep(damagedServer, heal.SweepRequest{})
		f.waitUntil(time.Minute, "only the missed object lacks a shard", func() bool { return len(f.listDamagedShards()) == 1 })
		require.Contains(f, f.listDamagedShards()[0], "missed")

		freeBytes.Store(1 << 30)
		f.requireFullRedundancy()
	})
}
