package tablestore_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestVerifyIndexTableFindsDamageBehindTheCache(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(testdisk.DamageKeyCount, 1)
		synctest.Wait()
		_, _, err := f.CountDamagedKeys()
		require.NoError(t, err)
		paths, err := f.ListIndexTables()
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		require.NoError(t, f.VerifyIndexTable(paths[0]))
		require.NoError(t, f.VerifyIndexTable(paths[0]+".compacted"))
		require.NoError(t, faultfs.FlipByte(f.Options.FS, paths[0], 0))
		require.ErrorIs(t, f.VerifyIndexTable(paths[0]), disk.ErrDamaged)
	})
}

// cachedFS models a page cache that holds every file: only direct reads meet the faults of FS.
type cachedFS struct {
	vfs.FS
	cache vfs.FS
}

func (fs cachedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if slices.Contains(options, pagecache.Direct) {
		return fs.FS.Open(path, options...)
	}
	return fs.cache.Open(path, options...)
}

// The number and sizes of the tables depend on the order of Pebble's flushes and compactions,
// so the test damages each table. The last sector of a table is usually partial.
func TestBadSectorInCachedIndexIsRepairedOnline(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.Options.FS = cachedFS{FS: f.Faults, cache: f.Memory}
		f.Reopen()
		f.PutKeys(500, 1)
		testdisk.WaitForMaintenance()
		paths, err := f.ListIndexTables()
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			requireRepairOfFirstAndLastSector(f, path)
		}
		f.RequireKeys(500, 1)
	}, testdisk.UseMasterKey, func(options *disk.Options) { options.CheckpointKeyCount = 1000 })
}

func requireRepairOfFirstAndLastSector(f *testdisk.Fixture, tablePath string) {
	storedPath, err := f.Volume.FindStoredPath(tablePath)
	require.NoError(f.T, err)
	expected, err := testdisk.ReadFile(f.Memory, storedPath)
	require.NoError(f.T, err)
	for _, offset := range []int64{0, int64(len(expected)) - 1} {
		failedReadCount := f.BadSectors.GetFailedReadCount()
		f.BadSectors.Add(storedPath, offset)

		require.NoError(f.T, f.VerifyIndexTable(tablePath), "offset=%d", offset)
		require.Greater(f.T, f.BadSectors.GetFailedReadCount(), failedReadCount)
		require.Empty(f.T, f.BadSectors.List())
		actual, err := testdisk.ReadFile(f.CloneDurableFiles(), storedPath)
		require.NoError(f.T, err)
		require.Equal(f.T, expected, actual)
	}
}
