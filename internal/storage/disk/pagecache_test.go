package disk

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/media"
	"skerry/internal/testutil/faultfs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestScrubReadsTheMediumAndCachesNothing(t *testing.T) {
	f, filesystem := newLoopFixture(t)
	record, path := f.getRecord(1), f.findSegment(0).path
	offset, size := int64(record.Location.Position), int(record.Location.Size)
	require.NoError(t, syncAndEvictFile(vfs.Default, path))
	for _, priority := range []Priority{Scrub, Client} {
		_, err := f.ReadShard(t.Context(), formatKey(1), record, priority)
		require.NoError(t, err)
		require.Equal(t, priority == Client, f.device.IsCached(path, offset, size))
	}

	filesystem.CorruptMedium(generateShard(1, 1)[:64])
	_, err := f.ReadShard(t.Context(), formatKey(1), record, Scrub)
	require.ErrorIs(t, err, ErrCorrupt)
}

func useHardDisk(options *Options) { options.Media = media.HDD }

// makeRotating reopens the Store as a hard disk, and delays all reads of the log by a seek.
func (f *fixture) makeRotating(seekTime time.Duration) {
	useHardDisk(&f.options)
	f.reopen()
	f.faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: seekTime})
}

func TestRotatingDiskCachesOnlySmallReads(t *testing.T) {
	f, _ := newLoopFixture(t)
	f.faults = faultfs.New(vfs.Default)
	f.options.FS = f.faults
	f.reopen()
	f.makeRotating(5 * time.Millisecond)
	isCachedAfterRead := func(size int, priority Priority) bool {
		expected := bytes.Repeat([]byte{1}, size)
		_, err := f.Put("key", Record{Version: Version{Token: 1}, Flags: Marked}, expected, nil)
		require.NoError(t, err)
		require.NoError(t, f.Sync(t.Context()))
		records, err := f.Get("key")
		require.NoError(t, err)
		stored := f.findSegment(records[0].Location.Position)
		require.NoError(t, syncAndEvictFile(vfs.Default, stored.path))
		shard, err := f.ReadShard(t.Context(), "key", records[0], priority)
		require.NoError(t, err)
		require.Equal(t, expected, shard)
		return f.device.IsCached(stored.path, int64(records[0].Location.Position-stored.Start), size)
	}
	for _, priority := range []Priority{Bulk, Heal, Maintenance, Client} {
		require.Equal(t, priority == Client, isCachedAfterRead(20<<10, priority))
		require.True(t, isCachedAfterRead(1<<10, priority))
	}
}

func TestCancelledReadsCostNoSeek(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const seekTime = 8 * time.Millisecond
		f.putKeys(1, 1)
		f.makeRotating(seekTime)
		before, record := f.Stats().Reads, f.getRecord(0)
		ctx, cancel := context.WithTimeout(t.Context(), 5*seekTime/2)
		defer cancel()
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() { _, _ = f.ReadShard(ctx, formatKey(0), record, Client) })
		}
		readers.Wait()
		require.Equal(t, before+3, f.Stats().Reads)
	})
}
