package tablestore

import (
	"slices"
	"sort"
)

const (
	changesPerSample = 256
	// maxChangeSampleCount covers 4 to 8 million changes with 256 KiB.
	maxChangeSampleCount = 32 << 10
)

// changeCounter maps log positions of this run to numbers of changes. The bytes per change vary too much
// with the object sizes, padding and compaction for an estimate of a catch-up to rest on them.
type changeCounter struct {
	// positions has the start of every changesPerSample-th change, and tailCount counts the changes from the last.
	positions []uint64
	tailCount uint64
}

// add counts the change that follows position.
func (c *changeCounter) add(position uint64) {
	if c.tailCount%changesPerSample == 0 {
		if len(c.positions) == maxChangeSampleCount {
			c.positions = slices.Delete(c.positions, 0, maxChangeSampleCount/2)
		}
		c.positions = append(c.positions, position)
		c.tailCount = 0
	}
	c.tailCount++
}

// EstimateChangeCount returns the number of changes after a position, plus at most changesPerSample.
// It returns 0 for a position that is too old, such as one of an earlier run. It does no I/O.
func (s *Store) EstimateChangeCount(after uint64) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.changes.counter
	next := sort.Search(len(c.positions), func(index int) bool { return c.positions[index] > after })
	if next == 0 {
		return 0
	}
	return uint64(len(c.positions)-next)*changesPerSample + c.tailCount
}
