package multipart_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/object/multipart"
	"skerry/internal/testutil/testobject"
)

func TestListUploads(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, f.UploadText("completed/key", "data"))))
		testobject.CheckListings(f.T, 2, func(key string) { f.UploadParts(multipart.CreateUploadRequest{Key: key}) }, func(prefix, delimiter string, limit int) (listed []string) {
			request := multipart.ListUploadsRequest{Bucket: testobject.Bucket, Prefix: prefix, Delimiter: delimiter, Limit: limit}
			for {
				listing, err := f.Reader.Uploads.ListUploads(f.Ctx, request)
				require.NoError(f, err)
				page := listing.Prefixes
				for _, upload := range listing.Uploads {
					page = append(page, upload.Key)
				}
				if listed = testobject.AppendPage(f.T, listed, page, limit, listing.Truncated); !listing.Truncated {
					return listed
				}
				request.KeyMarker, request.UploadIDMarker = listing.NextKeyMarker, listing.NextUploadIDMarker
			}
		})
	})
}
