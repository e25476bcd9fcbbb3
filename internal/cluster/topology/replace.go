package topology

import (
	"fmt"
	"slices"
)

// DiskReplacement passes a position from one disk to its copy. Both are named by their disk IDs.
// Next is 0 for a disk that was not copied.
type DiskReplacement struct {
	Previous uint64 `json:"previous,string"`
	Next     uint64 `json:"next,string"`
}

// IsDiskReplaced reports whether the disk must never vote again.
func (s *Server) IsDiskReplaced(diskID uint64) bool {
	return slices.ContainsFunc(s.Replacements, func(r DiskReplacement) bool { return r.Previous == diskID })
}

// IsCopyBound reports whether the copy with diskID holds its source's position.
func (s *Server) IsCopyBound(diskID uint64) bool {
	wasBound := slices.ContainsFunc(s.Replacements, func(r DiskReplacement) bool { return r.Next == diskID })
	return wasBound && !s.IsDiskReplaced(diskID)
}

// IsAddressReplaced reports whether peerAddress is that of a previous machine, and not also of the current one.
func (s *Server) IsAddressReplaced(peerAddress string) bool {
	return peerAddress != s.PeerAddress && slices.Contains(s.ReplacedAddresses, peerAddress)
}

// RecordReplacedAddress adds the current address of a server in a draft to ReplacedAddresses.
func (s *Server) RecordReplacedAddress() {
	s.ReplacedAddresses = append(slices.Clip(s.ReplacedAddresses), s.PeerAddress)
}

// ReplaceMachine moves a server of the draft t to other hardware. Of two copies of one disk, only the first is accepted.
func (t *Topology) ReplaceMachine(id int, machine Machine, replacements []DiskReplacement) error {
	server := &t.Servers[id]
	if len(machine.Disks) != len(server.Disks) {
		return fmt.Errorf("the new machine has %d disks, expected the %d of %s", len(machine.Disks), len(server.Disks), server.Name)
	}
	for _, replacement := range replacements {
		if server.IsDiskReplaced(replacement.Previous) {
			return fmt.Errorf("disk %016x of %s was already replaced", replacement.Previous, server.Name)
		}
	}
	server.Machine = machine
	server.Replacements = slices.Concat(server.Replacements, replacements)
	return nil
}
