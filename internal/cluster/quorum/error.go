package quorum

import (
	"errors"
	"fmt"
	"strings"

	"skerry/internal/format/diskset"
)

// ErrNoQuorum reports that too few disks accepted a request.
var ErrNoQuorum = errors.New("no quorum")

var (
	errNoReply    = errors.New("no reply")
	errSuperseded = errors.New("reply precedes a restart of the disk or a purge")
)

// Error is the failure of a Round. It matches ErrNoQuorum, and deliberately not the error
// of any disk: one full disk does not make a set full. Use CountCauses to classify it.
type Error struct {
	SetIndex int
	Accepted diskset.Mask
	Causes   [diskset.MaxDiskCount]error // by position
}

func (e *Error) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v: set=%d acceptedCount=%d", ErrNoQuorum, e.SetIndex, e.Accepted.Count())
	for position, cause := range e.Causes {
		if cause != nil {
			fmt.Fprintf(&text, "; position=%d: %v", position, cause)
		}
	}
	return text.String()
}

// Is reports whether target is ErrNoQuorum.
func (e *Error) Is(target error) bool { return target == ErrNoQuorum }

// CountCauses returns the number of disks that made the Round with the error err fail with cause.
func CountCauses(err, cause error) int {
	failure, _ := errors.AsType[*Error](err)
	return failure.countCauses(cause)
}

// countCauses accepts a nil receiver.
func (e *Error) countCauses(cause error) (count int) {
	if e == nil {
		return 0
	}
	for _, actual := range e.Causes {
		if errors.Is(actual, cause) {
			count++
		}
	}
	return count
}

// FindCause returns the reason that the Round with the error err did not count the disk at position.
func FindCause(err error, position int) error {
	if failure, found := errors.AsType[*Error](err); found && failure.Causes[position] != nil {
		return failure.Causes[position]
	}
	return errNoReply
}
