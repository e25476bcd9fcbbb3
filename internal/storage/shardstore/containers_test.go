package shardstore_test

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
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

func readShards(f *testdisk.Fixture, shards []disk.WholeShard) []disk.ExtentRead {
	reads := make([]disk.ExtentRead, len(shards))
	for index, shard := range shards {
		reads[index] = disk.ExtentRead{ID: shard.ID, Buffer: make([]byte, len(shard.Data))}
	}
	f.ReadExtents(f.T.Context(), reads, disk.Bulk)
	return reads
}

func TestExhaustedDescriptorsFailOnlyTheExtentWrite(t *testing.T) {
	testdisk.RunInEachFormat(t, func(t *testing.T, f *testdisk.Fixture) {
		testdisk.WaitForMaintenance()
		for skipCount := range int64(2) {
			exhaustion := faultfs.NewResourceExhaustion(syscall.EMFILE)
			exhaustion.PathContains = "/extents/"
			exhaustion.SkipCount = skipCount
			clearFault := f.Faults.Inject(exhaustion)
			require.ErrorIs(t, f.PutExtents(disk.Bulk, testdisk.GenerateExtentShard(0, testdisk.LargeShardSize)), disk.ErrBusy)
			clearFault()
		}
		shard := f.PutShards(1, testdisk.LargeShardSize)[0]
		testdisk.WaitForMaintenance()
		f.RequireExtent(shard.ID, shard.Data)
		require.Len(t, f.ListPaths(volume.ExtentDirectory), 1)
	})
}

func TestExtentWriteFailsWhileCheckpointsAreImpossible(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutShards(1, 1)
		exhaustion := faultfs.NewResourceExhaustion(syscall.EMFILE)
		exhaustion.PathContains = "/index/"
		clearFault := f.Faults.Inject(exhaustion)
		var err error
		for index := 0; err == nil && index < 1000; index++ {
			err = f.PutExtent(disk.ExtentID{byte(index), byte(index >> 8)}, nil, []byte{1}, disk.Bulk)
		}
		require.ErrorIs(t, err, disk.ErrBusy)
		clearFault()
		f.PutShards(1, 1)
	})
}

func TestCreationOfAContainerOutlastsABacklogOfTheLog(t *testing.T) {
	const maxPendingBytes = 4096
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		time.AfterFunc(100*time.Millisecond, f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Hang: true}))
		_, err := f.Put("key", revisioned.Record{Revision: revisioned.Revision{Token: 1}}, make([]byte, 2*maxPendingBytes), nil)
		require.NoError(t, err)
		require.ErrorIs(t, f.SetState("name", []byte("value")), disk.ErrBusy)
		shard := f.PutShards(1, testdisk.LargeShardSize)[0]
		f.RequireExtent(shard.ID, shard.Data)
	}, func(options *disk.Options) { options.MaxPendingBytes = maxPendingBytes })
}

func TestConcurrentShardsShareFlushes(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		var syncCount atomic.Int64
		f.ObserveCalls(func(call hookfs.Call) {
			if call.Operation == hookfs.Sync && strings.HasSuffix(call.Path, shardstore.ContainerSuffix) {
				syncCount.Add(1)
				time.Sleep(10 * time.Millisecond)
			}
		})
		var writes sync.WaitGroup
		for index := range 12 {
			writes.Go(func() {
				assert.NoError(t, f.PutExtents(disk.Bulk, testdisk.GenerateExtentShard(index, testdisk.LargeShardSize)))
			})
		}
		writes.Wait()
		require.LessOrEqual(t, syncCount.Load(), int64(2))
		require.Len(t, f.ListPaths(volume.ExtentDirectory), 1)
	})
}

func TestInterleavedPartsAreReadWithOneCall(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		var parts []disk.WholeShard
		for _, partNumber := range []int{3, 1, 2, 4} {
			part := testdisk.GenerateExtentShard(partNumber, testdisk.LargeShardSize)
			part.PartNumber = partNumber
			require.NoError(t, f.PutExtents(disk.Bulk, part, testdisk.GenerateExtentShard(100+partNumber, testdisk.LargeShardSize)))
			parts = append(parts, part)
		}
		before := f.Stats()
		for index, read := range readShards(f, parts) {
			require.NoError(t, read.Err)
			require.Equal(t, parts[index].Data, read.Buffer)
		}
		require.Equal(t, before.Reads+1, f.Stats().Reads)
		require.Less(t, f.Stats().ReadBytes-before.ReadBytes, uint64(len(parts)*(testdisk.LargeShardSize+container.Alignment)))
		require.Equal(t, []disk.ExtentID{parts[1].ID, parts[2].ID, parts[0].ID, parts[3].ID}, f.ListAllExtents()[:len(parts)])
	})
}

func TestBadSectorCostsOneShard(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		shards := f.PutShards(3, testdisk.LargeShardSize)
		f.Faults.BadSectors.Add(f.ListPaths(volume.ExtentDirectory)[0], testdisk.LargeShardSize*3/2)
		reads := readShards(f, shards)
		require.ErrorIs(t, reads[1].Err, disk.ErrCorrupt)
		for _, index := range []int{0, 2} {
			require.NoError(t, reads[index].Err)
			require.Equal(t, shards[index].Data, reads[index].Buffer)
		}
		require.NoError(t, f.PutExtents(disk.Heal, shards[1]))
		f.RequireExtent(shards[1].ID, shards[1].Data)
	})
}

func TestWritesContinueAfterContainerIsDeleted(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		shards := f.PutShards(2, testdisk.LargeShardSize)
		require.NoError(t, f.Memory.Remove(f.ListPaths(volume.ExtentDirectory)[0]))
		require.NoError(t, f.PutExtents(disk.Heal, shards[1]))
		f.RequireExtent(shards[1].ID, shards[1].Data)
		_, err := f.StatExtent(shards[0].ID)
		require.ErrorIs(t, err, disk.ErrNotFound)
	})
}

func TestFailedContainerSyncTakesDiskOffline(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.Faults.Inject(faultfs.Fault{Operations: hookfs.Sync, PathContains: shardstore.ContainerSuffix, Err: syscall.ENOSPC})
		require.ErrorIs(t, f.PutExtents(disk.Bulk, testdisk.GenerateExtentShard(0, testdisk.LargeShardSize)), disk.ErrOffline)
		f.OpenImage(f.CloneDurableFiles())
		require.Empty(t, f.ListAllExtents())
	})
}

func TestContainersSurviveCrashAtAnyPoint(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		recorder := f.RecordCrashImages(nil)
		shards := map[disk.ExtentID][]byte{}
		random := rand.New(rand.NewPCG(3, 4))
		for step := range 24 {
			shard := testdisk.GenerateExtentShard(random.IntN(4), testdisk.LargeShardSize+step)
			shard.PartNumber = random.IntN(3)
			if random.IntN(3) == 0 {
				delete(shards, shard.ID)
				recorder.Expect(shards)
				require.NoError(t, f.RemoveExtents(shard.ID))
			} else {
				shards[shard.ID] = shard.Data
				recorder.Expect(shards)
				require.NoError(t, f.PutExtents(disk.Bulk, shard))
			}
			recorder.Expect(shards)
			time.Sleep(time.Duration(random.IntN(3)) * time.Second)
		}
		f.RequireRecovery(recorder)

		require.NoError(t, f.RemoveExtents(f.ListAllExtents()...))
		testdisk.WaitForMaintenance()
		require.Empty(t, f.ListPaths(volume.ExtentDirectory))
	})
}
