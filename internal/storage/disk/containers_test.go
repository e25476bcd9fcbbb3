package disk

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/container"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/virtualtime"
)

const largeShardSize = maxLoggedExtentSize + 1000

func runInEachFormat(t *testing.T, test func(*testing.T, *fixture)) {
	for version := format.Oldest; version <= format.Newest; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				f := newFixtureWithFormat(t, version)
				synctest.Wait()
				test(t, f)
			})
		})
	}
}

func newTestShard(index, size int) WholeShard {
	shard := NewShard{ID: ExtentID{0: 1, 15: byte(index)}, Owner: fmt.Appendf(nil, "owner%03d", index)}
	return WholeShard{NewShard: shard, Data: testbytes.Generate(index, size)}
}

func (f *fixture) putShards(count, size int) []WholeShard {
	shards := make([]WholeShard, count)
	for index := range shards {
		shards[index] = newTestShard(index, size)
	}
	require.NoError(f.t, f.PutExtents(Bulk, shards...))
	return shards
}

func countSectors(size int) int { return (size + container.Alignment - 1) / container.Alignment }

// countUsedSectors counts the sectors of extent files and containers that are not holes.
func (f *fixture) countUsedSectors() (count int) {
	for _, path := range f.listPaths(extentDirectory) {
		size, err := faultfs.MeasureDataSize(f.memory, path)
		require.NoError(f.t, err)
		count += countSectors(int(size))
	}
	return count
}

// observeCalls reopens the Store with a filesystem that calls observe before each call.
func (f *fixture) observeCalls(observe func(hookfs.Call)) {
	require.NoError(f.t, f.Close())
	f.options.FS = hookfs.Wrap(f.options.FS, func(call hookfs.Call) (int, error) {
		observe(call)
		return call.Run()
	})
	f.open()
}

func (f *fixture) readShards(shards []WholeShard) []ExtentRead {
	reads := make([]ExtentRead, len(shards))
	for index, shard := range shards {
		reads[index] = ExtentRead{ID: shard.ID, Buffer: make([]byte, len(shard.Data))}
	}
	f.ReadExtents(f.t.Context(), reads, Bulk)
	return reads
}

func (f *fixture) listAllExtents() (ids []ExtentID) {
	for cursor := ""; ; {
		infos, next, err := f.ListExtents(cursor, 3, 1<<20)
		require.NoError(f.t, err)
		for _, info := range infos {
			ids = append(ids, info.ID)
		}
		if next == "" {
			return ids
		}
		cursor = next
	}
}

func TestSlowDirectoryListingLeavesDiskOnline(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixtureWithFormat(t, format.Version1)
		writer, err := f.CreateExtent(NewShard{ID: ExtentID{1}}, largeShardSize, Bulk)
		require.NoError(t, err)
		defer writer.Abort()
		require.NoError(t, f.Close())
		f.faults.Inject(faultfs.Fault{Operations: hookfs.Lookup, OpensDescriptor: true, PathContains: "/extents/", Delay: time.Minute})
		f.open()
		time.Sleep((extentDirectoryCount + 1) * time.Minute)
		require.NoError(t, f.Err())
		paths, _ := listFiles(t, f.memory, f.resolvePath(extentDirectory))
		require.Empty(t, paths)
	})
}

func TestStartListsNoExtentDirectory(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putShards(2, largeShardSize)
		waitForMaintenance()
		f.observeCalls(func(call hookfs.Call) {
			isDirectory := strings.Contains(call.Path, "/extents/") && !strings.HasSuffix(call.Path, containerSuffix)
			assert.False(t, isDirectory && call.OpensDescriptor, "path=%q", call.Path)
		})
		waitForMaintenance()
	})
}

func TestExhaustedDescriptorsFailOnlyTheExtentWrite(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, f *fixture) {
		waitForMaintenance()
		for skipCount := range int64(2) {
			exhaustion := faultfs.NewResourceExhaustion(syscall.EMFILE)
			exhaustion.PathContains = "/extents/"
			exhaustion.SkipCount = skipCount
			clearFault := f.faults.Inject(exhaustion)
			require.ErrorIs(t, f.PutExtents(Bulk, newTestShard(0, largeShardSize)), ErrBusy)
			clearFault()
		}
		shard := f.putShards(1, largeShardSize)[0]
		waitForMaintenance()
		f.requireExtent(shard.ID, shard.Data)
		require.Len(t, f.listPaths(extentDirectory), 1)
	})
}

func TestExtentWriteFailsWhileCheckpointsAreImpossible(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putShards(1, 1)
		exhaustion := faultfs.NewResourceExhaustion(syscall.EMFILE)
		exhaustion.PathContains = "/index/"
		clearFault := f.faults.Inject(exhaustion)
		var err error
		for index := 0; err == nil && index < 1000; index++ {
			err = f.PutExtent(ExtentID{byte(index), byte(index >> 8)}, nil, []byte{1}, Bulk)
		}
		require.ErrorIs(t, err, ErrBusy)
		clearFault()
		f.putShards(1, 1)
	})
}

func TestCreationOfAContainerOutlastsABacklogOfTheLog(t *testing.T) {
	const maxPendingBytes = 4096
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.AfterFunc(100*time.Millisecond, f.faults.Inject(faultfs.Fault{Operations: hookfs.Sync, Hang: true}))
		_, err := f.Put("key", Record{Version: Version{Token: 1}}, make([]byte, 2*maxPendingBytes), nil)
		require.NoError(t, err)
		require.ErrorIs(t, f.SetState("name", []byte("value")), ErrBusy)
		shard := f.putShards(1, largeShardSize)[0]
		f.requireExtent(shard.ID, shard.Data)
	}, func(options *Options) { options.MaxPendingBytes = maxPendingBytes })
}

func TestConcurrentShardsShareFlushes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var syncCount atomic.Int64
		f.observeCalls(func(call hookfs.Call) {
			if call.Operation == hookfs.Sync && strings.HasSuffix(call.Path, containerSuffix) {
				syncCount.Add(1)
				time.Sleep(10 * time.Millisecond)
			}
		})
		var writes sync.WaitGroup
		for index := range 12 {
			writes.Go(func() { assert.NoError(t, f.PutExtents(Bulk, newTestShard(index, largeShardSize))) })
		}
		writes.Wait()
		require.LessOrEqual(t, syncCount.Load(), int64(2))
		require.Len(t, f.listPaths(extentDirectory), 1)
	})
}

func TestInterleavedPartsAreReadWithOneCall(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var parts []WholeShard
		for _, partNumber := range []int{3, 1, 2} {
			part := newTestShard(partNumber, largeShardSize)
			part.PartNumber = partNumber
			require.NoError(t, f.PutExtents(Bulk, part, newTestShard(100+partNumber, largeShardSize)))
			parts = append(parts, part)
		}
		before := f.Stats()
		for index, read := range f.readShards(parts) {
			require.NoError(t, read.Err)
			require.Equal(t, parts[index].Data, read.Buffer)
		}
		require.Equal(t, before.Reads+1, f.Stats().Reads)
		require.Less(t, f.Stats().ReadBytes-before.ReadBytes, uint64(len(parts)*(largeShardSize+container.Alignment)))
		require.Equal(t, []ExtentID{parts[1].ID, parts[2].ID, parts[0].ID}, f.listAllExtents()[:container.GroupLength])
	})
}

func TestBadSectorCostsOneShard(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		shards := f.putShards(3, largeShardSize)
		f.faults.BadSectors.Add(f.listPaths(extentDirectory)[0], largeShardSize*3/2)
		reads := f.readShards(shards)
		require.ErrorIs(t, reads[1].Err, ErrCorrupt)
		for _, index := range []int{0, 2} {
			require.NoError(t, reads[index].Err)
			require.Equal(t, shards[index].Data, reads[index].Buffer)
		}
		require.NoError(t, f.PutExtents(Heal, shards[1]))
		f.requireExtent(shards[1].ID, shards[1].Data)
	})
}

func TestWritesContinueAfterContainerIsDeleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		shards := f.putShards(2, largeShardSize)
		require.NoError(t, f.memory.Remove(f.listPaths(extentDirectory)[0]))
		require.NoError(t, f.PutExtents(Heal, shards[1]))
		f.requireExtent(shards[1].ID, shards[1].Data)
		_, err := f.StatExtent(shards[0].ID)
		require.ErrorIs(t, err, ErrNotFound)
	})
}

func TestFailedContainerSyncTakesDiskOffline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.faults.Inject(faultfs.Fault{Operations: hookfs.Sync, PathContains: containerSuffix, Err: syscall.ENOSPC})
		require.ErrorIs(t, f.PutExtents(Bulk, newTestShard(0, largeShardSize)), ErrOffline)
		f.openImage(f.cloneDurableFiles())
		require.Empty(t, f.listAllExtents())
	})
}

// crashImage is the durable state of a disk, and the shards before and after the operation that was running.
type crashImage struct {
	fs            *vfs.MemFS
	before, after map[ExtentID][]byte
}

// crashRecorder takes a crash image before each call that makes a change durable or frees space.
type crashRecorder struct {
	mutex         sync.Mutex
	before, after map[ExtentID][]byte
	images        []crashImage
}

func (f *fixture) recordCrashImages(shards map[ExtentID][]byte) *crashRecorder {
	r := &crashRecorder{before: shards, after: shards}
	memory := f.memory
	random := rand.New(rand.NewPCG(1, 2))
	f.observeCalls(func(call hookfs.Call) {
		isRelevantFile := strings.Contains(call.Path, "/extents/") || strings.HasSuffix(call.Path, ".log")
		if call.Operation&(hookfs.Sync|hookfs.Modify|hookfs.Remove) == 0 || !isRelevantFile {
			return
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		image := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
		r.images = append(r.images, crashImage{fs: image, before: r.before, after: r.after})
	})
	return r
}

// expect sets the shards that may be present from now on. Calling it twice excludes the earlier ones.
func (r *crashRecorder) expect(shards map[ExtentID][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.before = r.after
	r.after = maps.Clone(shards)
}

// requireRecovery checks that every image has exactly the expected shards, and no other space in use.
func (f *fixture) requireRecovery(recorder *crashRecorder) {
	require.NoError(f.t, f.Close())
	require.Greater(f.t, len(recorder.images), 10)
	for index, image := range recorder.images {
		f.openImage(image.fs)
		require.NoError(f.t, f.RaiseVersions(format.Versions{Disk: format.Version2, Cluster: format.Version2}))
		waitForMaintenance()
		actual := map[ExtentID][]byte{}
		sectorCount := 0
		for _, id := range f.listAllExtents() {
			info, err := f.StatExtent(id)
			require.NoError(f.t, err)
			actual[id] = make([]byte, info.Size)
			_, err = f.ReadExtent(f.t.Context(), id, actual[id], 0, Client)
			require.NoError(f.t, err)
			if info.Size > maxLoggedExtentSize {
				sectorCount += countSectors(int(info.Size))
			}
		}
		isExpected := maps.EqualFunc(actual, image.before, bytes.Equal) || maps.EqualFunc(actual, image.after, bytes.Equal)
		require.True(f.t, isExpected, "image index=%d", index)
		require.Equal(f.t, sectorCount, f.countUsedSectors(), "image index=%d", index)
		require.True(f.t, f.isConversionComplete())
		for _, path := range f.listPaths(extentDirectory) {
			require.True(f.t, strings.HasSuffix(path, containerSuffix), "path=%q", path)
		}
	}
}

func TestContainersSurviveCrashAtAnyPoint(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		recorder := f.recordCrashImages(nil)
		shards := map[ExtentID][]byte{}
		random := rand.New(rand.NewPCG(3, 4))
		for step := range 24 {
			shard := newTestShard(random.IntN(4), largeShardSize+step)
			shard.PartNumber = random.IntN(3)
			if random.IntN(3) == 0 {
				delete(shards, shard.ID)
				recorder.expect(shards)
				require.NoError(t, f.RemoveExtents(shard.ID))
			} else {
				shards[shard.ID] = shard.Data
				recorder.expect(shards)
				require.NoError(t, f.PutExtents(Bulk, shard))
			}
			recorder.expect(shards)
			time.Sleep(time.Duration(random.IntN(3)) * time.Second)
		}
		f.requireRecovery(recorder)

		require.NoError(t, f.RemoveExtents(f.listAllExtents()...))
		waitForMaintenance()
		require.Empty(t, f.listPaths(extentDirectory))
	})
}

func TestConversionSurvivesCrashAtAnyPoint(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixtureWithFormat(t, format.Version1)
		shards := map[ExtentID][]byte{}
		for index, size := range []int{1000, largeShardSize, 2500 << 10, largeShardSize, 0} {
			shard := newTestShard(index, size)
			require.NoError(t, f.PutExtents(Bulk, shard))
			shards[shard.ID] = shard.Data
		}
		fencedID := newTestShard(1, 0).ID
		require.NoError(t, f.SetExtentFences(true, fencedID))
		expected, err := f.StatExtent(fencedID)
		require.NoError(t, err)

		recorder := f.recordCrashImages(shards)
		require.NoError(t, f.RaiseVersions(format.Versions{Disk: format.Version2, Cluster: format.Version1}))
		waitForMaintenance()
		f.requireRecovery(recorder)
		actual, err := f.StatExtent(fencedID)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

func TestConversionYieldsToConcurrentChanges(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixtureWithFormat(t, format.Version1)
		shards := f.putShards(3, largeShardSize)
		unreadable, err := f.getExtent(shards[2].ID)
		require.NoError(t, err)
		f.faults.BadSectors.Add(f.resolveExtentPath(unreadable.ID, unreadable.file), 0)
		clearFault := f.faults.Inject(faultfs.Fault{Operations: hookfs.Sync, PathContains: containerSuffix, Hang: true})
		require.NoError(t, f.RaiseVersions(format.Versions{Disk: format.Version2, Cluster: format.Version1}))
		time.Sleep(3 * conversionPollInterval)

		replacement := newTestShard(1, 1000)
		require.NoError(t, f.RemoveExtents(shards[0].ID))
		require.NoError(t, f.PutExtents(Heal, replacement))
		clearFault()
		waitForMaintenance()
		require.Equal(t, []ExtentID{unreadable.ID, replacement.ID}, f.listAllExtents())
		f.requireExtent(replacement.ID, replacement.Data)
		require.False(t, f.isConversionComplete())

		require.NoError(t, f.PutExtents(Heal, shards[2]))
		time.Sleep(conversionRetryDelay)
		require.True(t, f.isConversionComplete())
	})
}
