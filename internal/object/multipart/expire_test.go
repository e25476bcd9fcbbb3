package multipart_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/object/multipart"
	"skerry/internal/object/s3error"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
	"skerry/internal/testutil/virtualtime"
)

func TestExpiryKeepsAnUploadThatReceivesAPartMeanwhile(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		// With slow links to the expiring server, a whole part fits between its scan and its deletion.
		const linkDelay = 50 * time.Millisecond
		for _, peer := range []int{0, 2, 3} {
			f.Cluster.Network.SetLink(f.Cluster.Address(1), f.Cluster.Address(peer), memnet.Link{Delay: linkDelay})
		}
		for round := range 2 * testobject.RaceRoundCount {
			request := f.UploadText(fmt.Sprint(round), "data")
			time.Sleep(3 * time.Second)
			results := f.RunRace(10*linkDelay,
				func() error {
					return testobject.GetError(f.Writer.Uploads.PutPart(f.Ctx, request.UploadRef, 2, testobject.NewBody(nil)))
				},
				func() error {
					return testobject.GetError(f.Reader.Uploads.ExpireUploads(f.Ctx, f.Reader.Objects.LocateObject(testobject.Bucket, request.Key).Set, 2*time.Second))
				})
			require.NoError(f, results[1])
			require.Equal(f, results[0], f.Writer.Uploads.AbortUpload(f.Ctx, request.UploadRef), "the upload exists if and only if the part succeeded")
		}
	})
}

func TestOneWrongClockExpiresNoUpload(t *testing.T) {
	const day = 24 * time.Hour
	for _, clockError := range []time.Duration{8 * day, -8 * day} {
		virtualtime.Test(t, func(t *testing.T) {
			cluster := testnode.Start(t, testnode.Options{ServerCount: 4, Configure: func(node *server.NodeOptions) {
				if node.Self == 0 {
					node.ReadWallClock = func() time.Time { return time.Now().Add(clockError) }
				}
			}})
			f := &testobject.Fixture{T: t, Ctx: t.Context(), Cluster: cluster, Writer: cluster.Nodes[0]}
			require.NoError(f, f.Writer.Buckets.CreateBucket(f.Ctx, testobject.Bucket))
			const uploadCount = 64
			for index := range uploadCount {
				f.UploadText(fmt.Sprint(index), "data")
			}
			for _, node := range cluster.Nodes {
				f.Reader = node
				require.Equal(f, uploadCount, f.ExpireUploads(7*day).OpenCount)
			}
		})
	}
}

func TestOnlyIdleUploadsExpire(t *testing.T) {
	testobject.Run(t, func(f *testobject.Fixture) {
		idle, active := f.UploadText("idle", "data"), f.UploadText("active", "data")
		commitStalled, err := f.Writer.Uploads.BeginCompletion(f.Ctx, f.UploadText("stalled", "data"))
		require.NoError(f, err)
		time.Sleep(3 * time.Second)
		require.NoError(f, testobject.GetError(f.Writer.Uploads.PutPart(f.Ctx, active.UploadRef, 2, testobject.NewBody([]byte("more")))))

		assert.Equal(f, multipart.UploadStats{OpenCount: 1, OpenBytes: 8, ExpiredCount: 2}, f.ExpireUploads(2*time.Second))
		assert.Len(f, f.ScanRecords(recordname.KindPart), 2)
		assert.ErrorIs(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, idle)), s3error.ErrNoSuchUpload)
		assert.Error(f, commitStalled())
		assert.NoError(f, testobject.GetError(f.Writer.Uploads.CompleteUpload(f.Ctx, active)))
	})
}
