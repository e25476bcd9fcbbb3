package disk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
)

func TestScrubReadsTheMediumAndCachesNothing(t *testing.T) {
	f, filesystem := newLoopFixture(t)
	record, path := f.getRecord(1), f.findSegment(0).path
	offset, size := int64(record.Location.Position), int(record.Location.Size)
	opened, err := f.device.Handles.Acquire(device.HandleKey{Path: path})
	require.NoError(t, err)
	defer opened.Release()
	require.NoError(t, pagecache.Evict(opened.File, 0, 0))
	for _, priority := range []Priority{Scrub, Client} {
		_, err = f.ReadShard(t.Context(), formatKey(1), record, priority)
		require.NoError(t, err)
		require.Equal(t, priority == Client, f.device.IsCached(path, offset, size))
	}

	filesystem.CorruptMedium(generateShard(1, 1)[:64])
	_, err = f.ReadShard(t.Context(), formatKey(1), record, Scrub)
	require.ErrorIs(t, err, ErrCorrupt)
}
