package record

import (
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/kv/protocol"
)

// maxClockSkew is the lead from which a stored time is attributed to a wrong clock.
const maxClockSkew = time.Minute

// Change is a Write with the limits that its gateway has set, and the values that its holder has drawn for it.
type Change struct {
	*Write
	// Predecessor, if set, is the only revision that the write may replace.
	Predecessor *protocol.Predecessor
	// MinAge, if set, is a lower bound of the time since the client began the write.
	MinAge *time.Duration
	// Now is the time of the key's set.
	Now time.Time
	// ScopeMinToken is a new token if the write ResetsScope.
	ScopeMinToken uint64
}

// History is what a key's lock has shown about the state to which a Change applies.
type History struct {
	// AbsenceToken is above every revision that an absent key has had.
	AbsenceToken uint64
	// ImportedAt is the end of the latest move into the key's set.
	ImportedAt time.Time
	// IsUndecided means that the state only stands for a revision that cannot be decoded.
	IsUndecided bool
	// HasAppliedWrite means that the state is a result of Apply, and has no revision yet.
	HasAppliedWrite bool
}

// Apply returns the state of a key after change, or the error of a condition that previous does not meet. It modifies no argument
// and reads no clock. The result has neither a revision nor a request list, which belong to the commit.
func Apply(previous *State, history History, change Change) (State, error) {
	if err := change.checkConditions(previous, history); err != nil {
		return State{}, err
	}
	next := State{Exists: !change.Delete, ScopeMinToken: previous.ScopeMinToken}
	if !change.Delete {
		next.Value = Value{ETag: change.ETag, Meta: change.Meta, HasExtents: change.HasExtents, Data: change.Data, DataSize: len(change.Data)}
	}
	next.ModTime = previous.ModTime
	if !change.KeepModTime || !previous.Exists {
		next.ModTime = ChooseModTime(previous.ModTime, change.Now)
	}
	next.StartTime = change.chooseStartTime(previous, history)
	if change.isOverwrite() {
		next.Overwritten = previous.Overwritten.Extend(previous.Revision)
	}
	if change.ResetsScope {
		next.ScopeMinToken = change.ScopeMinToken
	}
	return next, nil
}

func (c *Change) checkConditions(previous *State, history History) error {
	switch {
	case c.SkipsAbsentKey && !previous.Exists && !history.IsUndecided:
		return ErrNotFound
	case c.Predecessor != nil && (history.HasAppliedWrite || !protocol.MayReplace(*c.Predecessor, previous.Revision, history.AbsenceToken)):
		return errcode.PredecessorReplaced
	default:
		return c.Condition.Check(previous)
	}
}

// isOverwrite reports whether a change of the previous revision's metadata would affect neither the decision nor the result of c.
func (c *Change) isOverwrite() bool {
	return c.Condition.IfRevision.IsZero() && c.Predecessor == nil && !c.KeepModTime
}

// chooseStartTime returns the Value.StartTime after c has replaced previous.
func (c *Change) chooseStartTime(previous *State, history History) time.Time {
	if c.MinAge == nil || history.IsUndecided {
		if c.KeepModTime {
			return previous.StartTime
		}
		return time.Time{}
	}
	previousTime := previous.GetStartTime()
	if previousTime.IsZero() {
		// A move may have dropped a tombstone. A purged one is older than any MinAge.
		previousTime = history.ImportedAt
	}
	if startTime := c.Now.Add(-*c.MinAge); startTime.After(previousTime) || previousTime.Sub(c.Now) >= maxClockSkew {
		return startTime
	}
	return previousTime
}

// ChooseModTime keeps a key's times from going backwards when its holder changes, which would make
// If-Modified-Since hide a write.
func ChooseModTime(previous, now time.Time) time.Time {
	if previous.After(now) && previous.Sub(now) < maxClockSkew {
		return previous
	}
	return now
}
