package repair_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/repair"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

// removeShards returns a function that requires node to have the same shards again.
func removeShards(c *testextent.Cluster, node *testextent.Node, extents []extent.Extent) (requireRestored func()) {
	var expected [][]byte
	for _, e := range extents {
		expected = append(expected, c.LoadShard(node, e))
	}
	require.NoError(c, node.Store.RemoveExtents(extent.ListIDs(extents)...))
	return func() {
		for index, e := range extents {
			require.True(c, bytes.Equal(expected[index], c.LoadShard(node, e)), "index=%d", index)
		}
	}
}

func repairExtents(c *testextent.Cluster, node *testextent.Node, options repair.Options, extents ...extent.Extent) {
	var items []repair.Item
	for _, e := range extents {
		items = append(items, repair.Item{Extent: e, Parent: []byte(testextent.Parent)})
	}
	require.Equal(c, make([]error, len(items)), node.Reconstructor.RepairShards(c.Context(), node.Disk, items, options))
}

func countDecodedBatches(node *testextent.Node) int {
	return int(node.Reconstructor.Stats().DecodedBatchCount)
}

func TestRequesterReceivesOnlyItsShardsFromDecodersInTurn(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		requester := c.Nodes[0]
		extents := c.StoreParts(testbytes.Generate(0, (testextent.DiskCount-1)*testextent.PartSize))
		requireRestored := removeShards(c, requester, extents)
		for _, e := range extents {
			repairExtents(c, requester, repair.Options{}, e)
		}
		requireRestored()
		var receivedBytes uint64
		for _, peer := range requester.Transport.PeerStats() {
			receivedBytes += peer.ReceivedBytes[transport.Heal]
		}
		assert.InEpsilon(c, requester.Reconstructor.Stats().RepairedBytes, receivedBytes, 0.05)
		for _, node := range c.Nodes[1:] {
			assert.Equal(c, 1, countDecodedBatches(node))
		}
	})
}

func TestFailingDecoderOnlyDelaysARepair(t *testing.T) {
	const firstDecoder = 1
	faults := testextent.ListFaults()
	faults["cut off from the sources"] = func(c *testextent.Cluster, position int) {
		for _, source := range c.Nodes[position+1:] {
			c.Network.SetBlackhole(c.Nodes[position].Address, source.Address, true)
		}
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			testextent.Run(t, func(c *testextent.Cluster) {
				extents := c.StoreParts(testbytes.Generate(0, 2*testextent.PartSize))
				requireRestored := removeShards(c, c.Nodes[0], extents)
				injectFault(c, firstDecoder)
				startTime := time.Now()
				repairExtents(c, c.Nodes[0], repair.Options{}, extents...)
				requireRestored()
				maxDuration := 10 * time.Second
				if name == "paused server" {
					maxDuration = time.Second
				}
				assert.Less(c, time.Since(startTime), maxDuration)
			})
		})
	}
}

// absentShardRecipient accepts the shards that its disk lacks.
type absentShardRecipient struct {
	localshard.Disk
	deliveredCount atomic.Int64
}

func (r *absentShardRecipient) AcceptShard(_ int, e extent.Extent) bool {
	return r.CheckShard(e) != nil
}

func (r *absentShardRecipient) CountDelivered(repair.Item) { r.deliveredCount.Add(1) }

func TestSharedRepairServesTwoDisksFromTheSameReads(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		extents := c.StoreParts(testbytes.Generate(0, 3*testextent.PartSize))
		largeShardSize := 2*localshard.MaxStepSize + 1000
		extents = append(extents, c.StoreExtent(testbytes.Generate(1, largeShardSize), 1, 0))
		requester, other := c.Nodes[0], c.Nodes[5]
		requireRequesterRestored := removeShards(c, requester, extents)
		requireOtherRestored := removeShards(c, other, extents[1:])
		recipient := &absentShardRecipient{Disk: other.Disk}
		defer other.Reconstructor.AcceptDeliveries(other.Disk, recipient)()

		getReadBytes := func(node *testextent.Node) int { return int(node.Store.Stats().ReadBytes) }
		startBytes := c.SumOverNodes(getReadBytes)
		repairExtents(c, requester, repair.Options{IsShared: true}, extents...)
		time.Sleep(time.Second)
		assert.InEpsilon(c, extent.SumSizes(extents), c.SumOverNodes(getReadBytes)-startBytes, 0.01)
		assert.EqualValues(c, len(extents)-1, recipient.deliveredCount.Load())
		requireRequesterRestored()
		requireOtherRestored()
	})
}
