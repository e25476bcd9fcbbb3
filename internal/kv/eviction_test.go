package kv_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// An evicted key keeps its queue, while later requests get a second queue and lock in the same
// process. The partition fence admits both, so a speculative write of the first does not fence the second.
func TestAbandonedWriteOfAnEvictedKeyDoesNotReplaceALaterOne(t *testing.T) {
	const (
		readDelay    = 400 * time.Millisecond
		stepDuration = 20 * time.Millisecond
	)
	virtualtime.Test(t, func(t *testing.T) {
		var disks [4]*faultfs.FS
		c := &partitionCluster{t: t, Cluster: testnode.Start(t, testnode.Options{ServerCount: len(disks), Configure: func(node *server.NodeOptions) {
			node.Config.Memory.ObjectCache = 1 // Each key evicts the previous one.
			disks[node.Self] = faultfs.New(node.Store.FS)
			node.Store.FS = disks[node.Self]
		}})}
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(t.Context(), partitionBucket))
		key := c.newKey()
		writeText(t, c.getOwner(), key, "initial")
		c.lockPartition()
		time.Sleep(time.Minute) // The shards leave the write buffers.

		for _, fs := range disks {
			time.AfterFunc(readDelay/2, fs.Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: "/log/", Delay: readDelay}))
		}
		readEndTime := time.Now().Add(readDelay)
		ctx, cancel := context.WithDeadline(t.Context(), readEndTime)
		defer cancel()
		var requests sync.WaitGroup
		requests.Go(func() { _, _ = c.getOwner().Get(ctx, key, true) })
		time.Sleep(stepDuration)
		requests.Go(func() {
			_, _ = c.getOwner().Write(ctx, key, record.Write{ETag: "abandoned", Data: []byte("abandoned")})
		})
		time.Sleep(stepDuration)
		writeText(t, c.getOwner(), c.newKey(), "evicts key")
		writeText(t, c.getOwner(), key, "takes the second lock")

		// The write that waits behind the read reaches only the owner's disk.
		time.Sleep(time.Until(readEndTime) - stepDuration)
		c.isolateOwner()
		time.Sleep(2 * stepDuration)
		requests.Wait()
		c.reconnectOwner()

		writeText(t, c.Nodes[0].Records, key, "later")
		requireText(t, c.Cluster, key, "later")
	})
}
