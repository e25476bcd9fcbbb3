package disk

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/faultfs"
)

func TestVerifyIndexTableFindsDamageBehindTheCache(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putKeys(damageKeyCount, 1)
		synctest.Wait()
		_, _, err := f.countDamagedKeys()
		require.NoError(t, err)
		paths, err := f.ListIndexTables()
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		require.NoError(t, f.VerifyIndexTable(paths[0]))
		require.NoError(t, f.VerifyIndexTable(paths[0]+".compacted"))
		require.NoError(t, faultfs.FlipByte(f.options.FS, paths[0], 0))
		require.ErrorIs(t, f.VerifyIndexTable(paths[0]), ErrDamaged)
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
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.options.FS = cachedFS{FS: f.faults, cache: f.memory}
		f.reopen()
		f.putKeys(500, 1)
		waitForMaintenance()
		paths, err := f.ListIndexTables()
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			f.requireRepairOfFirstAndLastSector(path)
		}
		f.requireKeys(500, 1)
	}, useMasterKey, func(options *Options) { options.CheckpointKeyCount = 1000 })
}

func (f *fixture) requireRepairOfFirstAndLastSector(tablePath string) {
	storedPath, err := f.encryption.FindStoredPath(tablePath)
	require.NoError(f.t, err)
	expected, err := readFile(f.memory, storedPath)
	require.NoError(f.t, err)
	for _, offset := range []int64{0, int64(len(expected)) - 1} {
		failedReadCount := f.badSectors.GetFailedReadCount()
		f.badSectors.Add(storedPath, offset)

		require.NoError(f.t, f.VerifyIndexTable(tablePath), "offset=%d", offset)
		require.Greater(f.t, f.badSectors.GetFailedReadCount(), failedReadCount)
		require.Empty(f.t, f.badSectors.List())
		actual, err := readFile(f.cloneDurableFiles(), storedPath)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, actual)
	}
}
