package server_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/object"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const overloadedServer = 3

func overloadServer(c *testnode.Cluster, delay time.Duration) {
	for peer := range c.Nodes {
		c.Network.SetLink(c.Address(overloadedServer), c.Address(peer), memnet.Link{Delay: delay})
	}
	time.Sleep(5 * time.Second)
}

func TestHealthChecksMarkAnOverloadedServer(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{})
		overloadServer(c, 10*time.Millisecond)
		for index, node := range c.Nodes {
			for _, path := range []string{admin.LivePath, admin.ReadyPath} {
				response := httptest.NewRecorder()
				node.NewHTTPHandler(c.Config, slog.New(slog.DiscardHandler)).ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
				require.Equal(t, http.StatusOK, response.Code)
				require.Equal(t, index == overloadedServer, response.Header().Get(admin.OverloadedHeader) != "", "server=%d path=%s", index, path)
			}
		}
	})
}

func TestKeysOfAnOverloadedServerCostOneSeekUnlessShardsAreFaster(t *testing.T) {
	for delay, readsBody := range map[time.Duration]bool{16 * time.Millisecond: true, 30 * time.Millisecond: false} {
		virtualtime.Test(t, func(t *testing.T) {
			const bucket = "bucket"
			c := testnode.Start(t, testnode.Options{Configure: testnode.UseHardDiskMedia})
			objects, data := c.Nodes[0].Objects, testbytes.Generate(0, 4<<10)
			require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), bucket))
			key := "key"
			for index := 0; c.Nodes[0].Records.FindHolder(objects.LocateObject(bucket, key)) != overloadedServer; index++ {
				key = fmt.Sprint("key", index)
			}
			body := object.Body{Reader: bytes.NewReader(data), Size: int64(len(data))}
			_, err := objects.PutObject(t.Context(), object.PutRequest{Bucket: bucket, Key: key, Body: body})
			require.NoError(t, err)
			overloadServer(c, delay)
			require.NotEqual(t, overloadedServer, c.Nodes[0].Records.FindHolder(objects.LocateObject(bucket, key)))

			countReads := func() (counts map[bool]uint64) { // by whether the disk has the body
				counts = map[bool]uint64{}
				for index, node := range c.Nodes {
					counts[index == overloadedServer] += node.Replicas.Store(0).Stats().Reads
				}
				return counts
			}
			expected := countReads()
			if readsBody {
				expected[true]++
			} else {
				expected[false] += uint64(c.Topology.Geometry.InlineDataShards())
			}
			found, err := objects.GetObject(t.Context(), object.GetRequest{Bucket: bucket, Key: key})
			require.NoError(t, err)
			var actual bytes.Buffer
			require.NoError(t, found.WriteBody(t.Context(), &actual))
			require.Equal(t, data, actual.Bytes())
			require.Equal(t, expected, countReads(), "delay=%v", delay)
		})
	}
}
