package wal_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/wal"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestScrubReadsTheMediumAndCachesNothing(t *testing.T) {
	f, filesystem := testdisk.NewOnExt4(t)
	record, path := f.GetRecord(1), f.Log.FindSegment(0).Path
	offset, size := int64(record.Location.Position), int(record.Location.Size)
	require.NoError(t, wal.SyncAndEvictFile(vfs.Default, path))
	for _, priority := range []disk.Priority{disk.Sweep, disk.Client} {
		_, err := f.ReadShard(t.Context(), testdisk.FormatKey(1), record, priority)
		require.NoError(t, err)
		require.Equal(t, priority == disk.Client, f.Volume.Device.IsCached(path, offset, size))
	}

	filesystem.CorruptMedium(testdisk.GenerateShard(1, 1)[:64])
	_, err := f.ReadShard(t.Context(), testdisk.FormatKey(1), record, disk.Sweep)
	require.ErrorIs(t, err, disk.ErrCorrupt)
}

func TestRotatingDiskCachesOnlySmallReads(t *testing.T) {
	f, _ := testdisk.NewOnExt4(t)
	f.Faults = faultfs.New(vfs.Default)
	f.Options.FS = f.Faults
	f.Reopen()
	f.MakeRotating(5 * time.Millisecond)
	isCachedAfterRead := func(size int, priority disk.Priority) bool {
		expected := bytes.Repeat([]byte{1}, size)
		_, err := f.Put("key", revisioned.Record{Revision: revisioned.Revision{Token: 1}, Flags: revisioned.Marked}, expected, nil)
		require.NoError(t, err)
		require.NoError(t, f.Sync(t.Context()))
		records, err := f.Get("key")
		require.NoError(t, err)
		stored := f.Log.FindSegment(records[0].Location.Position)
		require.NoError(t, wal.SyncAndEvictFile(vfs.Default, stored.Path))
		shard, err := f.ReadShard(t.Context(), "key", records[0], priority)
		require.NoError(t, err)
		require.Equal(t, expected, shard)
		return f.Volume.Device.IsCached(stored.Path, int64(records[0].Location.Position-stored.Start), size)
	}
	for _, priority := range []disk.Priority{disk.Bulk, disk.Heal, disk.Maintenance, disk.Client} {
		require.Equal(t, priority == disk.Client, isCachedAfterRead(20<<10, priority))
		require.True(t, isCachedAfterRead(1<<10, priority))
	}
}

func TestCancelledReadsCostNoSeek(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const seekTime = 8 * time.Millisecond
		f.PutKeys(1, 1)
		f.MakeRotating(seekTime)
		before, record := f.Stats().Reads, f.GetRecord(0)
		ctx, cancel := context.WithTimeout(t.Context(), 5*seekTime/2)
		defer cancel()
		var readers sync.WaitGroup
		for range 100 {
			readers.Go(func() { _, _ = f.ReadShard(ctx, testdisk.FormatKey(0), record, disk.Client) })
		}
		readers.Wait()
		const roundCount, readDepth = 3, 4
		require.Equal(t, before+roundCount*readDepth, f.Stats().Reads)
	})
}
