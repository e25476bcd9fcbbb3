package tablestore_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

const (
	tailKeyCount = 20
	tailSize     = 10_000
)

// writeSegmentWithTail returns a sealed segment with tailKeyCount keys. Its tail removes key 0.
func writeSegmentWithTail(f *testdisk.Fixture) log.Span {
	f.UseDefaultThresholds()
	f.Reopen()
	f.PutAdjacentKeys(tailKeyCount, 1)
	require.NoError(f.T, errors.Join(f.Remove(testdisk.FormatKey(0), revisioned.Revision{Token: 1}), f.Sync(f.T.Context())))
	return f.Log.SealForCompaction(f.Log.FindSegment(f.GetRecord(1).Location.Position).Start)
}

func requireKeysOfSegmentWithTail(f *testdisk.Fixture) {
	records, err := f.Get(testdisk.FormatKey(0))
	require.NoError(f.T, err)
	require.Empty(f.T, records)
	for index := 1; index < tailKeyCount; index++ {
		f.RequireKey(index, 1)
		require.NotZero(f.T, f.GetRecord(index).Flags&revisioned.Marked)
	}
}

func TestCompactionOfTailSurvivesEveryPowerLoss(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		var mutex sync.Mutex
		var images []*vfs.MemFS
		memory := f.Memory
		f.ObserveCalls(func(call hookfs.Call) {
			if call.Operation == hookfs.Sync || call.TruncatesFile {
				mutex.Lock()
				defer mutex.Unlock()
				images = append(images, memory.CrashClone(vfs.CrashCloneCfg{}))
			}
		})
		require.NoError(t, f.SetState("cursor", []byte("value")))
		segment := writeSegmentWithTail(f)
		synctest.Wait()
		mutex.Lock()
		images = nil
		mutex.Unlock()
		require.NoError(t, f.CompactTail(segment, tailSize))
		require.InDelta(t, segment.Size()-tailSize, f.Log.FindSegment(segment.Start).Size(), 1100)
		require.NoError(t, f.Close())
		for _, image := range images {
			withoutIndex := image.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, withoutIndex.RemoveAll(f.Volume.ResolvePath(volume.IndexDirectory)))
			for _, opened := range []*vfs.MemFS{image, withoutIndex} {
				f.OpenImage(opened)
				requireKeysOfSegmentWithTail(f)
				require.NotNil(t, f.State("cursor"), "the disk has reported a loss")
			}
		}
	})
}

func TestChangesOfCompactedTailStayReadable(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		segment := writeSegmentWithTail(f)
		require.NoError(t, f.CompactTail(segment, tailSize))
		f.Reopen()
		changes, _, err := f.ReadChanges(t.Context(), segment.Start, 2*tailKeyCount)
		require.NoError(t, err)
		require.Len(t, changes, tailKeyCount)
	})
}

func TestReadDuringTruncationFollowsTheCopy(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		// The first read after arming waits for the compaction, and then finds other bytes.
		armed, compacted := make(chan struct{}, 1), make(chan struct{})
		f.Options.FS = hookfs.Wrap(f.Options.FS, func(call hookfs.Call) (int, error) {
			if call.Operation == hookfs.Read && strings.HasSuffix(call.Path, ".log") {
				select {
				case <-armed:
					<-compacted
					clear(call.Data)
					return len(call.Data), nil
				default:
				}
			}
			return call.Run()
		})
		segment := writeSegmentWithTail(f)
		record, result := f.GetRecord(tailKeyCount-1), make(chan error)
		synctest.Wait()
		armed <- struct{}{}
		go func() {
			_, err := f.ReadShard(t.Context(), testdisk.FormatKey(tailKeyCount-1), record, disk.Client)
			result <- err
		}()
		synctest.Wait()
		err := f.CompactTail(segment, tailSize)
		close(compacted)
		require.NoError(t, errors.Join(err, <-result))
	})
}

func TestExhaustedDiskCopiesAMarkWithoutItsShard(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount, shardSize = 8, 128 << 10
		revision := revisioned.Revision{Token: 1}
		f, fs := openDiskWithCapacity(t, 64<<20)
		for index := range keyCount {
			_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{Revision: revision}, make([]byte, shardSize), nil)
			require.NoError(t, errors.Join(err, f.Sync(t.Context())))
		}
		shards := f.Log.SealForCompaction(f.Log.FindSegment(f.GetRecord(keyCount - 1).Location.Position).Start)
		for index := range keyCount {
			require.NoError(t, f.Mark(testdisk.FormatKey(index), revision))
		}
		require.NoError(t, errors.Join(f.Sync(t.Context()), f.Close()))
		fs.SetFreeBytes(4 * shardSize)
		f.Open()
		require.NoError(t, f.CompactSegment(f.Log.SealForCompaction(shards.End)))
		require.NoError(t, f.Close())
		require.NoError(t, fs.RemoveAll(f.Volume.ResolvePath(volume.IndexDirectory)))
		f.Open()
		for index := range keyCount {
			require.NotZero(t, f.GetRecord(index).Flags&revisioned.Marked)
		}
	})
}
