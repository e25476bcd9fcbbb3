package quorum

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/cluster/health"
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
	fastPositions   atomic.Uint32 // a Mask
	selectionCount  atomic.Uint32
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

// findFastPositions returns the disks whose round trip is not clearly above the median, on servers that are
// not overloaded or returning. Ranking them exactly would spread validations to disks without the key in memory.
func (s *Set) findFastPositions() (fast diskset.Mask) {
	const selectionsPerUpdate, margin = 16, 2 * time.Millisecond
	if s.selectionCount.Add(1)%selectionsPerUpdate != 1 {
		return diskset.Mask(s.fastPositions.Load())
	}
	var roundTrips [diskset.MaxDiskCount]time.Duration
	for position, server := range s.Servers {
		roundTrips[position] = s.Transport.Health().RoundTrip(server)
	}
	sorted := roundTrips
	slices.Sort(sorted[:len(s.Servers)])
	for position, server := range s.Servers {
		hasFullShare := s.Transport.Health().SlowStartShare(server) == health.FullShare
		if position == s.Position || hasFullShare && roundTrips[position] <= sorted[len(s.Servers)/2]*5/4+margin {
			fast |= diskset.MaskOf(position)
		}
	}
	s.fastPositions.Store(uint32(fast))
	return fast
}

// selectPositions returns up to count preferred positions outside excluded:
// fast ones, then healthy ones, then responsive ones, then any.
func (s *Set) selectPositions(count int, excluded diskset.Mask, avoidsSlowIndexes bool) (selected diskset.Mask) {
	if count == 0 {
		return 0
	}
	if count >= len(s.Servers) {
		return s.AllPositions() &^ excluded
	}
	responsive := s.ResponsivePositions()
	readable := responsive & s.ReadablePositions()
	healthy := readable
	for position := range readable.Positions() {
		if avoidsSlowIndexes && s.Health[position].slowIndex.isActive() {
			healthy &^= diskset.MaskOf(position)
		}
	}
	for _, tier := range [...]diskset.Mask{healthy & s.findFastPositions(), healthy, readable, responsive, s.AllPositions()} {
		for _, position := range s.preference {
			selected |= tier &^ excluded & diskset.MaskOf(position)
			if selected.Count() == count {
				return selected
			}
		}
	}
	return selected
}

// SelectIndexReaders returns up to count of candidates, preferring disks that answer promptly.
func (s *Set) SelectIndexReaders(count int, candidates diskset.Mask) diskset.Mask {
	return s.selectPositions(count, s.AllPositions()&^candidates, true)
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
