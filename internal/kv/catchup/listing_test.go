package catchup

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/storage/tablestore"
	"skerry/internal/testutil/testdisk"
)

func TestListingReturnsEveryKeyInLogOrderWithoutReadingTheLog(t *testing.T) {
	for seed := range uint64(8) {
		testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
			const keyCount = 300
			random := rand.New(rand.NewPCG(seed, 0))
			var expected, actual []tablestore.LocatedKey
			for _, index := range random.Perm(keyCount) {
				require.NoError(t, f.PutKey(index, 1))
				time.Sleep(time.Microsecond) // lets checkpoints finish
			}
			time.Sleep(time.Hour) // Compaction removes the padding, and thereby reorders the log.
			for index := range keyCount {
				records, err := f.Get(testdisk.FormatKey(index))
				require.NoError(t, err)
				expected = append(expected, tablestore.LocatedKey{Key: testdisk.FormatKey(index), Position: records[0].Location.Position})
			}
			slices.SortFunc(expected, func(a, b tablestore.LocatedKey) int { return cmp.Compare(a.Position, b.Position) })
			var workers worker.Pool
			defer workers.Close()
			listing := &logListing{store: f.Store, workers: &workers, limits: Limits{MinWindowKeyCount: 1 + random.IntN(keyCount)}}
			startBytes := f.Stats().ReadBytes
			for position, isDone := uint64(0), false; !isDone; {
				keys, next, isLast, err := listing.readPage(t.Context(), position, 1+random.Uint64N(50_000))
				require.NoError(t, err)
				switch random.IntN(10) {
				case 0: // The reply is lost.
					continue
				case 1:
					time.Sleep(2 * listingTimeout)
					require.False(t, listing.hasWindow(), "an idle listing must free its keys")
				}
				actual = append(actual, keys...)
				position, isDone = next, isLast
			}
			require.Equal(t, expected, actual, "seed=%d", seed)
			require.Equal(t, startBytes, f.Stats().ReadBytes)
			require.False(t, listing.hasWindow())
		})
	}
}

func (l *logListing) hasWindow() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.current != nil
}
