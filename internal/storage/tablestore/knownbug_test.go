package tablestore_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/virtualtime"
)

func (r recordSizes) putTombstone(f *testdisk.Fixture, index int) error {
	tombstone := revisioned.Record{Revision: revisioned.Revision{Token: 2}, Flags: revisioned.Tombstone | revisioned.Marked}
	_, err := f.Put(r.formatKey(index), tombstone, nil, func(error) {})
	return err
}

func TestWritesWithoutCreditsDoNotOutrunCompaction(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.Faults.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: time.Second})
		for token := range 200 {
			require.NoError(t, f.PutKey(0, token+1))
			time.Sleep(time.Millisecond)
		}
		var violation error
		if size, limit := f.Log.GetSize(), 6*f.Options.SegmentSize; size > limit {
			violation = fmt.Errorf("logSize=%d exceeds limit=%d", size, limit)
		}
		knownbug.Expect(t, "writes without credits are not slowed down to the rate of compaction", violation)
	})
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
