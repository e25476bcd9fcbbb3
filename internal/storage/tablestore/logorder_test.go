package tablestore_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/revisioned"
	"skerry/internal/testutil/testdisk"
)

func TestListInLogOrder(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		f.PutKeys(4, 1)
		require.NoError(t, f.PutKey(0, 2))
		require.NoError(t, f.PutTombstone(1, 2))
		for _, index := range []int{2, 4} {
			_, err := f.Put(testdisk.FormatKey(index), revisioned.Record{Revision: revisioned.Revision{Token: 2}}, nil, nil)
			require.NoError(t, err)
		}

		var actual []revisioned.Change
		for position, isDone := uint64(0), false; !isDone; {
			keys, isLast, err := f.ListInLogOrder(t.Context(), position, 2, &atomic.Uint64{})
			require.NoError(t, err)
			marked, err := f.GetMarkedRecords(keys)
			require.NoError(t, err)
			for _, entry := range marked {
				actual = append(actual, revisioned.Change{Key: entry.Key, Revision: entry.Record.Revision})
			}
			position, isDone = keys[len(keys)-1].Position+1, isLast
		}
		describe := func(index int, token uint64) revisioned.Change {
			return revisioned.Change{Key: testdisk.FormatKey(index), Revision: revisioned.Revision{Token: token}}
		}
		require.Equal(t, []revisioned.Change{describe(2, 1), describe(3, 1), describe(0, 2), describe(1, 2)}, actual)
	})
}
