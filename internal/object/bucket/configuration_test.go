package bucket_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/server"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/testobject"
	"skerry/internal/testutil/virtualtime"
)

// A failed write can remain on one disk, where a deletion that only reads the rules does not see it.
func TestFailedLifecycleWriteDoesNotOutliveLaterDeletion(t *testing.T) {
	const expireAllObjects = `<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>` +
		`<Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>`
	virtualtime.Test(t, func(t *testing.T) {
		var faults [4]*faultfs.FS
		c := testnode.Start(t, testnode.Options{ServerCount: len(faults), DisksPerServer: 1, Configure: func(node *server.NodeOptions) {
			faults[node.Self] = faultfs.New(node.Store.FS)
			node.Store.FS = faults[node.Self]
		}})
		ctx := t.Context()
		require.NoError(t, c.Nodes[0].Buckets.CreateBucket(ctx, testobject.Bucket))
		holder := c.Nodes[0].Records.FindHolder(record.Key{Name: string(recordname.KindLifecycle) + testobject.Bucket})
		peers := []int{(holder + 1) % 4, (holder + 2) % 4, (holder + 3) % 4}
		c.WaitUntilHealthy()

		// All servers lose power when only the holder's disk has synced the rules.
		for _, peer := range peers {
			faults[peer].Inject(faultfs.Fault{Operations: hookfs.Sync, PathContains: ".log", Delay: 10 * time.Second})
		}
		writeContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		require.Error(t, c.Nodes[holder].Buckets.SetBucketConfiguration(writeContext, testobject.Bucket, recordname.KindLifecycle, []byte(expireAllObjects)))
		for index := range c.Nodes {
			c.SetFS(index, c.FS(index).CrashClone(vfs.CrashCloneCfg{}))
		}
		for index := range c.Nodes {
			c.Stop(index)
		}
		time.Sleep(record.ReorderingLimit)
		for _, peer := range peers {
			c.Restart(peer)
		}
		gateway := c.Nodes[peers[0]].Buckets
		require.NoError(t, gateway.SetBucketConfiguration(ctx, testobject.Bucket, recordname.KindLifecycle, nil))

		c.Restart(holder)
		c.WaitUntilHealthy()
		rules, err := gateway.GetBucketConfiguration(ctx, testobject.Bucket, recordname.KindLifecycle)
		require.NoError(t, err)
		require.Empty(t, string(rules))
	})
}
