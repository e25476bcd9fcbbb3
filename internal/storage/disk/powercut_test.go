package disk_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

// interruptedWrite is a crash image, with a sector that was being written when the power failed.
type interruptedWrite struct {
	image  *vfs.MemFS
	sector faultfs.Sector
	// acknowledgedCount is the number of keys, and of extent shards, that were acknowledged before.
	acknowledgedCount int
}

// streamShard writes shard in two calls that share a sector.
func streamShard(f *testdisk.Fixture, shard disk.WholeShard) {
	const firstSize = 5000
	writer, err := f.CreateExtent(shard.NewShard, int64(len(shard.Data)), disk.Bulk)
	require.NoError(f.T, err)
	_, err = writer.WriteAt(shard.Data[:firstSize], 0)
	require.NoError(f.T, err)
	_, err = writer.WriteAt(shard.Data[firstSize:], firstSize)
	require.NoError(f.T, err)
	require.NoError(f.T, writer.Commit())
}

// recordInterruptedWrites writes every kind of file, and takes an image for each unsynced file before each sync.
func recordInterruptedWrites(f *testdisk.Fixture) (writes []interruptedWrite) {
	var mutex sync.Mutex
	var acknowledgedCount atomic.Int64
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}
	f.ObserveCalls(func(call hookfs.Call) {
		if call.Operation != hookfs.Sync {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		count := int(acknowledgedCount.Load())
		image := f.Memory.CrashClone(crash)
		for _, sector := range f.Faults.ListUnsyncedSectors() {
			writes = append(writes, interruptedWrite{image: image, sector: sector, acknowledgedCount: count})
		}
	})
	for index := range 4 {
		require.NoError(f.T, f.PutKey(index, 1))
		streamShard(f, testdisk.GenerateExtentShard(index, testdisk.LargeShardSize))
		acknowledgedCount.Add(1)
		time.Sleep(f.Options.CheckpointInterval / 2)
	}
	require.NoError(f.T, f.Volume.RaiseVersions(format.Versions{Disk: format.Newest, Cluster: format.Newest}))
	require.NoError(f.T, f.Close())
	return writes
}

// openImageAsServer is openImage, but repeats an Open that has found the index damaged.
func openImageAsServer(f *testdisk.Fixture, image *vfs.MemFS) {
	f.SetFilesystem(image)
	store, err := disk.Open(f.Options)
	if errors.Is(err, disk.ErrDamaged) {
		store, err = disk.Open(f.Options)
	}
	require.NoError(f.T, err)
	f.Store = store
}

func TestDestroyedSectorOfAnInterruptedWriteLosesNothingAcknowledged(t *testing.T) {
	for name, layout := range map[string]struct {
		version      format.Version
		isPrewriting bool
		configure    []func(*disk.Options)
	}{
		"version 4":   {version: format.Version4},
		"appended":    {version: format.Newest},
		"pre-written": {version: format.Newest, isPrewriting: true},
		"flash":       {version: format.Newest, configure: []func(*disk.Options){testdisk.UseFlash, testdisk.UseMasterKey}},
	} {
		for _, isUnreadable := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isUnreadable=%t", name, isUnreadable), func(t *testing.T) {
				virtualtime.Test(t, func(t *testing.T) {
					f := testdisk.NewWithFormat(t, layout.version, layout.configure...)
					f.IsPrewriting = layout.isPrewriting
					writes := recordInterruptedWrites(f)
					require.Greater(t, len(writes), 15)
					for _, write := range writes {
						image := write.image.CrashClone(vfs.CrashCloneCfg{})
						isDestroyed, err := faultfs.DestroySector(image, write.sector)
						require.NoError(t, err)
						f.BadSectors.Clear("/")
						if isDestroyed && isUnreadable {
							f.BadSectors.Add(write.sector.Path, write.sector.Offset)
						}
						t.Logf("destroyed sector=%+v", write.sector)
						openImageAsServer(f, image)
						f.RequireKeys(write.acknowledgedCount, 1)
						for index := range write.acknowledgedCount {
							shard := testdisk.GenerateExtentShard(index, testdisk.LargeShardSize)
							f.RequireExtent(shard.ID, shard.Data)
						}
						require.NoError(t, f.Close())
					}
				})
			})
		}
	}
}
