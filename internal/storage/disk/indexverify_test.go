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

func TestBadSectorInCachedIndexIsRepairedOnline(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.options.FS = cachedFS{FS: f.faults, cache: f.memory}
		f.reopen()
		f.putKeys(500, 1)
		waitForMaintenance()
		paths, err := f.ListIndexTables()
		require.NoError(t, err)
		storedPath, err := f.encryption.FindStoredPath(paths[0])
		require.NoError(t, err)
		expected, err := readFile(f.memory, storedPath)
		require.NoError(t, err)
		f.badSectors.Add(storedPath, 0)

		require.NoError(t, f.VerifyIndexTable(paths[0]))
		require.Positive(t, f.badSectors.GetFailedReadCount())
		require.Empty(t, f.badSectors.List())
		actual, err := readFile(f.cloneDurableFiles(), storedPath)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		f.requireKeys(500, 1)
	}, useMasterKey, func(options *Options) { options.CheckpointKeyCount = 1000 })
}
