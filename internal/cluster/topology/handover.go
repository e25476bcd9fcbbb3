package topology

import "slices"

// listMetadataSets returns the sets that store the layout record or a copy of the key table.
func (t *Topology) listMetadataSets() []int {
	return slices.Concat([]int{t.RecordSet}, t.KeyTableSets, t.NextKeyTableSets)
}

// StartHandovers moves the layout record of the draft t off a retiring set, and starts a handover
// of the key table if one of its sets retires or more copies have become possible.
func (t *Topology) StartHandovers() (hasChanged bool) {
	sets := t.selectKeyTableSets()
	if t.Sets[t.RecordSet].State != Active {
		t.RecordSet = sets[0]
		hasChanged = true
	}
	if t.NextKeyTableSets == nil && !slices.Equal(sets, t.KeyTableSets) {
		t.NextKeyTableSets = sets
		hasChanged = true
	}
	return hasChanged
}

// selectKeyTableSets keeps the active ones, so a set never returns with an outdated copy, and adds
// those that share the fewest servers with them. Unless a copy must leave a retiring set, it omits
// unused groups, whose addition can then be canceled without their servers.
func (t *Topology) selectKeyTableSets() []int {
	selected := slices.DeleteFunc(slices.Clone(t.KeyTableSets), func(set int) bool { return t.Sets[set].State != Active })
	acceptsUnusedGroups := len(selected) < len(t.KeyTableSets)
	for len(selected) < MaxKeyTableCopyCount {
		candidates := slices.DeleteFunc(t.ListServingSets(), func(set int) bool {
			return t.Sets[set].State != Active || slices.Contains(selected, set) || !acceptsUnusedGroups && t.isGroupUnused(t.Sets[set].Disks[0].Server)
		})
		if len(candidates) == 0 {
			break
		}
		selected = append(selected, slices.MinFunc(candidates, func(a, b int) int {
			return t.countSharedServers(a, selected) - t.countSharedServers(b, selected)
		}))
	}
	return selected
}

func (t *Topology) countSharedServers(set int, others []int) (count int) {
	for _, other := range others {
		for _, disk := range t.Sets[other].Disks {
			if _, isShared := t.Sets[set].FindPosition(disk.Server); isShared {
				count++
			}
		}
	}
	return count
}

// HasSameKeyTableSets reports whether no handover of the key table has started or ended between t and
// other. A set leaves the list only to retire, so no pair of lists recurs during a handover.
func (t *Topology) HasSameKeyTableSets(other *Topology) bool {
	return slices.Equal(t.KeyTableSets, other.KeyTableSets) && slices.Equal(t.NextKeyTableSets, other.NextKeyTableSets)
}
