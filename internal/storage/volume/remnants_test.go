package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testdisk"
)

func TestFormatDeletesOnlyTheFilesOfADisk(t *testing.T) {
	test := func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(100, 1)
		f.PutShards(2, 1<<20)
		require.NoError(t, f.Close())
		require.NoError(t, f.Memory.Remove(f.Volume.ResolvePath(volume.IdentityFile)))
		for _, foreignPath := range []string{"index/genome.bwt", "log/access.log", "extents/notes", "extents/a/photo.jpg"} {
			testdisk.WriteTestFile(t, f.Memory, f.Volume.ResolvePath(foreignPath), nil)
			require.ErrorContains(t, disk.Format(f.Memory, f.Options.Directory, f.Identity(), format.Newest), foreignPath)
			require.ErrorContains(t, volume.PrepareImage(f.Memory, f.Options.Directory), foreignPath)
			require.NoError(t, f.Memory.Remove(f.Volume.ResolvePath(foreignPath)))
		}
		require.Error(t, volume.CheckEmpty(f.Memory, f.Options.Directory))
		require.NoError(t, disk.Format(f.Memory, f.Options.Directory, f.Identity(), format.Newest))
	}
	testdisk.RunInEachFormat(t, test)
	testdisk.Run(t, test, testdisk.UseMasterKey)
	testdisk.Run(t, test, testdisk.UseFlash)
}
