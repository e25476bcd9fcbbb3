package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
)

func TestETACoversStartedAndPlannedMoves(t *testing.T) {
	layout, err := topology.New(4, 2, 0, [16]byte{})
	require.NoError(t, err)
	layout.Sets[0].DiskCapacityBytes = 1 << 30
	layout.Sets[1].DiskCapacityBytes = 3 << 30
	// Half of set 0 has to move, of which one half has started.
	planned := layout.PlanMoves()[0]
	require.NoError(t, layout.StartMove(0, 1, planned.Slots[:len(planned.Slots)/2]))
	latest := MoveProgress{Number: layout.Epoch, CopiedObjects: 500, ObjectsPerSecond: 10}
	servers := []ServerStatus{
		{Name: "server0", Moves: []MoveProgress{{Number: layout.Epoch, CopiedObjects: 20, ObjectsPerSecond: 1}}},
		{Name: "server1", Moves: []MoveProgress{latest}, Disks: []DiskStatus{{Set: 0, Voting: true, RecordCount: 4000}}},
	}

	status := Summarize(layout, servers, time.Now()).Layout
	assert.False(t, status.Settled)
	assert.Equal(t, topology.SlotCount/4, status.RemainingSlots)
	assert.EqualValues(t, 1500, status.RemainingObjects)
	assert.Equal(t, 150*time.Second, status.ETA)
	require.Len(t, status.Moves, 1)
	assert.Equal(t, latest, status.Moves[0].MoveProgress)
}
