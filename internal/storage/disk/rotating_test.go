package disk

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/container"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
)

const testSeekTime = 8 * time.Millisecond

// countRotatingCalls reopens the Store as a rotating disk, and counts its later calls of operation on
// the paths that contain one of substrings.
func (f *fixture) countRotatingCalls(operation hookfs.Operation, substrings ...string) *atomic.Int64 {
	var count atomic.Int64
	f.observeCalls(func(call hookfs.Call) {
		for _, substring := range substrings {
			if call.Operation == operation && strings.Contains(call.Path, substring) {
				count.Add(1)
			}
		}
	})
	f.makeRotating(testSeekTime)
	f.putKeys(1, 1)
	f.faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Delay: testSeekTime})
	time.Sleep(2 * healthCheckInterval)
	count.Store(0)
	return &count
}

func (f *fixture) useDefaultThresholds() {
	f.options = Options{FS: f.options.FS, Directory: f.options.Directory, MasterKeys: f.options.MasterKeys}
}

// upload stores a shard and then its record, as a PUT does, and returns the duration of both.
func (f *fixture) upload(shard WholeShard) time.Duration {
	startTime := time.Now()
	assert.NoError(f.t, f.PutExtents(Bulk, shard))
	result := make(chan error, 1)
	_, err := f.Put(string(shard.Owner), Record{Version: Version{Token: 1}, Flags: HasExtents}, nil, func(err error) { result <- err })
	assert.NoError(f.t, err)
	assert.NoError(f.t, <-result)
	return time.Since(startTime)
}

func TestConcurrentUploadsShareFlushesOnRotatingDisk(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const clientCount, uploadsPerClient = 10, 12
		f.useDefaultThresholds()
		syncCount := f.countRotatingCalls(hookfs.Sync, ".log", containerSuffix)
		var clients sync.WaitGroup
		for client := range clientCount {
			clients.Go(func() {
				for index := range uploadsPerClient {
					time.Sleep(time.Duration((client+index)%clientCount) * 5 * time.Millisecond)
					duration := f.upload(newTestShard(client*uploadsPerClient+index, minBatchedExtentSize))
					assert.Less(t, duration, 2*container.BatchPeriod)
				}
			})
		}
		clients.Wait()
		require.Less(t, syncCount.Load(), int64(clientCount*uploadsPerClient/2))

		f.openImage(f.cloneDurableFiles())
		for index := range clientCount * uploadsPerClient {
			shard := newTestShard(index, minBatchedExtentSize)
			f.requireExtent(shard.ID, shard.Data)
			records, err := f.Get(string(shard.Owner))
			require.NoError(t, err)
			require.Len(t, records, 1)
		}
		require.NoError(t, f.RemoveExtents(f.listAllExtents()...))
		waitForMaintenance()
		require.Empty(t, f.listPaths(extentDirectory))
	})
}

func TestSequentialUploadsAreNotDelayed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const uploadCount = 15
		f.useDefaultThresholds()
		f.countRotatingCalls(hookfs.Sync)
		for index := range uploadCount {
			duration := f.upload(newTestShard(index, minBatchedExtentSize))
			require.LessOrEqual(t, duration, 5*testSeekTime, "two commits, and the syncs of a new segment")
		}
	})
}

func TestBatchedUploadsDoNotDelaySmallWrites(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useDefaultThresholds()
		f.countRotatingCalls(hookfs.Sync)
		for index := range 20 {
			require.NoError(t, f.PutExtents(Bulk, newTestShard(index, 0)))
		}
		require.Positive(t, f.observeUpload(Bulk))
		startTime := time.Now()
		f.putKeys(1, 2)
		require.Less(t, time.Since(startTime), 3*testSeekTime, "one commit for the record, and one for its mark")
	})
}

func TestRotatingDiskChecksIdentityWithoutReads(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		readCount := f.countRotatingCalls(hookfs.Read, identityFile)
		time.Sleep(identityReadInterval / 2)
		require.Zero(t, readCount.Load())
		time.Sleep(identityReadInterval)
		require.Positive(t, readCount.Load())

		require.NoError(t, f.memory.Remove(f.resolvePath(identityFile)))
		time.Sleep(2 * healthCheckInterval)
		require.ErrorIs(t, f.Err(), ErrOffline)
	})
}

func TestRotatingDiskPostponesOnlySmallCheckpoints(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.useDefaultThresholds()
		checkpointCount := f.countRotatingCalls(hookfs.Sync, catalogFile)
		options := f.Store.options
		time.Sleep(options.CheckpointInterval * maxPostponedIntervals / 2)
		require.Zero(t, checkpointCount.Load())
		time.Sleep(options.CheckpointInterval * maxPostponedIntervals * 2 / 3)
		require.EqualValues(t, 1, checkpointCount.Load())

		for index := range options.CheckpointKeyCount / postponedBacklogDivisor {
			require.NoError(t, f.Remove(formatKey(index), Version{Token: 1}))
		}
		time.Sleep(5 * options.CheckpointInterval)
		require.EqualValues(t, 2, checkpointCount.Load())
	})
}
