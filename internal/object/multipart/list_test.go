package multipart_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/transport"
	"skerry/internal/object/internal/recordio"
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

func TestListingSkipsTheUploadsOfAListedPrefix(t *testing.T) {
	const prefixCount, uploadsPerPrefix = 10, 500
	testobject.Run(t, func(f *testobject.Fixture) {
		require.NoError(f, errors.Join(recordio.RunConcurrently(prefixCount*uploadsPerPrefix, func(index int) error {
			request := multipart.CreateUploadRequest{Bucket: testobject.Bucket, Key: fmt.Sprintf("run%d/%d", index%prefixCount, index)}
			return testobject.GetError(f.Writer.Uploads.CreateUpload(f.Ctx, request))
		})...))
		time.Sleep(time.Minute) // The background messages about these writes end.
		countReceivedBytes := func() (total uint64) {
			for _, peer := range f.Reader.Transport.PeerStats() {
				total += peer.ReceivedBytes[transport.Small] + peer.ReceivedBytes[transport.Bulk]
			}
			return total
		}
		measureListing := func(delimiter string, expectedCount int) (receivedBytes uint64) {
			before := countReceivedBytes()
			listing, err := f.Reader.Uploads.ListUploads(f.Ctx, multipart.ListUploadsRequest{Bucket: testobject.Bucket, Delimiter: delimiter, Limit: 999})
			require.NoError(f, err)
			require.Equal(f, expectedCount, len(listing.Uploads)+len(listing.Prefixes))
			time.Sleep(10 * time.Millisecond) // The replies of spare disks follow the result.
			return countReceivedBytes() - before
		}
		require.Less(f, measureListing("/", prefixCount), 2*measureListing("", 999))
	})
}
