package versions

import (
	"cmp"
	"fmt"
	"slices"
)

// unseenETag replaces the ETags that no operation found, which makes their writes interchangeable.
const unseenETag = "unseen"

type stepKind int

const (
	// observation must match the key at some time in its interval.
	observation stepKind = iota
	// creation and removal concern a version with a unique ID.
	creation
	removal
	// nullChange is an acknowledged change of the null version.
	nullChange
	// optionalChange has no answer. It may change the null version, or be the write of a creation without one.
	optionalChange
)

// step is an event that the search must order.
type step struct {
	interval
	kind stepKind
	op   *Operation
	// index is that of the lifetime of a creation or a removal.
	index int
	// matches belongs to an observation.
	matches func(view) bool
	// modes and etag belong to a nullChange or an optionalChange. modeSet is a comparable form of modes.
	modes   []Mode
	modeSet string
	etag    string
	// keepsCurrent is set for a removal if all its requests spare the current version.
	keepsCurrent bool
	// isIsolated is set for a removal that overlaps no other.
	isIsolated bool
	// slot is the step's bit in a configuration while its interval lasts.
	slot int
	// subject describes a creation or a removal.
	subject string
}

func (s *step) String() string {
	if s.subject != "" {
		return fmt.Sprintf("%s from %.6f to %.6f, as in %v", s.subject, s.start.Seconds(), s.end.Seconds(), s.op)
	}
	return s.op.String()
}

// view is the part of a key's state that reads can observe, apart from noncurrent versions with unique IDs.
type view struct {
	current, null Version
	// nullPosition is the number of unique IDs that are older than null.
	nullPosition int
	// hasReplacedNull is set in the state that a change of the null version has just produced.
	hasReplacedNull bool
}

func listSteps(operations []*Operation, lifetimes []*lifetime, modeChanges []ModeChange) (steps []*step, err error) {
	seenETags, unattributedETags := map[string]bool{"": true}, map[string]bool{}
	for _, op := range operations {
		if op.Kind != Write {
			seenETags[op.ETag] = true
		}
		seenETags[op.IfMatch] = true
		for _, entry := range op.Entries {
			seenETags[entry.ETag] = true
		}
	}
	for index, l := range lifetimes {
		unattributedETags[l.ETag] = unattributedETags[l.ETag] || l.write == nil
		steps = append(steps, l.listSteps(index)...)
	}
	for _, op := range operations {
		span := interval{op.Call, op.getLatestEffect()}
		for _, matches := range listObservations(op, lifetimes) {
			steps = append(steps, &step{interval: span, kind: observation, op: op, matches: matches})
		}
		if op.Outcome != Succeeded && op.Outcome != Unknown || op.Kind != Write && (op.Kind != Remove || op.ID != NullID) {
			continue
		}
		change := &step{interval: span, kind: nullChange, op: op, modes: ListPossibleModes(modeChanges, span.start, span.end), etag: op.ETag}
		switch {
		case op.Outcome == Unknown:
			change.kind, change.modeSet = optionalChange, fmt.Sprint(change.modes)
			if !seenETags[op.ETag] {
				change.etag = unseenETag
			}
			if op.Kind == Write && slices.Equal(change.modes, []Mode{Enabled}) && !unattributedETags[op.ETag] {
				continue // The last listing would show its version.
			}
			if span.start > span.end {
				continue // It may never apply.
			}
		case op.Kind == Write:
			if change.modes, err = selectMode(op, change.modes); err != nil {
				return nil, err
			}
			if op.hasUniqueID() {
				continue
			}
		}
		steps = append(steps, change)
	}
	markIsolatedRemovals(steps)
	return steps, nil
}

// selectMode returns the mode that an acknowledged write has reported.
func selectMode(write *Operation, possible []Mode) ([]Mode, error) {
	mode := cmp.Or(map[string]Mode{"": Off, NullID: Suspended}[write.ID], Enabled)
	if mode == Off && write.ETag != "" && slices.Contains(possible, Suspended) {
		mode = Suspended // S3 names no version in that response, and the effect is the same.
	}
	if !slices.Contains(possible, mode) {
		return nil, fmt.Errorf("%v was made with versioning=%s, expected one of %v", write, mode, possible)
	}
	return []Mode{mode}, nil
}

func (l *lifetime) listSteps(index int) []*step {
	steps := []*step{{interval: l.creation, kind: creation, op: cmp.Or(l.write, l.firstPresence), index: index, subject: "the creation of id=" + l.ID}}
	if l.firstAbsence == nil {
		return steps
	}
	first := slices.MinFunc(l.removals, func(a, b *Operation) int { return cmp.Compare(a.Call, b.Call) })
	keepsCurrent := !slices.ContainsFunc(l.removals, func(op *Operation) bool { return !op.KeepsCurrent })
	return append(steps, &step{interval: l.removal, kind: removal, op: first, index: index, keepsCurrent: keepsCurrent, subject: "the removal of id=" + l.ID})
}

func markIsolatedRemovals(steps []*step) {
	removals := slices.DeleteFunc(slices.Clone(steps), func(s *step) bool { return s.op.Kind != Remove })
	slices.SortFunc(removals, func(a, b *step) int { return cmp.Compare(a.start, b.start) })
	earlier := interval{end: -1}
	for index, s := range removals {
		s.isIsolated = earlier.end < s.start && (index+1 == len(removals) || s.end < removals[index+1].start)
		earlier.end = max(earlier.end, s.end)
	}
}

// listObservations returns what op has found, apart from the existence of unique IDs.
func listObservations(op *Operation, lifetimes []*lifetime) []func(view) bool {
	var matches func(view) bool
	switch {
	case op.Outcome == PreconditionFailed:
		matches = func(v view) bool { return !op.isMetBy(v.current.ETag) }
	case op.Kind == Write && op.Outcome == NotFound:
		matches = func(v view) bool { return v.current.ETag == "" }
	case op.Kind == ReadETag:
		matches = func(v view) bool { return v.current.ETag == op.ETag }
	case op.Kind == ReadCurrent:
		matches = func(v view) bool { return v.current == op.Version }
	case op.Kind == ReadVersion && op.ID == NullID && op.Outcome == NotFound:
		matches = func(v view) bool { return v.null == Version{} }
	case op.Kind == ReadVersion && op.ID == NullID:
		matches = func(v view) bool { return v.null == op.Version }
	case op.Kind == List:
		return listObservationsOfListing(op.Entries, lifetimes)
	default:
		return nil
	}
	return []func(view) bool{matches}
}

// listObservationsOfListing treats each entry separately, because a listing is no snapshot.
func listObservationsOfListing(entries []Entry, lifetimes []*lifetime) (observations []func(view) bool) {
	if len(entries) == 0 {
		return append(observations, func(v view) bool { return v.current == Version{} })
	}
	for _, entry := range entries {
		if entry.IsLatest {
			observations = append(observations, func(v view) bool { return v.current == entry.Version })
		}
	}
	nullIndex := slices.IndexFunc(entries, func(entry Entry) bool { return entry.ID == NullID })
	if nullIndex < 0 {
		return append(observations, func(v view) bool { return v.null == Version{} || v.hasReplacedNull })
	}
	findLifetime := func(entry Entry) int {
		index, _ := slices.BinarySearchFunc(lifetimes, entry.ID, func(l *lifetime, id string) int { return cmp.Compare(l.ID, id) })
		return index
	}
	minPosition, maxPosition := 0, len(lifetimes)
	if nullIndex > 0 {
		maxPosition = findLifetime(entries[nullIndex-1])
	}
	if nullIndex+1 < len(entries) {
		minPosition = findLifetime(entries[nullIndex+1]) + 1
	}
	return append(observations, func(v view) bool {
		return v.null == entries[nullIndex].Version && minPosition <= v.nullPosition && v.nullPosition <= maxPosition
	})
}
