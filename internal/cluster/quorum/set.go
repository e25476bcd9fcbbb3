package quorum

import (
	"cmp"
	"slices"
	"sync/atomic"

	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
)

// Set is one server's connection to the disks of an erasure set.
type Set struct {
	topology.Geometry
	Index     int
	Servers   []int // by position
	Position  int   // of this server's disk, or -1
	View      *View
	Transport *transport.Transport

	// Record rounds and extent reads share Health, which is indexed by position, and Hedges.
	Health [diskset.MaxDiskCount]DiskHealth
	Hedges HedgeBudget

	// preference lists the positions in the order in which they are asked: this
	// server, then its successors. The order is the same for all sets on the same
	// servers, so that requests share system calls, and differs between servers,
	// so that disks share the load.
	preference []int

	clockCorrection atomic.Pointer[clockCorrection]
}

func newSet(t *transport.Transport, geometry topology.Geometry, members topology.Set) *Set {
	s := &Set{Geometry: geometry, Index: members.Index, View: NewView(), Transport: t}
	var order []int
	for position, ref := range members.Disks {
		s.Servers = append(s.Servers, ref.Server)
		order = append(order, position)
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(s.Servers[a], s.Servers[b]) })
	s.Position = slices.Index(s.Servers, t.Self())
	first := t.Self() % len(order)
	if s.Position >= 0 {
		first = slices.Index(order, s.Position)
	}
	s.preference = slices.Concat(order[first:], order[:first])
	return s
}

// AllPositions returns the mask of every disk.
func (s *Set) AllPositions() diskset.Mask { return diskset.Mask(1<<len(s.Servers) - 1) }

// FindPositions returns the disk of server, or an empty mask.
func (s *Set) FindPositions(server int) diskset.Mask {
	if position := slices.Index(s.Servers, server); position >= 0 {
		return diskset.MaskOf(position)
	}
	return 0
}

// ResponsivePositions returns the disks whose servers answer promptly.
func (s *Set) ResponsivePositions() (responsive diskset.Mask) {
	for position, server := range s.Servers {
		if position == s.Position || s.Transport.Health().IsResponsive(server) {
			responsive |= diskset.MaskOf(position)
		}
	}
	return responsive
}

// SelectIndexReaders returns up to count of candidates, preferring disks that answer promptly.
func (s *Set) SelectIndexReaders(count int, candidates diskset.Mask) diskset.Mask {
	return s.selectPositions(count, s.AllPositions()&^candidates, 0)
}

// Notify sends a one-way message that starts with AppendPrefix to each of targets.
// Unless it is urgent, it leaves with the next other message.
func (s *Set) Notify(targets diskset.Mask, method rpc.Method, message []byte, isUrgent bool) {
	for position := range targets.Positions() {
		if isUrgent {
			s.Transport.Notify(s.Servers[position], transport.Control, method, message)
		} else {
			s.Transport.NotifyLazy(s.Servers[position], transport.Control, method, message)
		}
	}
}
