package volume_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"skerry/internal/storage/device"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestFenceWaitsForCallsToTheDiskAndRefusesLaterOnes(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		file, err := f.Volume.Device.StoredFS.Open(f.Volume.ResolvePath(volume.CatalogFile))
		require.NoError(t, err)
		defer file.Close()
		readCatalog := func() error {
			_, err := file.ReadAt(make([]byte, 1), 0)
			return err
		}
		resume := f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: volume.CatalogFile, Hang: true})
		result := make(chan error)
		go func() { result <- readCatalog() }()
		synctest.Wait()
		require.False(t, f.Volume.FenceDisk())
		resume()
		require.NoError(t, <-result)
		synctest.Wait()
		require.True(t, f.Volume.FenceDisk())
		require.ErrorIs(t, readCatalog(), device.ErrClosed)
	}, testdisk.UseFlash)
}
