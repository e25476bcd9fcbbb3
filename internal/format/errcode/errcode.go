// Package errcode is the one encoding of errors in peer replies.
//
// A Code is an error, so a package declares a sentinel as a Code, wraps it freely, and tests for
// it with errors.Is on either side of a connection.
package errcode

import (
	"errors"
	"fmt"

	"skerry/internal/base/wire"
)

// Code is one byte on the wire. A receiver treats a Code that it does not know as a failure
// whose effect is unknown, so a new Code needs no new protocol version.
type Code uint8

// The values are part of the wire format and are never reused.
const (
	// OK is the absence of an error. Code.Err maps it to nil.
	OK            Code = 0
	Malformed     Code = 1
	Unclassified  Code = 2
	UnknownMethod Code = 3

	// Results of a disk operation.
	DiskFailed    Code = 10
	DiskOffline   Code = 11
	DiskFull      Code = 12
	DiskBusy      Code = 13
	ShardNotFound Code = 14
	ShardCorrupt  Code = 15
	// IndexNotCached refuses a lookup that must not seek.
	IndexNotCached Code = 19

	// Refusals by a disk as a member of its set.
	NotVoting      Code = 40
	Fenced         Code = 41
	Purged         Code = 42
	NewerRevision  Code = 43
	ScopeClosed    Code = 44
	LockCanceled   Code = 45
	SlotMoved      Code = 46
	LayoutOutdated Code = 47
	DropPending    Code = 48
	// VersioningOutdated refuses a write that was made for an earlier versioning state of its bucket.
	VersioningOutdated Code = 49

	// Answers of a key's lock holder.
	RecordNotFound      Code = 70
	PreconditionFailed  Code = 71
	Overloaded          Code = 72
	SetFull             Code = 73
	SetUnavailable      Code = 74
	HolderDeclined      Code = 75
	TicketExpired       Code = 76
	PredecessorReplaced Code = 77
	// RevisionOverwritten replaces PreconditionFailed for record.ErrOverwritten.
	RevisionOverwritten Code = 78
	VersionProtected    Code = 79
)

var descriptions = map[Code]string{
	OK:                  "no error",
	Malformed:           "request is malformed",
	Unclassified:        "request failed",
	UnknownMethod:       "no handler for method",
	DiskFailed:          "disk operation failed",
	DiskOffline:         "disk is offline",
	DiskFull:            "disk is full",
	DiskBusy:            "disk queue is full",
	ShardNotFound:       "shard not found",
	ShardCorrupt:        "shard is corrupt",
	IndexNotCached:      "row of the index is not in memory",
	NotVoting:           "disk is offline or catching up",
	Fenced:              "token is fenced",
	Purged:              "request precedes a completed purge",
	NewerRevision:       "disk holds a newer revision",
	ScopeClosed:         "scope is closed",
	LockCanceled:        "lock request was canceled",
	SlotMoved:           "set does not serve the key's slot",
	LayoutOutdated:      "server has not received the newest layout",
	DropPending:         "disk has not yet dropped the slots that left its set",
	VersioningOutdated:  "versioning state of the bucket has changed",
	RecordNotFound:      "record not found",
	PreconditionFailed:  "precondition failed",
	Overloaded:          "too many requests are queued",
	SetFull:             "too many disks of the set are full",
	SetUnavailable:      "set is unavailable",
	HolderDeclined:      "holder is draining or reaches too few disks",
	TicketExpired:       "write was not applied because its ticket is no longer valid",
	PredecessorReplaced: "write was not applied because its key was written since",
	RevisionOverwritten: "write was not applied because its revision was overwritten",
	VersionProtected:    "version is protected by object lock",
}

func (c Code) Error() string {
	if description, isKnown := descriptions[c]; isKnown {
		return description
	}
	return fmt.Sprintf("unknown error code=%d", uint8(c))
}

// Err returns nil for OK, and otherwise c.
func (c Code) Err() error {
	if c == OK {
		return nil
	}
	return c
}

// Classify returns the outermost Code that err wraps, OK for nil, or else fallback.
func Classify(err error, fallback Code) Code {
	if err == nil {
		return OK
	}
	if code, found := errors.AsType[Code](err); found {
		return code
	}
	if errors.Is(err, wire.ErrMalformed) {
		return Malformed
	}
	return fallback
}
