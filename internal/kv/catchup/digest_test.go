package catchup

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/teststore"
	"skerry/internal/testutil/virtualtime"
)

func putChange(t testing.TB, store *disk.Store, change revisioned.Change) {
	_, err := store.Put(change.Key, revisioned.Record{Revision: change.Revision, Flags: change.Flags}, nil, nil)
	require.NoError(t, err)
}

// compareStores returns what peer lists for all pages of asker.
func compareStores(t testing.TB, asker, peer *disk.Store, keyLimit, rangeKeyCount int) (listed map[revisioned.Change]bool) {
	listed = map[revisioned.Change]bool{}
	for start := ""; ; {
		page, err := readLocalPage(asker, start, keyLimit, rangeKeyCount)
		require.NoError(t, err)
		d := wire.NewDecoder(page.append(nil))
		request := readCompareRequest(d)
		require.NoError(t, d.Err())
		reply, err := listDifferingRanges(peer, &request)
		require.NoError(t, err)
		require.LessOrEqual(t, len(reply.append(nil)), maxListingBytes+disk.MaxKeySize*2)
		for _, change := range reply.changes {
			listed[change] = true
		}
		if start = page.end; reply.nextKey != "" {
			start = reply.nextKey
		}
		if start == "" {
			return listed
		}
	}
}

func TestComparisonListsEveryDifferingRevision(t *testing.T) {
	const keyCount, rangeKeyCount = 3000, 8
	for seed := range uint64(8) {
		virtualtime.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			asker, peer := teststore.Open(t, vfs.NewMem(), format.Newest), teststore.Open(t, vfs.NewMem(), format.Newest)
			var expected []revisioned.Change
			for index := range keyCount {
				common := revisioned.Change{Key: fmt.Sprintf("%05d", index), Revision: revisioned.Revision{Token: 8, Sequence: 1}, Flags: revisioned.Marked}
				differing := common
				switch random.IntN(300) {
				case 0:
					differing.Key += "/new"
				case 1:
					differing.Key += "/deleted"
					differing.Flags |= revisioned.Tombstone
				case 2:
					differing.Revision.Sequence++
				case 3:
					differing.Revision.Token++
					differing.Flags = 0
				case 4:
					common.Flags = 0
				}
				putChange(t, asker, common)
				putChange(t, peer, common)
				if differing != common {
					putChange(t, peer, differing)
					expected = append(expected, differing)
				}
			}
			listed := compareStores(t, asker, peer, 1+random.IntN(500), rangeKeyCount)
			for _, change := range expected {
				require.True(t, listed[change], "seed=%d change=%+v", seed, change)
			}
			require.LessOrEqual(t, len(listed), (rangeKeyCount+1)*len(expected), "equal ranges must not be listed")
		})
	}
}

func TestComparisonContinuesAfterAFullReply(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount = 5000
		asker, peer := teststore.Open(t, vfs.NewMem(), format.Newest), teststore.Open(t, vfs.NewMem(), format.Newest)
		formatChange := func(index int, token uint64) revisioned.Change {
			return revisioned.Change{Key: fmt.Sprintf("%05d", index) + strings.Repeat("k", 1000), Revision: revisioned.Revision{Token: token}}
		}
		for index := range keyCount {
			putChange(t, peer, formatChange(index, 9))
		}
		require.Len(t, compareStores(t, asker, peer, maxDigestPageSize, 32), keyCount, "maxExcessKeyCount ends these replies")
		for index := range keyCount {
			putChange(t, asker, formatChange(index, 8))
		}
		require.Len(t, compareStores(t, asker, peer, maxDigestPageSize, 32), keyCount, "maxListingBytes ends these replies")
	})
}

func FuzzCompareRequest(f *testing.F) {
	f.Add((&compareRequest{seed: 1, ranges: []keyRange{{keyCount: 2}, {start: "b", digest: digest{Hi: 3, Lo: 4}}}, end: "c"}).append(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		d := wire.NewDecoder(input)
		if request := readCompareRequest(d); d.Err() == nil {
			require.Equal(t, request, readCompareRequest(wire.NewDecoder(request.append(nil))))
		}
	})
}
