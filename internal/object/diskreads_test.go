package object_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
	"skerry/internal/testutil/virtualtime"
)

// fileCluster has one file. Its disks take no time, so no read is hedged.
type fileCluster struct {
	*testnode.Cluster
	data []byte
}

func runWithFile(t *testing.T, size int, test func(*testing.T, fileCluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := fileCluster{data: testbytes.Generate(0, size)}
		c.Cluster = testnode.Start(t, testnode.Options{ServerCount: 4, Configure: func(options *server.NodeOptions) {
			configuration := *options.Config
			configuration.Memory.ExtentCache = 16 << 20
			options.Config = &configuration
		}})
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), testobject.Bucket))
		_, err := c.Nodes[0].Objects.PutObject(t.Context(), object.PutRequest{Bucket: testobject.Bucket, Key: "file", Body: testobject.NewBody(c.data)})
		require.NoError(t, err)
		test(t, c)
	})
}

func (c fileCluster) countShardReadBytes() (byteCount int) {
	for _, node := range c.Nodes {
		byteCount += int(node.ExtentServer.Stats().Cache.MissBytes)
	}
	return byteCount
}

func TestDownloadsOfAPopularObjectShareTheirDiskReads(t *testing.T) {
	for _, size := range []int{object.MaxInlineBytes + 1, 257 << 10, 9 << 20} {
		runWithFile(t, size, func(t *testing.T, c fileCluster) {
			var clients sync.WaitGroup
			for index := range 20 {
				time.Sleep(time.Duration(index) * time.Millisecond)
				clients.Go(func() {
					var actual bytes.Buffer
					o, err := c.Nodes[index%len(c.Nodes)].Objects.GetObject(t.Context(), object.GetRequest{Bucket: testobject.Bucket, Key: "file"})
					if assert.NoError(t, err) && assert.NoError(t, o.WriteBody(t.Context(), &actual)) {
						assert.True(t, bytes.Equal(c.data, actual.Bytes()))
					}
				})
			}
			clients.Wait()
			require.GreaterOrEqual(t, c.countShardReadBytes(), size)
			require.LessOrEqual(t, c.countShardReadBytes(), 3*size, "size=%d", size)
		})
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestOpenEndedRangeReadsLittleUnlessItsClientStays(t *testing.T) {
	runWithFile(t, 5<<20, func(t *testing.T, c fileCluster) {
		for _, offset := range []int{0, 1<<20 - 100, 2<<20 - 70_000, 3_500_000} {
			request := object.GetRequest{Bucket: testobject.Bucket, Key: "file", Range: &object.Range{First: int64(offset), Last: -1}}
			o, err := c.Nodes[1].Objects.GetObject(t.Context(), request)
			require.NoError(t, err)
			before := c.countShardReadBytes()
			ctx, disconnect := context.WithCancel(t.Context())
			require.ErrorIs(t, o.WriteBody(ctx, writerFunc(func(b []byte) (int, error) {
				time.AfterFunc(200*time.Microsecond, disconnect)
				return len(b), nil
			})), context.Canceled)
			time.Sleep(time.Second)
			require.LessOrEqual(t, c.countShardReadBytes()-before, 320<<10, "offset=%d", offset)
		}
		for _, offset := range []int{0, 1<<20 - 100, len(c.data) - 300_000, len(c.data) - 200_000} {
			var actual bytes.Buffer
			request := object.GetRequest{Bucket: testobject.Bucket, Key: "file", Range: &object.Range{First: int64(offset), Last: -1}}
			o, err := c.Nodes[1].Objects.GetObject(t.Context(), request)
			require.NoError(t, err)
			require.NoError(t, o.WriteBody(t.Context(), &actual))
			require.True(t, bytes.Equal(c.data[offset:], actual.Bytes()), "offset=%d", offset)
		}
	})
}
