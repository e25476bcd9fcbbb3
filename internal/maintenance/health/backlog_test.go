package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
)

func TestMoveBacklogOfTwoSourcesBetweenTheirMoves(t *testing.T) {
	layout, err := topology.New(4, 4, 0, [16]byte{})
	require.NoError(t, err)
	// Sets 0 and 1 each give up an eighth of all slots.
	const slotCount = topology.SlotCount / 8
	for set, capacity := range []uint64{1, 1, 3, 3} {
		layout.Sets[set].DiskCapacityBytes = capacity << 30
	}
	summarize := func(disks []DiskStatus, moves ...MoveProgress) LayoutStatus {
		return Summarize(layout, []ServerStatus{{Name: "server0", Moves: moves, Disks: disks}}, time.Now()).Layout
	}
	fast := MoveProgress{Source: 0, ObjectsPerSlot: 2, ObjectsPerSecond: 64}
	slow := MoveProgress{Source: 1, ObjectsPerSlot: 2, ObjectsPerSecond: 2}

	// This disk has missed a drop.
	status := summarize([]DiskStatus{{Set: 0, Voting: true, RecordCount: 1e6}}, fast, slow)
	assert.EqualValues(t, 4*slotCount, status.RemainingObjects)
	assert.Equal(t, slotCount*time.Second, status.ETA, "the slower source decides")

	status = summarize(nil, fast)
	assert.Equal(t, 2*slotCount, status.RemainingSlots)
	assert.Zero(t, status.RemainingObjects, "nothing is known about set 1")
	assert.Zero(t, status.ETA)
}
