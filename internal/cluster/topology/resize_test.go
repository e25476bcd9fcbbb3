package topology

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const terabyte = 1 << 40

func newLayout(t testing.TB, serverCount, disksPerServer int) *Topology {
	layout, err := New(serverCount, disksPerServer, 0, [16]byte{1})
	require.NoError(t, err)
	return layout
}

func listMachines(layout *Topology, serverCount, disksPerServer int) []Machine {
	machines := make([]Machine, serverCount)
	for index := range machines {
		machines[index] = Machine{PeerAddress: fmt.Sprint("host", len(layout.Servers)+index, ":1"), Disks: make([]string, disksPerServer)}
	}
	return machines
}

// addActiveGroup also gives diskBytes to the older sets that have no capacity yet.
func addActiveGroup(t testing.TB, layout *Topology, serverCount, disksPerServer int, diskBytes uint64) *Topology {
	draft := layout.NewDraft()
	require.NoError(t, draft.AddServers(listMachines(layout, serverCount, disksPerServer)))
	draft.ActivateJoining()
	for index, set := range draft.Sets {
		if set.DiskCapacityBytes == 0 {
			draft.Sets[index].DiskCapacityBytes = diskBytes
		}
	}
	return draft
}

// runMoves starts planned moves, or their halves, in a random order, and completes them in bursts.
func runMoves(t *testing.T, layout *Topology, random *rand.Rand) (settled *Topology, movedSlotCount int) {
	for planned := layout.PlanMoves(); len(planned) > 0 || len(layout.Moves) > 0; planned = layout.PlanMoves() {
		layout = layout.NewDraft()
		if len(planned) == 0 || random.IntN(4) == 0 {
			for _, move := range slices.Clone(layout.Moves) {
				require.NoError(t, layout.CompleteMove(move.Number, 1, time.Now()))
				require.NoError(t, layout.RemoveMove(move.Number))
			}
			continue
		}
		move := planned[random.IntN(len(planned))]
		if random.IntN(4) == 0 {
			move.Slots = move.Slots[len(move.Slots)/2:]
		}
		require.NoError(t, layout.StartMove(move.Source, move.Destination, move.Slots))
		movedSlotCount += len(move.Slots)
	}
	return layout, movedSlotCount
}

// computeIdealSlotCounts is independent of ComputeTargetSlotCounts.
func computeIdealSlotCounts(layout *Topology) []float64 {
	var totalBytes float64
	ideal := make([]float64, len(layout.Sets))
	for _, set := range layout.Sets {
		if set.State == Active {
			ideal[set.Index] = float64(set.DiskCapacityBytes)
			totalBytes += ideal[set.Index]
		}
	}
	for index := range ideal {
		ideal[index] *= SlotCount / totalBytes
	}
	return ideal
}

func changeSizeRandomly(t *testing.T, layout *Topology, random *rand.Rand) *Topology {
	draft := layout.NewDraft()
	members := layout.ListMembers()
	if random.IntN(2) == 0 && draft.RemoveServers(layout.ListGroup(members[random.IntN(len(members))])) == nil {
		return draft
	}
	return addActiveGroup(t, layout, 4*(1+random.IntN(2)), 1+random.IntN(2), uint64(1+random.IntN(30))*terabyte)
}

func retireEmptySets(t *testing.T, layout *Topology) *Topology {
	draft := layout.NewDraft()
	for _, set := range draft.Sets {
		if set.State == Retiring {
			require.NoError(t, draft.MarkDrained(set.Index))
		}
	}
	draft.RetireDrained()
	require.NoError(t, draft.Validate(), "a set must not retire before its handovers")
	draft.StartHandovers()
	if draft.NextKeyTableSets != nil {
		draft.KeyTableSets = draft.NextKeyTableSets
		draft.NextKeyTableSets = nil
	}
	draft.RetireDrained()
	return draft
}

func TestResizingSpreadsByCapacityAndMovesOnlyNecessarySlots(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		initial := newLayout(t, 4, 1+random.IntN(3))
		layout := initial
		for step := range 4 {
			layout = changeSizeRandomly(t, layout, random)
			ideal := computeIdealSlotCounts(layout)
			var necessaryCount float64
			for set, count := range layout.CountSlots() {
				necessaryCount += max(0, float64(count)-ideal[set])
			}
			var movedCount int
			layout, movedCount = runMoves(t, layout, random)
			require.InDelta(t, necessaryCount, movedCount, float64(len(layout.Sets)), "seed=%d step=%d", seed, step)
			for set, count := range layout.CountSlots() {
				require.InDelta(t, ideal[set], count, 3, "seed=%d step=%d set=%d", seed, step, set)
			}
			layout = retireEmptySets(t, layout)
			require.NoError(t, layout.Validate())
			require.True(t, layout.IsSettled(), "seed=%d step=%d", seed, step)
		}
		require.Equal(t, newLayout(t, 4, len(initial.Sets)), initial, "a draft must not change its predecessor")
		require.Equal(t, initial.LocateSet("bucket", "key"), layout.LocateInitialSet("bucket", "key"))
	}
}

func TestLayoutWithManyMovesIsSmallAndSurvivesEncoding(t *testing.T) {
	initial := newLayout(t, 48, 12)
	layout := addActiveGroup(t, initial, 16, 12, 20*terabyte)
	planned := layout.PlanMoves()
	require.Less(t, len(planned), len(layout.Sets))
	for _, move := range planned {
		layout = layout.NewDraft()
		require.NoError(t, layout.StartMove(move.Source, move.Destination, move.Slots))
	}
	require.NoError(t, layout.CompleteMove(layout.Epoch, 99, time.Now()))
	require.ErrorIs(t, layout.CompleteMove(layout.Epoch, 99, time.Now()), ErrMoveAdvanced)
	layout.Servers[3].Machine = Machine{Host: "a", S3URL: "b", PeerAddress: "c", Rack: "d", Disks: layout.Servers[3].Disks}
	layout.Servers[3].Replacements = []DiskReplacement{{Previous: 1, Next: 2}}
	layout.RecordSet = 5
	layout.NextKeyTableSets = []int{4, 5, 6}

	encoded, err := layout.Encode()
	require.NoError(t, err)
	assert.Less(t, len(encoded), 8<<10)
	decoded, err := Decode(encoded, initial)
	require.NoError(t, err)
	require.Equal(t, layout.NewDraft(), decoded.NewDraft())
	_, err = Decode(encoded[:len(encoded)-1], initial)
	assert.Error(t, err)
	_, err = Decode(encoded, newLayout(t, 8, 1))
	assert.ErrorContains(t, err, "diskCount=16")
}

func TestImpossibleChangesAreRefusedWithTheReason(t *testing.T) {
	layout := newLayout(t, 8, 2)
	unequal := listMachines(layout, 8, 1)
	unequal[5].Disks = make([]string, 2)
	duplicate := listMachines(layout, 8, 1)
	duplicate[7] = duplicate[0]
	for expected, machines := range map[string][]Machine{
		"add at least 8": listMachines(layout, 4, 2),
		"8 servers x 3 disks or 10 servers x 4 disks": listMachines(layout, 10, 3),
		"between 1 and 256":                           listMachines(layout, 8, 0),
		"exceed the limit":                            listMachines(layout, MaxServerCount, 1),
		"server13 has 2 disks":                        unequal,
		"already used by server8":                     duplicate,
	} {
		assert.ErrorContains(t, layout.NewDraft().AddServers(machines), expected)
	}
	require.NoError(t, layout.AddServers(listMachines(layout, 8, 1)))
	for expected, ids := range map[string][]int{
		"also name server6 server7": {0, 1, 2, 3, 4, 5},
		"server16 was never added":  {16},
		"start them first":          layout.ListGroup(0),
	} {
		assert.ErrorContains(t, layout.NewDraft().RemoveServers(ids), expected)
	}
	require.NoError(t, layout.RemoveServers(layout.ListGroup(8)))
	assert.True(t, layout.IsSettled(), "servers that never ran have no data to move")
}

func TestStridedSetsHaveTheLowestPossibleRackLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, size := range [][2]int{{17, 16}, {20, 4}, {24, 2}, {32, 1}, {40, 6}, {48, 12}, {64, 3}} {
		serverCount, disksPerServer := size[0], size[1]
		layout := newLayout(t, serverCount, disksPerServer)
		for rackCount := 1; rackCount <= 12; rackCount++ {
			racks := make([]string, serverCount)
			rackSizes := make([]int, rackCount)
			for id := range racks {
				rack := random.IntN(rackCount)
				rackSizes[rack]++
				racks[id] = fmt.Sprint("rack", rack)
				layout.Servers[id].Rack = racks[id]
			}
			require.NoError(t, layout.StrideSets(OrderByRack(0, racks)))
			require.NoError(t, layout.Validate())
			setCount := len(layout.Sets)
			lowerBound := (slices.Max(rackSizes)*disksPerServer + setCount - 1) / setCount
			require.Equal(t, lowerBound, layout.FindHighestRackLoad(layout.ListServingSets()).DiskCount, "size=%v racks=%v", size, racks)
		}
	}
}

func TestUnlabeledServersFormGroupsByStride(t *testing.T) {
	layout := newLayout(t, 48, 12)
	consecutiveDigest := layout.Digest()
	require.NoError(t, layout.StrideSets(OrderByRack(0, make([]string, 48))))
	for _, set := range layout.Sets {
		for _, disk := range set.Disks {
			require.Equal(t, set.Index%3, disk.Server%3)
		}
	}
	assert.NotEqual(t, consecutiveDigest, layout.Digest())
	assert.ErrorContains(t, layout.StrideSets([]int{0, 1}), "0 to 47 once")
}
