package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/testutil/testnode"
)

// measureMove moves one of every slotDivisor slots of set 0 to set 1. Both have the peak load.
func measureMove(t *testing.T, smallCount, fileCount, slotDivisor int) {
	runCluster(t, testnode.Options{ServerCount: 2 * serverCount}, func(c *cluster) {
		sets := []dataSet{c.loadSet(0, smallCount, fileCount), c.loadSet(1, 5000, 4)}
		for _, node := range c.Nodes {
			node.Mover.Detach(1) // It would restore the balance meanwhile.
		}
		c.enableDelays()
		load, stopLoad := c.startPeakLoad(c.Nodes, sets)
		defer stopLoad()
		c.t.Logf("before: %s", load.takeLatencies())

		_, err := c.Nodes[0].LayoutRecord.Update(c.t.Context(), func(draft *topology.Topology) error {
			var slots []topology.Slot
			for slot := range topology.SlotCount {
				if draft.GetSlotOwner(topology.Slot(slot)) == 0 {
					slots = append(slots, topology.Slot(slot))
				}
			}
			return draft.StartMove(0, 1, slots[:len(slots)/slotDivisor])
		})
		require.NoError(c.t, err)
		var objectCount, size uint64
		readProgress := func() {
			for _, node := range c.Nodes {
				for _, progress := range node.Mover.ListProgress() {
					objectCount = max(objectCount, progress.CopiedObjects)
					size = max(size, progress.CopiedBytes)
				}
			}
		}
		importTime := c.waitUntil(func() bool { return c.Nodes[0].Layout.Current().Sets[1].TokenFloor > 0 })
		readProgress()
		c.t.Logf("import: %d objects in %v, %.0f/s, %.0f MB/s, %s", objectCount, importTime,
			float64(objectCount)/importTime.Seconds(), float64(size)/1e6/importTime.Seconds(), load.takeLatencies())
		dropTime := c.waitUntil(func() bool { return len(c.Nodes[0].Layout.Current().Moves) == 0 })
		c.t.Logf("drop: %v, %s", dropTime, load.takeLatencies())
	})
}

// TestMoveOfSmallObjects takes a sixteenth of the set, like a real move, because that decides the gaps between the reads.
func TestMoveOfSmallObjects(t *testing.T) { measureMove(t, *smallCount, 1, 16) }

func TestMoveOfLargeObjects(t *testing.T) { measureMove(t, 3000, *fileCount, 2) }
