package disk

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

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
