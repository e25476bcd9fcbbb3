package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestEveryRequestThatFindsDamageQueuesIt(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		caller := message.NewCaller(c.Nodes[7].Transport, c.Nodes[7].Sets)
		for kind, damage := range map[repairqueue.Kind]func(*testextent.Node, extent.Extent){
			repairqueue.AbsentShard:  func(node *testextent.Node, e extent.Extent) { require.NoError(c, node.Store.RemoveExtents(e.ID)) },
			repairqueue.CorruptShard: func(node *testextent.Node, e extent.Extent) { c.StoreShard(node, e, c.LoadShard(node, e)[:100]) },
		} {
			for _, method := range []rpc.Method{rpc.ReadShard, rpc.VerifyShard, rpc.RepairShard} {
				e := c.StoreExtent(testbytes.Generate(0, 200_000), testextent.DataShards, 0)
				for _, node := range c.Nodes[:3] { // too many for a repair
					damage(node, e)
				}
				request := caller.NewExtentRequest(0, e)
				if method == rpc.ReadShard {
					request = message.AppendReadRequest(caller.NewRequest(0), []*message.RangeRead{{ShardRange: e.LocateBytes(0), Extent: e}})
				}
				_, _ = caller.CallDisk(c.Context(), 0, 0, transport.Small, method, request)
				queued := repairqueue.ListKeys(c.Nodes[0].Replicas.RepairQueue(0).List(kind))
				require.Contains(c, queued, string(e.ID[:]), "kind=%d, method=%d", kind, method)
			}
		}
	})
}
