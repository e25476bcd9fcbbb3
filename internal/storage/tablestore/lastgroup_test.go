package tablestore_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

const lastGroupSectorCount = 4

// writeLastGroup overwrites key 0 and a retained state value in one group. It returns a crash image, and
// the sector of that group at sectorIndex.
func writeLastGroup(f *testdisk.Fixture, sectorIndex int64) (*vfs.MemFS, faultfs.Sector) {
	require.NoError(f.T, errors.Join(f.SetState("cursor", []byte("old")), f.SetRetainedState("epoch", []byte("old"))))
	f.PutKeys(1, 1)
	active := f.Log.FindSegment(f.Log.GetEnd())
	shard := testbytes.Generate(1, (lastGroupSectorCount-1)*pagecache.BlockSize)
	_, err := f.Put(testdisk.FormatKey(0), revisioned.Record{Revision: revisioned.Revision{Token: 2}}, shard, nil)
	require.NoError(f.T, errors.Join(err, f.SetRetainedState("epoch", []byte("new")), f.Sync(f.T.Context())))
	return f.CloneDurableFiles(), faultfs.Sector{Path: active.Path, Offset: active.Size() + sectorIndex*pagecache.BlockSize}
}

func TestDestroyedSectorDiscardsInterruptedWrite(t *testing.T) {
	rebuildIndex := func(f *testdisk.Fixture) { f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory)) }
	for name, restart := range map[string]func(*testdisk.Fixture, *vfs.MemFS){
		"intact index": (*testdisk.Fixture).OpenImage,
		"index lost at once": func(f *testdisk.Fixture, image *vfs.MemFS) {
			require.NoError(f.T, image.RemoveAll(f.Volume.ResolvePath(volume.IndexDirectory)))
			f.OpenImage(image)
		},
		"index lost before compaction": func(f *testdisk.Fixture, image *vfs.MemFS) {
			require.NoError(f.T, f.Close())
			f.SetFilesystem(image)
			f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: testdisk.SeekTime})
			f.Open()
			rebuildIndex(f)
		},
		"index lost after compaction": func(f *testdisk.Fixture, image *vfs.MemFS) {
			f.OpenImage(image)
			testdisk.WaitForMaintenance()
			require.NotZero(f.T, f.Log.FindSegment(0).Start)
			rebuildIndex(f)
		},
	} {
		for sectorIndex := range int64(lastGroupSectorCount) {
			t.Run(fmt.Sprintf("%s/sectorIndex=%d", name, sectorIndex), func(t *testing.T) {
				testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
					image, sector := writeLastGroup(f, sectorIndex)
					isDestroyed, err := faultfs.DestroySector(image, sector)
					require.NoError(t, err)
					require.True(t, isDestroyed)
					restart(f, image)
					f.RequireKey(0, 1)
					require.Nil(t, f.State("cursor"))
					require.Equal(t, "old", string(f.State("epoch")))
				})
			})
		}
	}
}

// recordRecoveryImages opens image, and returns the durable files before each sync of that recovery.
func recordRecoveryImages(f *testdisk.Fixture, image *vfs.MemFS) (images []*vfs.MemFS) {
	var mutex sync.Mutex
	require.NoError(f.T, f.Close())
	f.SetFilesystem(image)
	f.Options.FS = hookfs.Wrap(f.Options.FS, func(call hookfs.Call) (int, error) {
		if call.Operation == hookfs.Sync {
			mutex.Lock()
			images = append(images, image.CrashClone(vfs.CrashCloneCfg{}))
			mutex.Unlock()
		}
		return call.Run()
	})
	f.Open()
	require.NoError(f.T, f.Close())
	return images
}

func TestPowerLossDuringRecoveryKeepsRetainedState(t *testing.T) {
	for _, sectorIndex := range []int64{0, lastGroupSectorCount - 2} {
		testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
			require.NoError(t, errors.Join(f.PutKey(1, 1), f.Checkpoint()))
			image, sector := writeLastGroup(f, sectorIndex)
			_, err := faultfs.DestroySector(image, sector)
			require.NoError(t, err)
			images := recordRecoveryImages(f, image)
			require.Greater(t, len(images), 4)
			for index, interrupted := range images {
				require.NoError(t, interrupted.RemoveAll(f.Volume.ResolvePath(volume.IndexDirectory)))
				f.OpenImage(interrupted)
				f.RequireKey(0, 1)
				require.Nil(t, f.State("cursor"), "image index=%d", index)
				require.Equal(t, "old", string(f.State("epoch")), "image index=%d", index)
			}
		})
	}
}

func TestOlderDamageAfterInterruptedRecoveryDeletesRetainedState(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		require.NoError(t, errors.Join(f.PutKey(1, 1), f.Checkpoint()))
		image, sector := writeLastGroup(f, 0)
		damagedOffset := int64(f.GetRecord(1).Location.Position) + log.PrefixSize
		_, err := faultfs.DestroySector(image, sector)
		require.NoError(t, err)
		checkedCount := 0
		for index, interrupted := range recordRecoveryImages(f, image) {
			if faultfs.FlipByte(interrupted, sector.Path, damagedOffset) != nil {
				continue // Compaction has replaced the segment.
			}
			checkedCount++
			require.NoError(t, interrupted.RemoveAll(f.Volume.ResolvePath(volume.IndexDirectory)))
			f.OpenImage(interrupted)
			require.Nil(t, f.State("epoch"), "image index=%d", index)
		}
		require.Greater(t, checkedCount, 4)
	})
}

func TestCorruptShardInAcknowledgedLastGroupIsReportedAsLoss(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		require.NoError(t, f.SetState("cursor", []byte("value")))
		f.PutAdjacentKeys(3, 1)
		image, cursor := f.CloneDurableFiles(), f.Head()
		require.NoError(t, faultfs.FlipByte(image, f.Log.FindSegment(0).Path, int64(f.GetRecord(1).Location.GetEnd())-1))
		f.OpenImage(image)
		require.Nil(t, f.State("cursor"), "the disk must compare its records with its peers")
		_, isValid := f.Resolve(cursor)
		require.False(t, isValid)
		require.NotZero(t, f.Stats().CorruptCount)
		f.RequireKey(0, 1)
		f.RequireKey(2, 1)
	})
}

func TestCorruptShardBeforeLastGroupKeepsItsRecord(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		image := f.CloneDurableFiles()
		require.NoError(t, faultfs.FlipByte(image, f.Log.FindSegment(0).Path, int64(f.GetRecord(0).Location.GetEnd())-1))
		f.OpenImage(image)
		_, err := f.ReadShard(t.Context(), testdisk.FormatKey(0), f.GetRecord(0), disk.Client)
		require.ErrorIs(t, err, disk.ErrCorrupt)
	})
}

func TestLogReproducesIndexAgainAfterOlderSegmentsAreCompacted(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(1, 1)
		superseded := f.GetRecord(0).Location
		f.PutKeys(1, 2)
		require.NoError(t, faultfs.FlipByte(f.Memory, f.Log.FindSegment(0).Path, int64(superseded.Position)+log.PrefixSize))
		require.NoError(t, f.CompactSegment(f.Log.FindSegment(0).Span))
		require.False(t, f.GetUsage().LogReproducesIndex)
		f.PutKeys(20, 3)
		testdisk.WaitForMaintenance()
		require.True(t, f.GetUsage().LogReproducesIndex)
	})
}
