package server_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/transport"
	"skerry/internal/extent/message"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestNextStoreDoesNotInheritHungReads(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		e := c.StoreExtent(testbytes.Generate(0, 200_000), testextent.DataShards, 0)
		node := c.FindNode(e, 0)
		require.True(c, node.Server.OccupyBulkReads(0))
		c.DetachDisk(node.Set.Position)
		require.NoError(c, node.Store.Close())
		var err error
		node.Store, err = disk.Open(disk.Options{FS: node.FS, Directory: "disk", Logger: slog.New(slog.DiscardHandler)})
		require.NoError(c, err)
		node.Replicas.Attach(node.Store)

		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		defer cancel()
		caller := message.NewCaller(node.Transport, node.Sets)
		request := message.AppendReadRequest(caller.NewRequest(0), []*message.RangeRead{{ShardRange: e.LocateBytes(0), Extent: e}})
		reply, err := caller.CallDisk(ctx, 0, node.Set.Position, transport.Bulk, rpc.ReadShard, request)
		require.NoError(c, err)
		require.Greater(c, len(reply), e.LocateBytes(0).Length)
	})
}
