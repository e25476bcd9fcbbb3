package record

import (
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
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
	// Clock is read only for a retention.
	Clock SetClock
	// ScopeMinToken is a new token if the write ResetsScope.
	ScopeMinToken uint64
	// DrawStamp returns a Version.Stamp above all that the key has had.
	DrawStamp func() revisioned.Revision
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
	// Base is nil, or the committed head whose entries the state may lack. Rows has all other versions.
	Base *State
	Rows RowReader
}

// Apply returns the state of a key after change, or the error of a condition that previous does not meet. It modifies no argument
// and reads no clock but that of change. The result has neither a revision nor a request list, which belong to the commit.
//
// If some removals are refused, none applies: the error is ErrProtected, and the Result says which they are.
func Apply(previous *State, history History, change Change) (State, Result, error) {
	if err := change.CheckObjectLock(); err != nil {
		return State{}, Result{}, err
	}
	if change.isVersioned(previous, history) {
		return applyToVersions(previous, history, change)
	}
	if err := change.checkConditions(previous, history); err != nil {
		return State{}, Result{}, err
	}
	result, err := change.checkUnversionedTarget(previous)
	if err != nil {
		return State{}, Result{}, err
	}
	next := State{Value: change.newValue(previous), Exists: !change.MayDeleteRecord(), ScopeMinToken: previous.ScopeMinToken}
	next.StartTime = change.chooseStartTime(previous, history)
	if change.isOverwrite() {
		next.Overwritten = previous.Overwritten.Extend(previous.Revision)
	}
	if change.ResetsScope {
		next.ScopeMinToken = change.ScopeMinToken
	}
	return next, result, nil
}

// newValue returns what c stores in place of previous.
func (c *Change) newValue(previous *State) (value Value) {
	if !c.Delete {
		value = Value{ETag: c.ETag, Meta: c.Meta, HasExtents: c.HasExtents, Data: c.Data, DataSize: len(c.Data)}
	}
	value.ModTime = previous.ModTime
	if !c.KeepModTime || !previous.Exists {
		value.ModTime = ChooseModTime(previous.ModTime, c.Now)
	}
	return value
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
	return c.Condition.IfRevision.IsZero() && c.Predecessor == nil && !c.KeepModTime && len(c.Removals) == 0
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
