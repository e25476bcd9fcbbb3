package topology

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// AddServers adds machines to the draft t as a group of joining servers, whose disks form new sets.
func (t *Topology) AddServers(machines []Machine) error {
	if err := t.checkAddition(machines); err != nil {
		return err
	}
	firstID := len(t.Servers)
	var racks []string
	for _, machine := range machines {
		t.Servers = append(t.Servers, Server{Name: FormatServerName(len(t.Servers)), Machine: machine, State: Joining})
		racks = append(racks, machine.Rack)
	}
	for _, disks := range formStridedSets(OrderByRack(firstID, racks), len(machines[0].Disks), t.Geometry.DiskCount) {
		t.Sets = append(t.Sets, Set{Index: len(t.Sets), Disks: disks, State: Joining})
	}
	return nil
}

func (t *Topology) checkAddition(machines []Machine) error {
	setSize := t.Geometry.DiskCount
	if len(machines) < setSize {
		return fmt.Errorf("%d servers cannot form sets: added servers form their own, and a set of this cluster "+
			"needs disks on %d servers; add at least %d", len(machines), setSize, setSize)
	}
	if serverCount := len(t.Servers) + len(machines); serverCount > MaxServerCount {
		return fmt.Errorf("%d servers, removed ones included, exceed the limit of %d", serverCount, MaxServerCount)
	}
	disksPerServer := len(machines[0].Disks)
	if err := checkDiskCounts(len(machines), disksPerServer, setSize); err != nil {
		return err
	}
	owners := map[string]string{}
	for _, id := range t.ListMembers() {
		owners[t.Servers[id].PeerAddress] = t.Servers[id].Name
	}
	for offset, machine := range machines {
		name := FormatServerName(len(t.Servers) + offset)
		if len(machine.Disks) != disksPerServer {
			return fmt.Errorf("%s has %d disks, expected %d: servers that are added together need the same number",
				name, len(machine.Disks), disksPerServer)
		}
		if owner, isUsed := owners[machine.PeerAddress]; isUsed {
			return fmt.Errorf("the peer address %q of %s is already used by %s", machine.PeerAddress, name, owner)
		}
		owners[machine.PeerAddress] = name
	}
	return nil
}

// RemoveServers makes servers and their sets retire in the draft t. Groups that have never stored anything are retired at once.
func (t *Topology) RemoveServers(ids []int) error {
	if err := t.checkRemoval(ids); err != nil {
		return err
	}
	for _, id := range ids {
		state := Retired
		if t.Servers[id].State.IsServing() && !t.isGroupUnused(id) {
			state = Retiring
		}
		t.Servers[id].State = state
		for _, set := range t.ListServerSets(id) {
			t.Sets[set].State = state
		}
	}
	return nil
}

// isGroupUnused reports whether no set in the group of server id has ever owned a slot, or stores metadata.
func (t *Topology) isGroupUnused(id int) bool {
	group, slotCounts := t.ListGroup(id), t.CountSlots()
	return !slices.ContainsFunc(t.Sets, func(set Set) bool {
		if !slices.Contains(group, set.Disks[0].Server) {
			return false
		}
		// A slot can leave a set only after its import has raised the TokenFloor.
		hasOwnedSlots := slotCounts[set.Index] > 0 || set.TokenFloor > 0 || slices.Contains(t.initialSlotSets, uint16(set.Index))
		return hasOwnedSlots || slices.Contains(t.listMetadataSets(), set.Index)
	})
}

func (t *Topology) checkRemoval(ids []int) error {
	for _, id := range ids {
		if id < 0 || id >= len(t.Servers) {
			return fmt.Errorf("%s was never added to the cluster", FormatServerName(id))
		}
	}
	var omitted []string
	for _, id := range t.ListGroup(ids...) {
		if !slices.Contains(ids, id) {
			omitted = append(omitted, FormatServerName(id))
		}
	}
	if len(omitted) > 0 {
		return fmt.Errorf("servers that share sets are removed together; also name %s", strings.Join(omitted, " "))
	}
	remainsActive := func(set Set) bool { return set.State == Active && !slices.Contains(ids, set.Disks[0].Server) }
	if !slices.ContainsFunc(t.Sets, remainsActive) {
		return errors.New("no active set would be left for the data; add servers and start them first")
	}
	return nil
}

// ListGroup returns ids and all servers that are connected to them by shared sets, in ascending order.
func (t *Topology) ListGroup(ids ...int) []int {
	group := slices.Compact(slices.Sorted(slices.Values(ids)))
	for index := 0; index < len(group); index++ {
		for _, set := range t.Sets {
			if _, isMember := set.FindPosition(group[index]); !isMember {
				continue
			}
			for _, disk := range set.Disks {
				if !slices.Contains(group, disk.Server) {
					group = append(group, disk.Server)
				}
			}
		}
	}
	slices.Sort(group)
	return group
}

// ListGroups partitions all servers into their groups. Without sets, they form one.
func (t *Topology) ListGroups() (groups [][]int) {
	remaining := make([]int, len(t.Servers))
	for id := range remaining {
		remaining[id] = id
	}
	if len(t.Sets) == 0 {
		return [][]int{remaining}
	}
	for len(remaining) > 0 {
		group := t.ListGroup(remaining[0])
		groups = append(groups, group)
		remaining = slices.DeleteFunc(remaining, func(id int) bool { return slices.Contains(group, id) })
	}
	return groups
}

// HasSets reports whether any set is in state.
func (t *Topology) HasSets(state State) bool {
	return slices.ContainsFunc(t.Sets, func(set Set) bool { return set.State == state })
}

// ActivateJoining makes all joining servers and sets of the draft t active. Doing so one by one would
// give the first ones slots that they then have to pass on.
func (t *Topology) ActivateJoining() {
	for index := range t.Sets {
		if t.Sets[index].State == Joining {
			t.Sets[index].State = Active
		}
	}
	for id := range t.Servers {
		if t.Servers[id].State == Joining {
			t.Servers[id].State = Active
		}
	}
}

// MarkDrained records in the draft t that a retiring set holds no data any more, extents included.
func (t *Topology) MarkDrained(set int) error {
	isSource := slices.ContainsFunc(t.Moves, func(m Move) bool { return m.Source == set })
	switch {
	case t.Sets[set].IsDrained:
		return ErrUnchanged
	case t.Sets[set].State != Retiring || t.CountSlots()[set] > 0 || isSource:
		return fmt.Errorf("set=%d is not retiring, or still has slots or moves", set)
	}
	t.Sets[set].IsDrained = true
	return nil
}

// RetireDrained retires, in the draft t, each group of servers on whose sets nothing is stored.
func (t *Topology) RetireDrained() (hasChanged bool) {
	isNeeded := func(set int) bool { return !t.Sets[set].IsDrained || slices.Contains(t.listMetadataSets(), set) }
	var neededServers []int
	for _, set := range t.Sets {
		if set.State == Retiring && isNeeded(set.Index) {
			neededServers = append(neededServers, set.Disks[0].Server)
		}
	}
	neededServers = t.ListGroup(neededServers...)
	for id, server := range t.Servers {
		if server.State != Retiring || slices.Contains(neededServers, id) {
			continue
		}
		t.Servers[id].State = Retired
		for _, set := range t.ListServerSets(id) {
			t.Sets[set].State = Retired
		}
		hasChanged = true
	}
	return hasChanged
}

// IsSettled reports whether no change of the cluster's size is in progress.
func (t *Topology) IsSettled() bool {
	hasPendingSets := t.HasSets(Joining) || t.HasSets(Retiring)
	return !hasPendingSets && len(t.Moves) == 0 && t.NextKeyTableSets == nil && slices.Equal(t.CountSlots(), t.ComputeTargetSlotCounts())
}

// CountRemainingSlots returns the number of slots that are being copied or wait for it.
func (t *Topology) CountRemainingSlots() (slotCount int) {
	for _, move := range t.Moves {
		if move.Phase == MoveImporting {
			slotCount += len(move.Slots)
		}
	}
	for _, move := range t.PlanMoves() {
		slotCount += len(move.Slots)
	}
	return slotCount
}

// UpdateResizeSlotCount sets ResizeSlotCount after the other edits of the draft t.
func (t *Topology) UpdateResizeSlotCount() {
	if t.IsSettled() {
		t.ResizeSlotCount = 0
	} else {
		t.ResizeSlotCount = max(t.ResizeSlotCount, t.CountRemainingSlots())
	}
}
