package index_test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/index"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestOpenDeletesOutputOfInterruptedCompactionBeforeItWrites(t *testing.T) {
	var fs *faultfs.LimitedFS
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(10, 1)
		require.NoError(t, f.Close())
		testdisk.WriteTestFile(t, fs, f.Volume.ResolvePath(volume.IndexDirectory+"/000999.sst"), make([]byte, 4<<20))
		fs.SetFreeBytes(0)
		f.Open()
		f.RequireKeys(10, 1)
		require.NoError(t, f.PutTombstone(0, 2))
	}, func(options *disk.Options) {
		fs = faultfs.NewLimited(options.FS, options.Directory, 32<<20)
		options.FS = fs
	})
}

func TestFatalErrorPanicsAndRequestsRebuild(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		const damagedPath = "/other/damaged"
		x, err := index.Open(index.Options{
			Device: f.Volume.Device, Space: f.Volume.Space, Directory: "/other", DamagedPath: damagedPath, Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		defer x.Close()
		require.Panics(t, func() { x.Fatalf("invariant violation") })
		require.ErrorIs(t, f.Err(), disk.ErrDamaged)
		_, err = f.Memory.Stat(damagedPath)
		require.NoError(t, err)
	})
}
