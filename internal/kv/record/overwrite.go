package record

import (
	"fmt"

	"skerry/internal/format/versioned"
)

// ErrOverwritten is the ErrPreconditionFailed of an IfVersion whose successor depends on nothing of that version
// but its ETag. A change that keeps the ETag may count as applied immediately before that successor, where no read observes it.
var ErrOverwritten = fmt.Errorf("%w: the version has been overwritten", ErrPreconditionFailed)

// OverwrittenVersions is a range of one token's versions, each of which was followed by
// an overwrite as in ErrOverwritten. The zero value is empty.
type OverwrittenVersions struct{ first, last versioned.Version }

// Extend returns the range after an overwrite of previous, which is zero unless it is a version of its own.
// The caller must reset the range at any other write.
func (o OverwrittenVersions) Extend(previous versioned.Version) OverwrittenVersions {
	switch {
	case previous.IsZero():
	case o.first.IsZero() || o.first.Token != previous.Token:
		o.first, o.last = previous, previous
	default:
		o.last = previous
	}
	return o
}

// Contains reports whether version is in the range.
func (o OverwrittenVersions) Contains(version versioned.Version) bool {
	return !version.IsZero() && version.Token == o.first.Token && o.first.Sequence <= version.Sequence && version.Sequence <= o.last.Sequence
}
