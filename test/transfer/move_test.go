package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/testutil/testnode"
)

// startRetirement retires the servers of set 0, with a first move that has one of every slotDivisor of its slots.
func (c *cluster) startRetirement(slotDivisor int) topology.Move {
	var retiring []int
	for _, disk := range c.Topology.Sets[0].Disks {
		node := c.Nodes[disk.Server]
		node.Mover.Detach(0)
		defer node.Mover.Attach(node.Replicas.Store(0))
		retiring = append(retiring, disk.Server)
	}
	require.NoError(c.t, c.RemoveServers(retiring...))
	layout, err := c.Nodes[0].LayoutRecord.Update(c.t.Context(), func(draft *topology.Topology) error {
		slots := draft.PlanMoves()[0].Slots
		return draft.StartMove(0, 1, slots[:len(slots)/slotDivisor])
	})
	require.NoError(c.t, err)
	return layout.Moves[0]
}

// measureMove follows one move from set 0 to set 1. Both have the peak load.
func measureMove(t *testing.T, smallCount, fileCount, slotDivisor int) {
	runCluster(t, testnode.Options{ServerCount: 2 * serverCount}, func(c *cluster) {
		sets := []dataSet{c.loadSet(0, smallCount, fileCount), c.loadSet(1, 5000, 4)}
		c.enableDelays()
		load, stopLoad := c.startPeakLoad(c.Nodes, sets)
		defer stopLoad()
		c.t.Logf("before: %s", load.takeLatencies())

		move := c.startRetirement(slotDivisor)
		var objectCount, size uint64
		importTime := c.waitUntil(func() bool {
			for _, node := range c.Nodes {
				for _, progress := range node.Mover.ListProgress() {
					objectCount = max(objectCount, progress.CopiedObjects)
					size = max(size, progress.CopiedBytes)
				}
			}
			return c.Nodes[0].Layout.Current().Sets[1].TokenFloor > 0
		})
		c.t.Logf("import: %d objects in %v, %.0f/s, %.0f MB/s, %s", objectCount, importTime,
			float64(objectCount)/importTime.Seconds(), float64(size)/1e6/importTime.Seconds(), load.takeLatencies())
		dropTime := c.waitUntil(func() bool { return c.Nodes[0].Layout.Current().FindMove(move.Slots[0]) == nil })
		c.t.Logf("drop: %v, %s", dropTime, load.takeLatencies())
	})
}

// TestMoveOfSmallObjects takes a sixteenth of the set, like a real move, because that decides the gaps between the reads.
func TestMoveOfSmallObjects(t *testing.T) { measureMove(t, *smallCount, 1, 16) }

func TestMoveOfLargeObjects(t *testing.T) { measureMove(t, 3000, *fileCount, 1) }
