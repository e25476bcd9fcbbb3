package repair

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"

	"skerry/internal/extent"
	"skerry/internal/storage/container"
	"skerry/internal/storage/disk"
)

// In each case, a letter is a shard of one byte and names its upload. A capital letter starts a group,
// and a space separates the expected batches of up to four bytes.
func TestBatchesKeepGroupsOfPartsTogether(t *testing.T) {
	for _, expected := range []string{"Aaa Aaa AaBb", "Aaab Cccd eFff", "abcd efg", "aaaa aaaa a", "b aaaa aa"} {
		var shards []*missingShard
		var expectedSizes []int
		for batch := range strings.FieldsSeq(expected) {
			expectedSizes = append(expectedSizes, len(batch))
			for _, letter := range batch {
				e := extent.Extent{ID: disk.ExtentID{byte(unicode.ToLower(letter))}, StartsGroup: unicode.IsUpper(letter)}
				shards = append(shards, &missingShard{extent: e, size: 1})
			}
		}
		var actualSizes []int
		batches := slices.Collect(splitIntoBatches(slices.Values(shards), func() int64 { return 4 }))
		for _, batch := range batches {
			actualSizes = append(actualSizes, len(batch))
		}
		assert.Equal(t, expectedSizes, actualSizes, expected)
		assert.True(t, slices.Equal(shards, slices.Concat(batches...)), expected)
	}
}

func TestBatchKeepsHalfAGroup(t *testing.T) {
	var shards []*missingShard
	for index := range 3 * container.GroupLength {
		shards = append(shards, &missingShard{extent: extent.Extent{StartsGroup: index%container.GroupLength == 0}, size: 1})
	}
	const batchSize = container.GroupLength * 3 / 2
	for batch := range splitIntoBatches(slices.Values(shards), func() int64 { return batchSize }) {
		assert.Len(t, batch, batchSize)
	}
}
