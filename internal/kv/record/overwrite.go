package record

import (
	"fmt"

	"skerry/internal/format/revisioned"
)

// ErrOverwritten is the ErrPreconditionFailed of an IfRevision whose successor depends on nothing of that revision
// but its ETag. A change that keeps the ETag may count as applied immediately before that successor, where no read observes it.
var ErrOverwritten = fmt.Errorf("%w: the revision has been overwritten", ErrPreconditionFailed)

// OverwrittenRevisions is a range of one token's revisions, each of which was followed by
// an overwrite as in ErrOverwritten. The zero value is empty.
type OverwrittenRevisions struct{ first, last revisioned.Revision }

// Extend returns the range after an overwrite of previous, which is zero unless it is a revision of its own.
// The caller must reset the range at any other write.
func (o OverwrittenRevisions) Extend(previous revisioned.Revision) OverwrittenRevisions {
	switch {
	case previous.IsZero():
	case o.first.IsZero() || o.first.Token != previous.Token:
		o.first, o.last = previous, previous
	default:
		o.last = previous
	}
	return o
}

// Contains reports whether revision is in the range.
func (o OverwrittenRevisions) Contains(revision revisioned.Revision) bool {
	return !revision.IsZero() && revision.Token == o.first.Token && o.first.Sequence <= revision.Sequence && revision.Sequence <= o.last.Sequence
}
