package quorum

import (
	"slices"
	"sync/atomic"

	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
)

// Sets has a Set for every erasure set of a server's current layout, retired ones included. A Set
// outlives every change of the layout. Sets is safe for concurrent use.
type Sets struct {
	Layout *topology.Tracker

	all atomic.Pointer[[]*Set]
}

// NewSets returns Sets that follow layout.
func NewSets(t *transport.Transport, layout *topology.Tracker) *Sets {
	s := &Sets{Layout: layout}
	s.all.Store(new([]*Set))
	layout.AddPreparer(func(next *topology.Topology) {
		all := slices.Clone(s.ListAll())
		for _, added := range next.Sets[len(all):] {
			all = append(all, newSet(t, next.Geometry, added))
		}
		s.all.Store(&all)
	})
	return s
}

// Get returns the set with an index from the current or an earlier layout.
func (s *Sets) Get(index int) *Set { return s.ListAll()[index] }

// ListAll returns the sets by index. The caller must not modify the slice.
func (s *Sets) ListAll() []*Set { return *s.all.Load() }

// ListServing returns the sets that may hold data in the current layout.
func (s *Sets) ListServing() []*Set {
	indexes := s.Layout.Current().ListServingSets()
	serving := make([]*Set, 0, len(indexes))
	for _, index := range indexes {
		serving = append(serving, s.Get(index))
	}
	return serving
}
