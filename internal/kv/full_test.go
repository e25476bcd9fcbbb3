package kv_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/multipart"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// runFillableCluster has 8 disks with parity 2, of which isFull fills 3.
func runFillableCluster(t *testing.T, test func(t *testing.T, c *testnode.Cluster, isFull *atomic.Bool)) {
	virtualtime.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		test(t, testnode.Start(t, testnode.Options{Configure: func(node *server.NodeOptions) {
			if node.Self < 3 {
				node.Store.FS = faultfs.NewFillable(node.Store.FS, &isFull)
			}
		}}), &isFull)
	})
}

// The writes span the moment at which the disks notice, so some are sent before any report.
func TestWriteThatIsRefusedAsFullNeverApplies(t *testing.T) {
	runFillableCluster(t, func(t *testing.T, c *testnode.Cluster, isFull *atomic.Bool) {
		keys := make([]record.Key, 60)
		for index := range keys {
			keys[index] = record.Key{Name: fmt.Sprint("Data", index)}
			writeText(t, c.Nodes[0].Records, keys[index], "old")
		}
		isFull.Store(true)
		var refused []record.Key
		for index, key := range keys {
			_, err := c.Nodes[index%8].Records.Write(t.Context(), key, record.Write{Data: []byte("new")})
			if errors.Is(err, record.ErrFull) {
				refused = append(refused, key)
			}
			time.Sleep(50 * time.Millisecond)
		}
		require.Subset(t, refused, keys[40:])
		time.Sleep(10 * time.Second)
		for _, key := range refused {
			requireText(t, c, key, "old")
		}

		isFull.Store(false)
		time.Sleep(4 * time.Second)
		writeText(t, c.Nodes[0].Records, keys[0], "after")
	})
}

func TestOperationsThatFreeSpaceWorkOnFullDisks(t *testing.T) {
	runFillableCluster(t, func(t *testing.T, c *testnode.Cluster, isFull *atomic.Bool) {
		const bucket = "bucket"
		ctx, node := t.Context(), c.Nodes[0]
		require.NoError(t, node.Buckets.CreateBucket(ctx, bucket))
		upload, err := node.Uploads.CreateUpload(ctx, multipart.CreateUploadRequest{Bucket: bucket, Key: "key"})
		require.NoError(t, err)
		isFull.Store(true)
		time.Sleep(3 * time.Second)

		require.ErrorIs(t, node.Buckets.CreateBucket(ctx, "another"), record.ErrFull)
		require.NoError(t, node.Buckets.SetBucketConfiguration(ctx, bucket, recordname.KindLifecycle, []byte("rules")))
		require.NoError(t, node.Buckets.SetQuota(ctx, bucket, new(int64(1))))
		require.NoError(t, node.Uploads.AbortUpload(ctx, upload.UploadRef))
		require.NoError(t, node.Buckets.DeleteBucket(ctx, bucket))
	})
}

func TestWriteThatFullDisksRefuseHasAKnownOutcome(t *testing.T) {
	runFillableCluster(t, func(t *testing.T, c *testnode.Cluster, isFull *atomic.Bool) {
		time.Sleep(300 * time.Millisecond)
		key := record.Key{Name: "Data"}
		writeText(t, c.Nodes[0].Records, key, "old")
		isFull.Store(true)
		for _, node := range c.Nodes {
			store := node.Replicas.Store(0)
			store.Volume.RefreshSpace(store.MeasureBacklog()) // The write precedes the disks' reports.
		}
		_, err := c.Nodes[0].Records.Write(t.Context(), key, record.Write{Data: []byte("new")})
		if errors.Is(err, record.ErrFull) {
			err = nil
		}
		knownbug.Expect(t, "a write that is in flight when the disks become full gets 503 instead of 507", err)
	})
}
