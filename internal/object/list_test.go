package object_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/testutil/testobject"
)

func TestListObjects(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		testobject.CheckListings(f.T, 1, func(key string) { f.PutObject(key, []byte(key)) }, func(prefix, delimiter string, limit int) (listed []string) {
			request := object.ListRequest{Bucket: testobject.Bucket, Prefix: prefix, Delimiter: delimiter, Limit: limit}
			for {
				listing, err := f.Reader.Objects.ListObjects(f.Ctx, request)
				require.NoError(f, err)
				page := listing.Prefixes
				for _, summary := range listing.Objects {
					require.Equal(f, testobject.ComputeETag([]byte(summary.Key)), summary.ETag)
					require.EqualValues(f, len(summary.Key), summary.Size)
					page = append(page, summary.Key)
				}
				if listed = testobject.AppendPage(f.T, listed, page, limit, listing.Truncated); !listing.Truncated {
					return listed
				}
				request.After = listing.NextMarker
			}
		})
	})
}
