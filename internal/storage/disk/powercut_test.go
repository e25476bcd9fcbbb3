package disk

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
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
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
func (f *fixture) streamShard(shard WholeShard) {
	const firstSize = 5000
	writer, err := f.CreateExtent(shard.NewShard, int64(len(shard.Data)), Bulk)
	require.NoError(f.t, err)
	_, err = writer.WriteAt(shard.Data[:firstSize], 0)
	require.NoError(f.t, err)
	_, err = writer.WriteAt(shard.Data[firstSize:], firstSize)
	require.NoError(f.t, err)
	require.NoError(f.t, writer.Commit())
}

// recordInterruptedWrites writes every kind of file, and takes an image for each unsynced file before each sync.
func (f *fixture) recordInterruptedWrites() (writes []interruptedWrite) {
	var mutex sync.Mutex
	var acknowledgedCount atomic.Int64
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))}
	f.observeCalls(func(call hookfs.Call) {
		if call.Operation != hookfs.Sync {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		count := int(acknowledgedCount.Load())
		image := f.memory.CrashClone(crash)
		for _, sector := range f.faults.ListUnsyncedSectors() {
			writes = append(writes, interruptedWrite{image: image, sector: sector, acknowledgedCount: count})
		}
	})
	for index := range 4 {
		require.NoError(f.t, f.putKey(index, 1))
		f.streamShard(newTestShard(index, largeShardSize))
		acknowledgedCount.Add(1)
		time.Sleep(f.options.CheckpointInterval / 2)
	}
	require.NoError(f.t, f.RaiseVersions(format.Versions{Disk: format.Newest, Cluster: format.Newest}))
	require.NoError(f.t, f.Close())
	return writes
}

// openImageAsServer is openImage, but repeats an Open that has found the index damaged.
func (f *fixture) openImageAsServer(image *vfs.MemFS) {
	f.setFilesystem(image)
	store, err := Open(f.options)
	if errors.Is(err, ErrDamaged) {
		store, err = Open(f.options)
	}
	require.NoError(f.t, err)
	f.Store = store
}

func TestDestroyedSectorOfAnInterruptedWriteLosesNothingAcknowledged(t *testing.T) {
	for name, layout := range map[string]struct {
		version      format.Version
		isPrewriting bool
		configure    []func(*Options)
	}{
		"version 1":   {version: format.Version1},
		"appended":    {version: format.Version2},
		"pre-written": {version: format.Newest, isPrewriting: true},
		"flash":       {version: format.Newest, configure: []func(*Options){useFlash, useMasterKey}},
	} {
		for _, isUnreadable := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isUnreadable=%t", name, isUnreadable), func(t *testing.T) {
				virtualtime.Test(t, func(t *testing.T) {
					f := newFixtureWithFormat(t, layout.version, layout.configure...)
					f.isPrewriting = layout.isPrewriting
					writes := f.recordInterruptedWrites()
					require.Greater(t, len(writes), 15)
					for _, write := range writes {
						image := write.image.CrashClone(vfs.CrashCloneCfg{})
						isDestroyed, err := faultfs.DestroySector(image, write.sector)
						require.NoError(t, err)
						f.badSectors.Clear("/")
						if isDestroyed && isUnreadable {
							f.badSectors.Add(write.sector.Path, write.sector.Offset)
						}
						t.Logf("destroyed sector=%+v", write.sector)
						f.openImageAsServer(image)
						f.requireKeys(write.acknowledgedCount, 1)
						for index := range write.acknowledgedCount {
							shard := newTestShard(index, largeShardSize)
							f.requireExtent(shard.ID, shard.Data)
						}
						require.NoError(t, f.Close())
					}
				})
			})
		}
	}
}
