package quorum

import (
	"errors"
	"fmt"
)

// ErrNoQuorum reports that too few disks accepted a request.
var ErrNoQuorum = errors.New("no quorum")

// Refusal is the reason that a disk gives for not executing a request.
type Refusal uint8

// Refusals are part of the wire format. Value 0 means that the request was accepted.
const (
	ErrNotVoting Refusal = iota + 1
	ErrFenced
	ErrPurged
	ErrNewerVersion
	ErrScopeClosed
	ErrDiskFull
	ErrDiskBusy
	ErrDiskFailed
	ErrCanceled
	ErrBadRequest
)

func (r Refusal) Error() string {
	descriptions := [...]string{
		ErrNotVoting:    "disk is offline or catching up",
		ErrFenced:       "token is fenced",
		ErrPurged:       "request precedes a completed purge",
		ErrNewerVersion: "disk holds a newer version",
		ErrScopeClosed:  "scope is closed",
		ErrDiskFull:     "disk is full",
		ErrDiskBusy:     "disk queue is full",
		ErrDiskFailed:   "disk operation failed",
		ErrCanceled:     "lock request was canceled",
		ErrBadRequest:   "request is malformed",
	}
	if int(r) >= len(descriptions) {
		return fmt.Sprintf("unknown refusal=%d", uint8(r))
	}
	return descriptions[r]
}

type diskError struct {
	position int
	cause    error
}

func (e diskError) Error() string { return fmt.Sprintf("position=%d: %v", e.position, e.cause) }
func (e diskError) Unwrap() error { return e.cause }

// quorumError matches ErrNoQuorum and the error of each disk.
type quorumError struct {
	setIndex, acceptedCount int
	causes                  []error // diskError values
}

func newQuorumError(set *Set, accepted Mask, causes []error) error {
	return &quorumError{set.Index, accepted.Count(), causes}
}

func (e *quorumError) Error() string {
	return fmt.Sprintf("%v: set=%d acceptedCount=%d causes=%q", ErrNoQuorum, e.setIndex, e.acceptedCount, e.causes)
}
func (e *quorumError) Is(target error) bool { return target == ErrNoQuorum }
func (e *quorumError) Unwrap() []error      { return e.causes }

// FindCause returns the reason that a failed Round or Gather did not count the disk at position.
func FindCause(err error, position int) error {
	if failure, isQuorumError := errors.AsType[*quorumError](err); isQuorumError {
		for _, cause := range failure.causes {
			if disk, _ := errors.AsType[diskError](cause); disk.position == position {
				return disk.cause
			}
		}
	}
	return errors.New("no current reply")
}
