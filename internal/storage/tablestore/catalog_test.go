package tablestore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

func TestCatalogListsDamage(t *testing.T) {
	for _, version := range []format.Version{format.OldestWritable, format.Newest} {
		virtualtime.Test(t, func(t *testing.T) {
			f := testdisk.NewWithFormat(t, version)
			image, sector := writeLastGroup(f, 1)
			_, err := faultfs.DestroySector(image, sector)
			require.NoError(t, err)
			require.NoError(t, f.Close())
			f.SetFilesystem(image)
			// The delay keeps compaction from deleting the damaged segment first.
			f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: testdisk.SeekTime})
			f.Open()
			itemCount, err := f.CountVersion4CatalogItems()
			require.NoError(t, err)
			require.Positive(t, itemCount, "version=%d", version)
		})
	}
}
