package transfer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/testutil/testnode"
)

// startRetirement retires the servers of set 0, with a first move of the slots of keys, or else of a sixteenth of the set.
func (c *cluster) startRetirement(keys []string) topology.Move {
	var retiring []int
	for _, disk := range c.Topology.Sets[0].Disks {
		node := c.Nodes[disk.Server]
		node.Mover.Detach(0)
		defer node.Mover.Attach(node.Replicas.Store(0))
		retiring = append(retiring, disk.Server)
	}
	require.NoError(c.t, c.RemoveServers(retiring...))
	layout, err := c.Nodes[0].LayoutRecord.Update(c.t.Context(), func(draft *topology.Topology) error {
		var slots []topology.Slot
		for _, key := range keys {
			slots = append(slots, draft.LocateSlot(bucket, key))
		}
		if planned := draft.PlanMoves()[0].Slots; len(keys) == 0 {
			slots = planned[:len(planned)/16]
		}
		return draft.StartMove(0, 1, slots)
	})
	require.NoError(c.t, err)
	return layout.Moves[0]
}

// measureMove follows one move from set 0 to set 1. Both have the peak load, which does not follow the moved files.
func measureMove(t *testing.T, smallCount, movedFileCount int) {
	runCluster(t, testnode.Options{ServerCount: 2 * serverCount}, func(c *cluster) {
		sets := []dataSet{c.loadSet(0, smallCount, 4), c.loadSet(1, 3000, 4)}
		moved := c.loadSet(0, 0, movedFileCount)
		c.enableDelays()
		load, stopLoad := c.startPeakLoad(c.Nodes, sets)
		defer stopLoad()
		c.t.Logf("before: %s", load.takeLatencies())

		move := c.startRetirement(slices.Concat(moved.fileKeys, moved.mediumKeys))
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
func TestMoveOfSmallObjects(t *testing.T) { measureMove(t, *smallCount, 0) }

func TestMoveOfLargeObjects(t *testing.T) { measureMove(t, 3000, *fileCount) }
