package topology

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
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

// ComputeFingerprint distinguishes a machine from a successor with its address, unless both have the same
// paths and the same machineID, which is the operating system's identifier of its installation.
func (m Machine) ComputeFingerprint(machineID string) uint64 {
	digest := sha256.Sum256([]byte(strings.Join(slices.Concat([]string{"skerry machine", machineID, m.PeerAddress}, m.Disks), "\x00")))
	return binary.LittleEndian.Uint64(digest[:])
}

// RecordReplacedMachine adds fingerprint to ReplacedMachines of a server in a draft.
func (s *Server) RecordReplacedMachine(fingerprint uint64) {
	s.ReplacedMachines = append(slices.Clip(s.ReplacedMachines), fingerprint)
}

// ForgetReplacedMachine reverses RecordReplacedMachine.
func (s *Server) ForgetReplacedMachine(fingerprint uint64) (hasChanged bool) {
	if hasChanged = slices.Contains(s.ReplacedMachines, fingerprint); hasChanged {
		s.ReplacedMachines = slices.DeleteFunc(slices.Clone(s.ReplacedMachines), func(replaced uint64) bool { return replaced == fingerprint })
	}
	return hasChanged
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
	earlier := server.Replacements
	server.Replacements = slices.Concat(earlier, replacements)
	// A copy on the previous machine that was out of service would make that machine pass for the successor.
	for _, replacement := range earlier {
		if replacement.Next != 0 && server.IsCopyBound(replacement.Next) {
			server.Replacements = append(server.Replacements, DiskReplacement{Previous: replacement.Next})
		}
	}
	return nil
}
