package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// OrderByRack returns the IDs from firstID on of servers with the given rack labels, each rack's together.
func OrderByRack(firstID int, racks []string) []int {
	order := make([]int, len(racks))
	for index := range order {
		order[index] = firstID + index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(racks[a-firstID], racks[b-firstID]) })
	return order
}

// StrideSets replaces the sets of an initial layout by those of formStridedSets. It must be called before t is shared.
func (t *Topology) StrideSets(serverOrder []int) error {
	if !slices.Equal(slices.Sorted(slices.Values(serverOrder)), t.ListMembers()) {
		return fmt.Errorf("expected each of the server IDs 0 to %d once", len(t.Servers)-1)
	}
	t.serverOrder = serverOrder
	for index, disks := range formStridedSets(serverOrder, len(t.Servers[0].Disks), t.Geometry.DiskCount) {
		t.Sets[index].Disks = disks
	}
	return nil
}

// formStridedSets assigns the disks of one server after another to the sets round-robin.
//
// Any run of consecutive servers is thereby spread over the sets as evenly as possible. If serverOrder
// keeps each rack together, no other assignment has fewer disks of one set in a rack. If the servers
// are a multiple of the set size, they also form separate groups: the i-th joins group i mod groupCount.
func formStridedSets(serverOrder []int, disksPerServer, setSize int) [][]DiskRef {
	sets := make([][]DiskRef, len(serverOrder)*disksPerServer/setSize)
	// Consecutive sets are in different groups, so that the first few suit the key table.
	setsPerGroup := computeGreatestCommonDivisor(len(sets), disksPerServer)
	groupCount := len(sets) / setsPerGroup
	for rank, server := range serverOrder {
		for disk := range disksPerServer {
			turn := (rank*disksPerServer + disk) % len(sets)
			index := turn%setsPerGroup*groupCount + turn/setsPerGroup
			sets[index] = append(sets[index], DiskRef{Server: server, Disk: disk})
		}
	}
	return sets
}

func computeGreatestCommonDivisor(a, b int) int {
	if b == 0 {
		return a
	}
	return computeGreatestCommonDivisor(b, a%b)
}

// RackLoad is the number of one set's disks in one rack.
type RackLoad struct {
	Rack      string `json:"rack"`
	Set       int    `json:"set"`
	DiskCount int    `json:"disk_count"`
}

// FindHighestRackLoad returns a DiskCount of 0 if no server of sets has a rack label.
// They survive the loss of any rack if it is at most the parity count.
func (t *Topology) FindHighestRackLoad(sets []int) (highest RackLoad) {
	for _, set := range sets {
		diskCounts := map[string]int{}
		for _, disk := range t.Sets[set].Disks {
			rack := t.Servers[disk.Server].Rack
			if rack == "" {
				continue
			}
			diskCounts[rack]++
			if diskCounts[rack] > highest.DiskCount {
				highest = RackLoad{Rack: rack, Set: set, DiskCount: diskCounts[rack]}
			}
		}
	}
	return highest
}
