package versions

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// interval bounds the time of an event.
type interval struct{ start, end time.Duration }

// lifetime is what a history says about one version with a unique ID. Such a version exists during
// one period, so every observation of it only narrows the bounds of its creation and its removal.
type lifetime struct {
	Version
	// write is nil if no client received the ID in the response to a write.
	write    *Operation
	removals []*Operation
	tags     []Assignment[string]
	// firstPresence is the observation that returned first, and lastPresence the one that was called last.
	firstPresence, lastPresence *Operation
	// firstAbsence is the earliest proof of the removal, or nil if the version exists in the end.
	firstAbsence      *Operation
	creation, removal interval
}

// computeLifetimes takes operations in the order of their returns, and returns the versions oldest first.
func computeLifetimes(operations []*Operation) ([]*lifetime, error) {
	byID := map[string]*lifetime{}
	for _, op := range operations {
		if err := checkEntries(op); err != nil {
			return nil, err
		}
		for _, version := range op.listFoundVersions() {
			l := byID[version.ID]
			if l == nil {
				l = &lifetime{Version: version, firstPresence: op, lastPresence: op, creation: interval{end: op.Return}}
				byID[version.ID] = l
			}
			if err := l.addPresence(op, version); err != nil {
				return nil, err
			}
		}
	}
	for _, op := range operations {
		l := byID[op.ID]
		switch {
		case l == nil, op.Outcome != Succeeded && op.Outcome != Unknown:
		case op.Kind == Remove:
			l.removals = append(l.removals, op)
		case op.Kind == SetTag:
			tag := Assignment[string]{Value: op.Tag, Call: op.Call, Return: op.Return, IsAcknowledged: op.Outcome == Succeeded}
			if !tag.IsAcknowledged {
				tag.Return = min(op.Finality, op.Deadline)
			}
			l.tags = append(l.tags, tag)
		}
	}
	lifetimes := slices.SortedFunc(maps.Values(byID), func(a, b *lifetime) int { return cmp.Compare(a.ID, b.ID) })
	for _, op := range operations {
		if op.Kind == List {
			addAbsences(lifetimes, op)
		} else if l := byID[op.ID]; l != nil {
			if err := l.addRequestByID(op); err != nil {
				return nil, err
			}
		}
	}
	for _, l := range lifetimes {
		if err := l.boundRemoval(); err != nil {
			return nil, err
		}
	}
	return lifetimes, nil
}

// listFoundVersions returns the versions with unique IDs that existed at some time during op.
func (op *Operation) listFoundVersions() (found []Version) {
	for _, entry := range op.Entries {
		found = append(found, entry.Version)
	}
	if op.Outcome == Succeeded && op.Kind != Remove && op.Kind != List {
		found = append(found, op.Version)
	}
	return slices.DeleteFunc(found, func(v Version) bool { return !v.hasUniqueID() })
}

// checkEntries requires a listing to begin with the current version, and to have each version once, newest first.
func checkEntries(op *Operation) error {
	previousID, hasNull := "", false
	for index, entry := range op.Entries {
		switch {
		case index == 0 && !entry.IsLatest:
			return fmt.Errorf("the first entry is not the latest in %v", op)
		case entry.ID == NullID && !hasNull:
			hasNull = true
		case !entry.hasUniqueID() || previousID != "" && entry.ID >= previousID:
			return fmt.Errorf("id=%q is repeated or follows the older id=%q in %v", entry.ID, previousID, op)
		default:
			previousID = entry.ID
		}
	}
	return nil
}

func (l *lifetime) addPresence(op *Operation, found Version) error {
	if found != l.Version {
		return fmt.Errorf("id=%q has etag=%q in %v, but etag=%q in %v", l.ID, found.ETag, op, l.ETag, l.firstPresence)
	}
	if op.Call > l.lastPresence.Call {
		l.lastPresence = op
	}
	if op.Kind != Write {
		return nil
	}
	if l.write != nil {
		return fmt.Errorf("two writes have one ID: %v and %v", l.write, op)
	}
	l.write, l.creation.start = op, op.Call
	return nil
}

func addAbsences(lifetimes []*lifetime, listing *Operation) {
	listed := listing.listFoundVersions()
	for _, l := range slices.Backward(lifetimes) {
		if len(listed) > 0 && listed[0].ID == l.ID {
			listed = listed[1:]
		} else {
			l.addAbsence(listing)
		}
	}
}

// addAbsence takes an operation during which the version did not exist yet, or no longer.
func (l *lifetime) addAbsence(op *Operation) {
	switch {
	case op.Call > l.creation.end:
		l.firstAbsence = cmp.Or(l.firstAbsence, op)
	case !slices.ContainsFunc(l.removals, func(removal *Operation) bool { return removal.Call <= op.Return }):
		l.creation.start = max(l.creation.start, op.Call)
	}
}

func (l *lifetime) addRequestByID(op *Operation) error {
	switch {
	case op.Kind == Remove && op.Outcome == Succeeded, op.Outcome == NotFound && (op.Kind == ReadVersion || op.Kind == SetTag || op.changesProtection()):
		l.addAbsence(op)
	case op.HasTag:
		// A copy begins with the tag of its source.
		tag := op.Tag
		if !slices.ContainsFunc(l.tags, func(a Assignment[string]) bool { return a.Value == tag }) {
			tag = ""
		}
		if possible := listPossibleValues("", l.tags, op.Call, op.Return); !slices.Contains(possible, tag) {
			return fmt.Errorf("an outdated tag in %v, expected one of %q", op, possible)
		}
	}
	return nil
}

// boundRemoval merges all requests that may have removed the version.
func (l *lifetime) boundRemoval() error {
	if l.firstAbsence == nil {
		return nil
	}
	l.removal = interval{start: Never}
	for _, op := range l.removals {
		l.removal = interval{min(l.removal.start, op.Call), max(l.removal.end, op.getLatestEffect())}
	}
	if l.removal.start > l.firstAbsence.Return {
		return fmt.Errorf("id=%q is lost: it exists in %v, but not in %v", l.ID, l.firstPresence, l.firstAbsence)
	}
	if l.lastPresence.Call > l.firstAbsence.Return {
		return fmt.Errorf("id=%q has returned: it is deleted in %v, but exists in %v", l.ID, l.firstAbsence, l.lastPresence)
	}
	l.removal = interval{max(l.removal.start, l.lastPresence.Call), min(l.removal.end, l.firstAbsence.Return)}
	if l.removal.start > l.removal.end {
		return fmt.Errorf("id=%q exists in %v after the outcome of its removal was final, but not in %v", l.ID, l.lastPresence, l.firstAbsence)
	}
	return nil
}
