package testobject

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// CheckListings creates keys with special bytes, then compares every page size of
// listAll with a direct computation. Each key occurs entriesPerKey times.
func CheckListings(t *testing.T, entriesPerKey int, create func(key string), listAll func(prefix, delimiter string, limit int) []string) {
	keys := []string{"\x00", "/lead", "a", "a\x00", "a\x00\x00b", "a\x00\x01", "a\x01", "a/", "a/../b", "a//b", "a/b", "a0", "p", "p/q", "é", "\xff", "\xff\xff/x"}
	for _, key := range slices.Repeat(keys, entriesPerKey) {
		create(key)
	}
	for _, prefix := range []string{"", "a", "a/", "a\x00", "\xff", "absent"} {
		for _, delimiter := range []string{"", "/", "\x00", "\xff", "/b"} {
			var expected []string
			for _, key := range keys {
				rest, hasPrefix := strings.CutPrefix(key, prefix)
				segment, _, isGrouped := strings.Cut(rest, delimiter)
				switch commonPrefix := prefix + segment + delimiter; {
				case !hasPrefix:
				case delimiter == "" || !isGrouped:
					expected = append(expected, slices.Repeat([]string{key}, entriesPerKey)...)
				case !slices.Contains(expected, commonPrefix):
					expected = append(expected, commonPrefix)
				}
			}
			for _, limit := range []int{1, 3, 1000} {
				require.Equal(t, expected, listAll(prefix, delimiter, limit), "prefix=%q delimiter=%q limit=%d", prefix, delimiter, limit)
			}
		}
	}
}

// AppendPage checks the size of a page and appends its keys and prefixes in order.
func AppendPage(t *testing.T, listed, page []string, limit int, truncated bool) []string {
	require.True(t, len(page) == limit || len(page) < limit && !truncated, "page has %d entries, limit=%d", len(page), limit)
	require.Less(t, len(listed), 100, "pagination does not terminate")
	return append(listed, slices.Sorted(slices.Values(page))...)
}
