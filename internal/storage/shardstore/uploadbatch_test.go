package shardstore_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/container"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

// upload stores a shard and then its record, as a PUT does, and returns the duration of both.
func upload(f *testdisk.Fixture, shard disk.WholeShard) time.Duration {
	startTime := time.Now()
	assert.NoError(f.T, f.PutExtents(disk.Bulk, shard))
	result := make(chan error, 1)
	_, err := f.Put(string(shard.Parent), revisioned.Record{Revision: revisioned.Revision{Token: 1}, Flags: revisioned.HasExtents}, nil, func(err error) { result <- err })
	assert.NoError(f.T, err)
	assert.NoError(f.T, <-result)
	return time.Since(startTime)
}

func TestConcurrentUploadsShareFlushesOnRotatingDisk(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const clientCount, uploadsPerClient = 10, 12
		f.UseDefaultThresholds()
		syncCount := f.CountRotatingCalls(hookfs.Sync, ".log", shardstore.ContainerSuffix)
		var clients sync.WaitGroup
		for client := range clientCount {
			clients.Go(func() {
				for index := range uploadsPerClient {
					time.Sleep(time.Duration((client+index)%clientCount) * 5 * time.Millisecond)
					duration := upload(f, testdisk.GenerateExtentShard(client*uploadsPerClient+index, shardstore.MinBatchedExtentSize))
					assert.Less(t, duration, 2*container.BatchPeriod)
				}
			})
		}
		clients.Wait()
		require.Less(t, syncCount.Load(), int64(clientCount*uploadsPerClient/2))

		f.OpenImage(f.CloneDurableFiles())
		for index := range clientCount * uploadsPerClient {
			shard := testdisk.GenerateExtentShard(index, shardstore.MinBatchedExtentSize)
			f.RequireExtent(shard.ID, shard.Data)
			records, err := f.Get(string(shard.Parent))
			require.NoError(t, err)
			require.Len(t, records, 1)
		}
		require.NoError(t, f.RemoveExtents(f.ListAllExtents()...))
		testdisk.WaitForMaintenance()
		require.Empty(t, f.ListPaths(volume.ExtentDirectory))
	})
}

func TestSequentialUploadsAreNotDelayed(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const uploadCount = 15
		f.UseDefaultThresholds()
		f.CountRotatingCalls(hookfs.Sync)
		for index := range uploadCount {
			duration := upload(f, testdisk.GenerateExtentShard(index, shardstore.MinBatchedExtentSize))
			require.LessOrEqual(t, duration, 5*testdisk.SeekTime, "two commits, and the syncs of a new segment")
		}
	})
}

func TestBatchedUploadsDoNotDelaySmallWrites(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.UseDefaultThresholds()
		f.CountRotatingCalls(hookfs.Sync)
		for index := range 20 {
			require.NoError(t, f.PutExtents(disk.Bulk, testdisk.GenerateExtentShard(index, 0)))
		}
		require.Positive(t, f.ObserveUpload(disk.Bulk))
		startTime := time.Now()
		f.PutKeys(1, 2)
		require.Less(t, time.Since(startTime), 3*testdisk.SeekTime, "one commit for the record, and one for its mark")
	})
}

func TestFullBatchDoesNotWaitForItsTick(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const shardCount = 8
		f.CountRotatingCalls(hookfs.Sync, shardstore.ContainerSuffix)
		putShards := func(firstIndex, size int) time.Duration {
			startTime := time.Now()
			var uploads sync.WaitGroup
			for index := range shardCount {
				uploads.Go(func() {
					assert.NoError(t, f.PutExtents(disk.Bulk, testdisk.GenerateExtentShard(firstIndex+index, size)))
				})
			}
			uploads.Wait()
			return time.Since(startTime)
		}
		putShards(0, shardstore.MinBatchedExtentSize) // starts the batching
		time.Sleep(time.Until(time.Now().Truncate(container.BatchPeriod).Add(container.BatchPeriod)))
		require.Less(t, putShards(shardCount, 768<<10), container.BatchPeriod)
	})
}

func TestShardIsPresentAfterTheWaitForItsUpload(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, PathContains: shardstore.ContainerSuffix, Delay: time.Second})
		shard := testdisk.GenerateExtentShard(0, testdisk.LargeShardSize)
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() { assert.NoError(t, f.PutExtents(disk.Bulk, shard)) })
		time.Sleep(time.Millisecond)
		_, err := f.StatExtent(shard.ID)
		require.ErrorIs(t, err, disk.ErrNotFound)
		f.WaitForUpload(t.Context(), shard.ID)
		f.RequireExtent(shard.ID, shard.Data)
	})
}
