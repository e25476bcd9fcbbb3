package load

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/object"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestSetIsWriteBoundOnlyDuringHeavyWrites(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, HasHardDisks: true})
		node := c.Nodes[0]
		require.NoError(t, node.Buckets.CreateBucket(t.Context(), bucket))
		isWriteBound := func() bool {
			byteCount, _ := node.Replicas.Store(0).GetRecordSupply()
			return byteCount < disk.MaxRecordSupply
		}
		isWriteBoundAfter := func(body []byte) bool {
			const clientCount = 64
			endTime := time.Now().Add(3 * time.Second / 2)
			worker.RunConcurrently(make([]struct{}, clientCount), clientCount, func(index int, _ struct{}) {
				for time.Now().Before(endTime) {
					request := object.PutRequest{Bucket: bucket, Key: strconv.Itoa(index), Body: object.Body{Reader: bytes.NewReader(body), Size: int64(len(body))}}
					_, err := node.Objects.PutObject(t.Context(), request)
					assert.NoError(t, err)
					time.Sleep(100 * time.Millisecond)
				}
			})
			return isWriteBound()
		}
		assert.False(t, isWriteBoundAfter(make([]byte, objectSize)))
		assert.True(t, isWriteBoundAfter(make([]byte, object.MaxInlineBytes)))
		time.Sleep(10 * time.Second)
		assert.False(t, isWriteBound())
	})
}
