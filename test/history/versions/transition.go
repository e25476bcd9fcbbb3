package versions

import (
	"slices"
	"time"
)

// effect is equal for the optionalChanges of which only the one with the earliest Deadline needs to be tried.
type effect struct {
	kind          Kind
	mode          Mode
	modeSet       string
	etag          string
	isConditional bool
	finality      time.Duration
}

// addSuccessors adds the results of each open change in c. It is the sequential specification of a key.
func (s *search) addSuccessors(successors *frontier, c configuration, ending *step) {
	current := s.computeView(&c.state).current
	addSuccessor := func(next configuration, hasReplacedNull bool) {
		v := s.computeView(&next.state)
		v.hasReplacedNull = hasReplacedNull
		for _, open := range s.open {
			if open.kind == observation && next.debts.contains(open.slot) && open.matches(v) {
				next.debts.remove(open.slot)
			}
		}
		successors.add(next)
	}
	isAllowed := func(op *Operation) bool { return op.isMetBy(current.ETag) && !c.isTooLate(op) }

	nextCreation := s.creations[c.creationCount]
	isUnattributed := nextCreation != nil && nextCreation.op.Kind != Write
	if nextCreation != nil && !isUnattributed && isAllowed(nextCreation.op) {
		next := c
		next.creationCount++
		next.latestCall = max(c.latestCall, nextCreation.op.Call)
		addSuccessor(next, false)
	}
	var triedEffects []effect
	for _, open := range s.open {
		if open.kind == observation || c.applied.contains(open.slot) || c.debts.contains(open.slot) {
			continue
		}
		if open.kind == removal {
			if next, isUseful := s.applyRemoval(c, open, current, ending); isUseful {
				addSuccessor(next, false)
			}
			continue
		}
		if !isAllowed(open.op) {
			continue
		}
		for _, mode := range open.modes {
			next := c
			if open.kind == optionalChange {
				tried := effect{kind: open.op.Kind, mode: mode, modeSet: open.modeSet, etag: open.etag, finality: open.end}
				tried.isConditional = open.op.IfMatch != "" || open.op.IfAbsent
				if !tried.isConditional && open != ending && slices.Contains(triedEffects, tried) {
					continue
				}
				triedEffects = append(triedEffects, tried)
				next.debts.add(open.slot)
			} else {
				next.applied.add(open.slot)
			}
			if open.op.Kind == Remove || mode != Enabled {
				if s.changeNull(&next.state, open, mode) {
					addSuccessor(next, true)
				}
			} else if isUnattributed && s.lifetimes[c.creationCount].ETag == open.op.ETag {
				next.creationCount++
				addSuccessor(next, false)
			}
		}
	}
}

// applyRemoval postpones the removal of a noncurrent version until its end, because the search observes no such version.
func (s *search) applyRemoval(c configuration, open *step, current Version, ending *step) (next configuration, isUseful bool) {
	isCurrent := current.ID == s.lifetimes[open.index].ID
	if open.index >= c.creationCount || open.keepsCurrent && isCurrent || !open.keepsCurrent && !isCurrent && open != ending {
		return c, false
	}
	c.applied.add(open.slot)
	// A postponed removal may have preceded the one that made its version current.
	if isCurrent && open.isIsolated {
		c.latestCall = max(c.latestCall, open.op.Call)
	}
	return c, true
}

// changeNull reports whether the change is possible in mode.
func (s *search) changeNull(next *state, change *step, mode Mode) bool {
	isUnversionedDeletion := change.op.Kind == Write && change.etag == "" && mode == Off
	if isUnversionedDeletion && s.findNewestIndex(next) >= 0 {
		return false
	}
	next.null, next.nullPosition = Version{ID: NullID, ETag: change.etag}, next.creationCount
	if isUnversionedDeletion || change.op.Kind == Remove {
		next.null, next.nullPosition = Version{}, 0
	}
	if change.kind == nullChange && change.op.Kind == Write {
		next.latestCall, next.latestNullCall = max(next.latestCall, change.op.Call), max(next.latestNullCall, change.op.Call)
	}
	return true
}
