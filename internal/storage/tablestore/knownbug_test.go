package tablestore_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

func (r recordSizes) putTombstone(f *testdisk.Fixture, index int) error {
	tombstone := revisioned.Record{Revision: revisioned.Revision{Token: 2}, Flags: revisioned.Tombstone | revisioned.Marked}
	_, err := f.Put(r.formatKey(index), tombstone, nil, func(error) {})
	return err
}

func TestScatteredDeletionsRegainSpaceOfLessThanTheIndex(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount = 3000
		sizes := recordSizes{keySize: 1000, headerSize: 60, shardSize: 6000}
		f, fs := openDiskWithCapacity(t, 64<<20)
		for index := range keyCount {
			require.NoError(t, retryMutation(f, func() error { return sizes.putRecord(f, index, 0) }))
		}
		testdisk.WaitForMaintenance()
		require.NoError(t, f.Close())
		fs.SetFreeBytes(700 << 10)
		f.Open()
		var err error
		for order := rand.New(rand.NewPCG(1, 2)).Perm(keyCount); err == nil && len(order) > 0; order = order[1:] {
			err = retryMutation(f, func() error { return sizes.putTombstone(f, order[0]) })
		}
		knownbug.Expect(t, "the index rows of compaction take more space than scattered deletions free", err)
	})
}
