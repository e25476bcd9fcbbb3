package disk_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

func TestStatsReportFullFlash(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		fs := faultfs.NewLimited(vfs.NewMem(), testdisk.FlashRoot, 1<<30)
		f := testdisk.New(t, func(options *disk.Options) { *options = disk.Options{FS: fs, Directory: options.Directory} }, testdisk.UseFlash)
		require.False(t, f.Stats().IsFlashFull)
		fs.SetFreeBytes(1 << 20)
		time.Sleep(time.Minute)
		require.True(t, f.Stats().IsFlashFull)
	})
}
