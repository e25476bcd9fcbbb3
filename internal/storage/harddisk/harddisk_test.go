package harddisk

import (
	"testing"
	"time"

	"skerry/internal/testutil/virtualtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestServiceTimes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const seekTime, transferTime, size = time.Second / 120, 5 * time.Millisecond, 1_000_000
		fs := New(vfs.NewMem(), Model{})
		file, err := fs.Create("segment", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		syncFile := func([]byte, int64) (int, error) { return 0, file.SyncData() }
		for index, step := range []struct {
			call     func([]byte, int64) (int, error)
			offset   int64
			expected time.Duration
		}{
			{file.WriteAt, 0, 0},
			{file.WriteAt, size, 0},
			{syncFile, 0, seekTime + 2*transferTime},
			{file.ReadAt, 0, seekTime + transferTime},
			{file.ReadAt, size, transferTime},
			{file.ReadAt, size, seekTime + transferTime},
		} {
			start := time.Now()
			_, err := step.call(make([]byte, size), step.offset)
			require.NoError(t, err)
			require.Equal(t, step.expected, time.Since(start), "step index=%d", index)
		}
		require.EqualValues(t, 3, fs.SeekCount())
	})
}
