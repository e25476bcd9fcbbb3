package object_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/format/errcode"
	"skerry/internal/object"
	"skerry/internal/server"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
	"skerry/internal/testutil/virtualtime"
)

func TestDisksThatRefuseSmallReadsFailNoOpenEndedRange(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, HasHardDisks: true, Configure: func(options *server.NodeOptions) {
			configuration := *options.Config
			configuration.Memory.ExtentCache = 1
			options.Config = &configuration
		}})
		data, objects := testbytes.Generate(0, 3<<20), c.Nodes[0].Objects
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), testobject.Bucket))
		_, err := objects.PutObject(t.Context(), object.PutRequest{Bucket: testobject.Bucket, Key: "file", Body: testobject.NewBody(data)})
		require.NoError(t, err)
		readRange := func(first, last int64, output io.Writer) error {
			o, err := objects.GetObject(t.Context(), object.GetRequest{Bucket: testobject.Bucket, Key: "file", Range: &object.Range{First: first, Last: last}})
			require.NoError(t, err)
			return o.WriteBody(t.Context(), output)
		}

		const clientCount, openEndedCount, first = 400, 10, 5 << 19
		var refusalCount atomic.Int64
		startTime := time.Now()
		worker.RunConcurrently(make([]int, clientCount), clientCount, func(index, _ int) {
			if index < openEndedCount {
				time.Sleep(2*time.Second + time.Duration(index)*50*time.Millisecond)
				var actual bytes.Buffer
				offset := first - int64(index%2) // The shorter range is not probed.
				assert.NoError(t, readRange(offset, -1, &actual))
				assert.True(t, bytes.Equal(data[offset:], actual.Bytes()))
				return
			}
			for time.Since(startTime) < 3*time.Second {
				if err := readRange(first-int64(index%2), first-int64(index%2), io.Discard); err != nil {
					assert.ErrorIs(t, err, errcode.Overloaded)
					refusalCount.Add(1)
					time.Sleep(500 * time.Millisecond)
				}
			}
		})
		require.Positive(t, refusalCount.Load())
	})
}
