package object_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
)

// checkListings creates keys with special bytes, then compares every page size of
// listAll with a direct computation. Each key occurs entriesPerKey times.
func checkListings(t *testing.T, entriesPerKey int, create func(key string), listAll func(prefix, delimiter string, limit int) []string) {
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

// appendPage checks the size of a page and appends its keys and prefixes in order.
func appendPage(t *testing.T, listed, page []string, limit int, truncated bool) []string {
	require.True(t, len(page) == limit || len(page) < limit && !truncated, "page has %d entries, limit=%d", len(page), limit)
	require.Less(t, len(listed), 100, "pagination does not terminate")
	return append(listed, slices.Sorted(slices.Values(page))...)
}

func TestListObjects(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		checkListings(f.T, 1, func(key string) { f.putObject(key, []byte(key)) }, func(prefix, delimiter string, limit int) (listed []string) {
			request := object.ListRequest{Bucket: bucket, Prefix: prefix, Delimiter: delimiter, Limit: limit}
			for {
				listing, err := f.reader.ListObjects(f.ctx, request)
				require.NoError(f, err)
				page := listing.Prefixes
				for _, summary := range listing.Objects {
					require.Equal(f, computeETag([]byte(summary.Key)), summary.ETag)
					require.EqualValues(f, len(summary.Key), summary.Size)
					page = append(page, summary.Key)
				}
				if listed = appendPage(f.T, listed, page, limit, listing.Truncated); !listing.Truncated {
					return listed
				}
				request.After = listing.NextMarker
			}
		})
	})
}

func TestListUploads(t *testing.T) {
	runClusterTest(t, func(f *fixture) {
		require.NoError(f, getError(f.writer.CompleteUpload(f.ctx, f.uploadText("completed/key", "data"))))
		checkListings(f.T, 2, func(key string) { f.uploadParts(object.CreateUploadRequest{Key: key}) }, func(prefix, delimiter string, limit int) (listed []string) {
			request := object.ListUploadsRequest{Bucket: bucket, Prefix: prefix, Delimiter: delimiter, Limit: limit}
			for {
				listing, err := f.reader.ListUploads(f.ctx, request)
				require.NoError(f, err)
				page := listing.Prefixes
				for _, upload := range listing.Uploads {
					page = append(page, upload.Key)
				}
				if listed = appendPage(f.T, listed, page, limit, listing.Truncated); !listing.Truncated {
					return listed
				}
				request.KeyMarker, request.UploadIDMarker = listing.NextKeyMarker, listing.NextUploadIDMarker
			}
		})
	})
}
