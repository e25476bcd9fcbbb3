package admin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/object/multipart"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

func TestMeasuringUploadsCostsAFewScansForAnyBucketCount(t *testing.T) {
	const bucketCount = 50
	runWithCluster(t, func(t *testing.T, c *testnode.Cluster, service *admin.CommandServer) {
		node := c.Nodes[0]
		for index := range bucketCount + 2 {
			name := fmt.Sprint("bucket", index)
			require.NoError(t, node.Buckets.CreateBucket(t.Context(), name))
			upload, err := node.Uploads.CreateUpload(t.Context(), multipart.CreateUploadRequest{Bucket: name, Key: "key"})
			require.NoError(t, err)
			_, err = node.Uploads.PutPart(t.Context(), upload.UploadRef, 1, makeBody(10))
			require.NoError(t, err)
		}
		require.NoError(t, node.Buckets.DeleteBucket(t.Context(), "bucket0"))
		require.NoError(t, node.Buckets.DeleteBucket(t.Context(), "bucket1"))
		require.NoError(t, node.Buckets.CreateBucket(t.Context(), "bucket1"))

		const latency = 5 * time.Millisecond
		c.Network.SetDefaultLink(memnet.Link{Delay: latency})
		startedAt := time.Now()
		report, err := service.MeasureUploads(t.Context())
		require.NoError(t, err)
		assert.Less(t, int(time.Since(startedAt)/(2*latency)), 10, "round trips")
		assert.Len(t, report.Buckets, bucketCount)
		assert.EqualValues(t, 10*bucketCount, report.Bytes)
	})
}
