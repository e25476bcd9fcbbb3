package versions

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	maxSlotCount          = 512
	maxConfigurationCount = 500_000
)

var errSearchLimit = errors.New("checker: the history is unverified")

// slotSet has a bit for each open step.
type slotSet [maxSlotCount / 64]uint64

func (s *slotSet) contains(slot int) bool { return s[slot/64]&(1<<(slot%64)) != 0 }
func (s *slotSet) add(slot int)           { s[slot/64] |= 1 << (slot % 64) }
func (s *slotSet) remove(slot int)        { s[slot/64] &^= 1 << (slot % 64) }

func (s *slotSet) isSubsetOf(other *slotSet) bool {
	for index, word := range s {
		if word&^other[index] != 0 {
			return false
		}
	}
	return true
}

// state is the key after one order of the steps so far.
type state struct {
	// creationCount suffices for the creations, because their IDs give their order.
	creationCount int
	null          Version
	nullPosition  int
	// latestCall covers the changes of the current version, and latestNullCall the writes of the null version.
	latestCall, latestNullCall time.Duration
	// applied has the open removals and nullChanges that have taken effect.
	applied slotSet
}

// configuration is a state with its debts: the open observations that it has not matched, and the optionalChanges that it has used.
type configuration struct {
	state
	debts slotSet
}

// frontier is a set of configurations. Of those with one state it keeps only the minimal debts, which explain everything that the others do.
type frontier struct {
	list    []configuration
	indexes map[state][]int
}

func (f *frontier) add(c configuration) {
	if f.indexes == nil {
		f.indexes = map[state][]int{}
	}
	if !f.hasSmallerDebts(c, -1) {
		f.indexes[c.state] = append(f.indexes[c.state], len(f.list))
		f.list = append(f.list, c)
	}
}

func (f *frontier) hasSmallerDebts(c configuration, ownIndex int) bool {
	return slices.ContainsFunc(f.indexes[c.state], func(index int) bool { return index != ownIndex && f.list[index].debts.isSubsetOf(&c.debts) })
}

func (f *frontier) listMinimal() (minimal []configuration) {
	for index, c := range f.list {
		if !f.hasSmallerDebts(c, index) {
			minimal = append(minimal, c)
		}
	}
	return minimal
}

// search visits the starts and ends of all steps in order. It applies changes only when an end requires that, and keeps every possible result.
type search struct {
	lifetimes      []*lifetime
	configurations []configuration
	// creations and removals hold the open steps by the index of their lifetime.
	creations, removals map[int]*step
	// remaining has the sorted indexes of the lifetimes whose removal has not ended.
	remaining []int
	// open has the steps with a slot, by their Deadline.
	open      []*step
	usedSlots slotSet
}

// findUnexplainedStep returns nil if steps have an order.
func findUnexplainedStep(steps []*step, lifetimes []*lifetime) (*step, error) {
	s := &search{lifetimes: lifetimes, configurations: []configuration{{}}, creations: map[int]*step{}, removals: map[int]*step{}}
	for index := range lifetimes {
		s.remaining = append(s.remaining, index)
	}
	byStart := slices.SortedStableFunc(slices.Values(steps), func(a, b *step) int { return cmp.Compare(a.start, b.start) })
	for _, ending := range slices.SortedStableFunc(slices.Values(steps), func(a, b *step) int { return cmp.Compare(a.end, b.end) }) {
		if ending.end == Never {
			break
		}
		if ending.start > ending.end {
			return ending, nil
		}
		for ; len(byStart) > 0 && byStart[0].start <= ending.end; byStart = byStart[1:] {
			if err := s.startStep(byStart[0]); err != nil {
				return nil, err
			}
		}
		if err := s.endStep(ending); err != nil {
			return nil, err
		}
		if len(s.configurations) == 0 {
			return ending, nil
		}
		s.dropExpiredChanges()
	}
	return nil, nil
}

func (s *search) startStep(started *step) error {
	if started.kind == creation {
		s.creations[started.index] = started
		return nil
	}
	if len(s.open) == maxSlotCount {
		return fmt.Errorf("%w: over %d steps are open at %v", errSearchLimit, maxSlotCount, started)
	}
	for s.usedSlots.contains(started.slot) {
		started.slot++
	}
	s.usedSlots.add(started.slot)
	position, _ := slices.BinarySearchFunc(s.open, started, func(a, b *step) int { return cmp.Compare(a.op.Deadline, b.op.Deadline) })
	s.open = slices.Insert(s.open, position, started)
	if started.kind == removal {
		s.removals[started.index] = started
	}
	for index := range s.configurations {
		if c := &s.configurations[index]; started.kind == observation && !started.matches(s.computeView(&c.state)) {
			c.debts.add(started.slot)
		}
	}
	return nil
}

func (c *configuration) hasCompleted(ending *step) bool {
	switch ending.kind {
	case observation:
		return !c.debts.contains(ending.slot)
	case creation:
		return c.creationCount > ending.index
	case optionalChange:
		return c.debts.contains(ending.slot)
	default:
		return c.applied.contains(ending.slot)
	}
}

// endStep applies every sequence of open changes that completes ending.
func (s *search) endStep(ending *step) error {
	if ending.kind == optionalChange && !slices.Contains(s.open, ending) {
		return nil // It has expired.
	}
	var visited frontier
	var completed []configuration
	for _, c := range s.configurations {
		visited.add(c)
	}
	if ending.kind == optionalChange {
		completed = s.configurations
	}
	for index := 0; index < len(visited.list); index++ {
		switch c := visited.list[index]; {
		case index > maxConfigurationCount:
			return fmt.Errorf("%w: over %d configurations at %v", errSearchLimit, maxConfigurationCount, ending)
		case c.hasCompleted(ending):
			completed = append(completed, c)
		case !visited.hasSmallerDebts(c, index):
			s.addSuccessors(&visited, c, ending)
		}
	}
	s.configurations = completed
	s.closeStep(ending)
	return nil
}

func (s *search) closeStep(closed *step) {
	switch closed.kind {
	case creation:
		delete(s.creations, closed.index)
		return
	case removal:
		delete(s.removals, closed.index)
		position, _ := slices.BinarySearch(s.remaining, closed.index)
		s.remaining = slices.Delete(s.remaining, position, position+1)
	default:
	}
	s.open = slices.DeleteFunc(s.open, func(other *step) bool { return other == closed })
	s.usedSlots.remove(closed.slot)
	var merged frontier
	for _, c := range s.configurations {
		c.applied.remove(closed.slot)
		c.debts.remove(closed.slot)
		merged.add(c)
	}
	s.configurations = merged.listMinimal()
}

// dropExpiredChanges closes the optionalChanges that no configuration can use any more.
func (s *search) dropExpiredChanges() {
	for _, open := range slices.Clone(s.open) {
		isUsable := func(c configuration) bool { return !c.debts.contains(open.slot) && !c.isTooLate(open.op) }
		if open.kind == optionalChange && !slices.ContainsFunc(s.configurations, isUsable) {
			s.closeStep(open)
		}
	}
}

func (s *state) isTooLate(op *Operation) bool {
	if op.Kind == Remove {
		return s.latestNullCall > op.Deadline
	}
	return s.latestCall > op.Deadline
}

// findNewestIndex returns the newest existing version with a unique ID, or -1.
func (s *search) findNewestIndex(current *state) int {
	position, _ := slices.BinarySearch(s.remaining, current.creationCount)
	for _, index := range slices.Backward(s.remaining[:position]) {
		if open := s.removals[index]; open == nil || !current.applied.contains(open.slot) {
			return index
		}
	}
	return -1
}

func (s *search) computeView(current *state) view {
	v := view{current: current.null, null: current.null, nullPosition: current.nullPosition}
	if index := s.findNewestIndex(current); index >= current.nullPosition {
		v.current = s.lifetimes[index].Version
	}
	return v
}
