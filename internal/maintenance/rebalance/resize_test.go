package rebalance_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/codec"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
)

func (f *fixture) sumWrittenBytes() (writtenBytes int) {
	for _, node := range f.Nodes {
		writtenBytes += int(node.Extents.Stats().WrittenBytes)
	}
	return writtenBytes
}

func TestDataOfThePreviousFormatMovesToNewServers(t *testing.T) {
	runWithCluster(t, testnode.Options{DisksPerServer: 2, FormatVersion: format.OldestWritable}, func(f *fixture) {
		first, last := testbytes.Generate(1, codec.MinPartBytes), testbytes.Generate(2, 1000)
		contents := map[string][]byte{"multipart": slices.Concat(first, last)}
		f.completeUpload(f.uploadParts("multipart", first, last))
		for index := range 24 {
			key := fmt.Sprintf("key%d", index)
			contents[key] = testbytes.Generate(index, []int{0, 1000, extentSize}[index%3])
			f.putObject(key, contents[key])
		}
		infos := map[string]codec.Info{}
		for key, content := range contents {
			infos[key] = f.requireContent(key, content)
		}
		openUpload := f.uploadParts("open", last)
		tags := []codec.Pair{{Name: "team", Value: "storage"}}
		require.NoError(f, f.GetRunningNode().Buckets.SetBucketTags(f.ctx, bucket, tags))
		_, err := f.Nodes[0].Admin.FinalizeUpgrade(f.ctx, admin.FinalizeRequest{FormatVersion: format.Newest})
		require.NoError(f, err)
		require.NoError(f, f.GetRunningNode().Buckets.SetQuota(f.ctx, bucket, new(int64(1<<40))))

		added := f.AddServers(serverCount, 1)
		f.WaitUntilSettled()
		necessaryBytes := 0
		for key, content := range contents {
			if len(content) > object.MaxInlineBytes {
				necessaryBytes += len(content)
			}
			if len(content) > object.MaxInlineBytes && f.getObjects().LocateObject(bucket, key).Set == 2 {
				necessaryBytes += len(content)
			}
		}
		require.InDelta(f, necessaryBytes, f.sumWrittenBytes(), float64(2*len(last)), "each extent is uploaded once and moved at most once")

		require.NoError(f, f.RemoveServers(0, 1, 2, 3))
		f.Stop(3) // A retiring set needs only a write quorum.
		f.WaitUntilSettled()
		for _, index := range []int{0, 1, 2, added[0]} {
			f.Stop(index)
		}
		for key, content := range contents {
			require.Equal(f, infos[key], f.requireContent(key, content), "key=%q", key)
		}
		listing, err := f.getObjects().ListObjects(f.ctx, object.ListRequest{Bucket: bucket, Limit: codec.MaxPageEntries})
		require.NoError(f, err)
		require.Len(f, listing.Objects, len(contents))
		_, parts, err := f.getObjects().GetObjectParts(f.ctx, bucket, "multipart")
		require.NoError(f, err)
		require.Equal(f, []codec.Part{{Number: 1, Size: int64(len(first))}, {Number: 2, Size: int64(len(last))}}, parts)
		f.completeUpload(openUpload)
		f.requireContent("open", last)
		actualTags, err := f.GetRunningNode().Buckets.GetBucketTags(f.ctx, bucket)
		require.NoError(f, err)
		require.Equal(f, tags, actualTags)
		quotas, err := f.GetRunningNode().Buckets.ListQuotas(f.ctx)
		require.NoError(f, err)
		require.Equal(f, map[string]int64{bucket: 1 << 40}, quotas)
	})
}

func TestAnotherServerContinuesFromTheCursor(t *testing.T) {
	runWithoutMovers(t, func(f *fixture) {
		var keys []string
		for index := 0; len(keys) < 400; index++ {
			if key := fmt.Sprint(index); f.getObjects().LocateObject(bucket, key).Set == 0 {
				keys = append(keys, key)
				f.putObject(key, []byte(key))
			}
		}
		f.Network.SetDefaultLink(memnet.Link{Delay: 5 * time.Millisecond})
		for _, node := range f.Nodes {
			require.NoError(f, node.Pacer.SetLimits(pace.Limits{MinDutyCycle: 0.1, MaxDutyCycle: 0.1}))
		}
		f.startMove(keys...)
		f.startMovers()
		status := f.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Layout.Moves[0].CopiedObjects > 0 })
		require.Positive(f, status.Layout.ObjectsPerSecond)
		copiedCount := status.Layout.Moves[0].CopiedObjects
		time.Sleep(time.Second) // for the write of the cursor

		f.Crash(slices.IndexFunc(status.Servers, func(server health.ServerStatus) bool {
			return len(server.Moves) > 0 && server.Moves[0].CopiedObjects > 0
		}))
		time.Sleep(4 * time.Second) // less than one page takes
		require.Equal(f, copiedCount, f.GetStatus().Layout.Moves[0].CopiedObjects)

		// The drop needs every disk of the source.
		f.WaitForStatus(func(status *health.ClusterStatus) bool {
			return strings.Contains(status.Layout.Moves[0].Cause, "to drop")
		})
		for _, key := range keys {
			f.requireContent(key, []byte(key))
		}
	})
}

func TestMoveWaitsForALostDisk(t *testing.T) {
	runWithCluster(t, testnode.Options{DisksPerServer: 2}, func(f *fixture) {
		f.putObject("key", []byte("content"))
		f.Stop(3)
		for _, node := range f.Nodes[:3] {
			require.NoError(f, node.Replicas.DeclareLost(f.ctx, 0, 3))
		}
		f.startMove("key")
		time.Sleep(time.Minute)
		move := f.GetStatus().Layout.Moves[0]
		require.Contains(f, move.Cause, "replacement or rebuild")
		require.Zero(f, move.CopiedObjects)
		f.requireContent("key", []byte("content"))

		f.Restart(3)
		f.WaitUntilSettled()
		f.requireContent("key", []byte("content"))
	})
}

func TestNoMoveStartsToAFullSet(t *testing.T) {
	var isFull atomic.Bool
	isFull.Store(true)
	configure := func(options *server.NodeOptions) {
		options.Store.FS = sizedFS{FS: options.Store.FS, isFull: func() bool { return options.Self >= serverCount && isFull.Load() }}
	}
	runWithCluster(t, testnode.Options{DisksPerServer: 1, Configure: configure}, func(f *fixture) {
		f.AddServers(serverCount, 1)
		status := f.WaitForStatus(func(status *health.ClusterStatus) bool { return strings.Contains(status.Layout.Cause, "free space") })
		require.Empty(f, status.Layout.Moves)
		require.Equal(f, topology.SlotCount/2, status.Layout.RemainingSlots)

		isFull.Store(false)
		f.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Layout.RemainingSlots < topology.SlotCount/2 })
	})
}

// sizedFS has a capacity, which other files may have used up.
type sizedFS struct {
	vfs.FS
	isFull func() bool
}

func (fs sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const capacityBytes = 1 << 40
	if fs.isFull() {
		return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: 256 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes}, nil
}

func TestNoMoveStartsToASetWithOneFullDisk(t *testing.T) {
	configure := func(options *server.NodeOptions) {
		options.Store.FS = sizedFS{FS: options.Store.FS, isFull: func() bool { return options.Self == serverCount }}
	}
	runWithCluster(t, testnode.Options{DisksPerServer: 1, Configure: configure}, func(f *fixture) {
		f.AddServers(serverCount, 1)
		time.Sleep(30 * time.Second)
		layout := f.GetStatus().Layout
		require.Equal(f, topology.SlotCount/2, layout.RemainingSlots)
		require.Contains(f, layout.Cause, "free space")
	})
}

func TestGrowthOfAHealthyClusterReportsNoMissingDisk(t *testing.T) {
	runWithCluster(t, testnode.Options{DisksPerServer: 1}, func(f *fixture) {
		f.AddServers(serverCount, 1)
		for range 1000 {
			for _, node := range f.Nodes {
				for _, progress := range node.Mover.ListProgress() {
					require.NotRegexp(f, "replacement or rebuild|below the write quorum", progress.Cause)
				}
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func TestMoveStopsWithinAnObjectThatFillsItsDestination(t *testing.T) {
	const objectSize = 16 << 20
	var isFull atomic.Bool
	configure := func(options *server.NodeOptions) {
		options.Store.FS = sizedFS{FS: options.Store.FS, isFull: isFull.Load}
	}
	runWithCluster(t, testnode.Options{DisksPerServer: 2, Configure: configure}, func(f *fixture) {
		f.stopMovers()
		content := testbytes.Generate(1, objectSize)
		f.putObject("key", content)
		slot := f.startMove("key").Slots[0]
		f.Network.SetDefaultLink(memnet.Link{BytesPerSecond: 256 << 10})
		f.startMovers()
		f.WaitForStatus(func(status *health.ClusterStatus) bool { return status.Layout.Moves[0].CopiedBytes > 0 })
		isFull.Store(true)
		time.Sleep(time.Minute)
		move := f.GetStatus().Layout.Moves[0]
		require.Contains(f, move.Cause, "free space")
		require.Less(f, move.CopiedBytes, uint64(objectSize*3/4))
		require.Zero(f, move.SkippedCount)

		isFull.Store(false)
		f.Network.SetDefaultLink(memnet.Link{})
		f.waitForLayout(func(layout *topology.Topology) bool { return layout.FindMove(slot) == nil })
		f.requireContent("key", content)
	})
}

func TestAdditionWithoutDataIsCanceledAfterItsServersHaveStopped(t *testing.T) {
	runWithCluster(t, testnode.Options{}, func(f *fixture) {
		f.stopMovers()
		added := f.AddServers(serverCount, 2)
		time.Sleep(10 * time.Second)
		key, err := f.Nodes[0].Keys.CreateKey(f.ctx, access.CreateRequest{Role: access.ReadOnly})
		require.NoError(f, err)
		for _, id := range added {
			f.Stop(id)
		}
		require.NoError(f, f.RemoveServers(added...))
		f.WaitUntilHealthy()
		require.Len(f, f.GetStatus().Layout.RetiredServers, serverCount)
		require.NoError(f, f.Nodes[1].Keys.RevokeKey(f.ctx, key.ID))
	})
}
