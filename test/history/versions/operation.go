// Package versions checks the history of one key in a bucket with versions. The simulation and the
// recorder of real processes share it. journal/checker-of-versions.md explains its method.
package versions

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// NullID names the version that a write without enabled versioning creates.
	NullID = "null"
	// Never is a time after all others.
	Never = time.Duration(math.MaxInt64)
)

// Version is an object, or a delete marker if it has no ETag. IDs other than NullID sort by age.
type Version struct{ ID, ETag string }

func (v Version) hasUniqueID() bool { return v.ID != "" && v.ID != NullID }

// Entry is a version in a listing.
type Entry struct {
	Version
	IsLatest bool
}

// Kind is the type of a request.
type Kind string

const (
	// Write stores ETag, or is a deletion without an ID if that is empty. The response sets ID, which stays empty while versioning is Off.
	Write Kind = "write"
	// Remove deletes the version with ID.
	Remove Kind = "remove"
	// SetTag gives the version with ID a Tag that no other request uses.
	SetTag Kind = "setTag"
	// SetRetention and SetLegalHold replace that part of the Protection of the version with ID.
	SetRetention Kind = "setRetention"
	SetLegalHold Kind = "setLegalHold"
	// ReadCurrent finds Version, or the zero value if the key has no version.
	ReadCurrent Kind = "readCurrent"
	// ReadETag finds the current ETag without its ID, as ListObjects does.
	ReadETag Kind = "readETag"
	// ReadVersion finds the version with ID, or has the outcome NotFound.
	ReadVersion Kind = "readVersion"
	// List finds all versions in Entries, in any number of pages. The deletion or the absence of the bucket is an empty listing.
	List Kind = "list"
)

// Outcome is what a client may conclude. A request that observed nothing and must have no effect is not part of a history.
type Outcome string

const (
	Succeeded          Outcome = "succeeded"
	NotFound           Outcome = "notFound"
	PreconditionFailed Outcome = "preconditionFailed"
	// Locked is a Remove or a SetRetention that the version's Protection has refused.
	Locked Outcome = "locked"
	// Unknown changes may take effect once, or never.
	Unknown Outcome = "unknown"
)

// Operation is a request for one key, and its result.
type Operation struct {
	Kind Kind
	Version
	Entries []Entry
	// Tag is valid for SetTag, and for ReadVersion if HasTag is set.
	Tag    string
	HasTag bool
	// Protection is what a change asks for, or what a read has found if HasProtection is set.
	Protection         Protection
	HasProtection      bool
	BypassesGovernance bool
	// IfMatch and IfAbsent are the conditions of a Write.
	IfMatch  string
	IfAbsent bool
	// KeepsCurrent restricts a Remove to a noncurrent version.
	KeepsCurrent bool
	// Upload identifies the attempts of a completion, which have one effect together.
	Upload       string
	Outcome      Outcome
	Call, Return time.Duration
	// Deadline is the latest Call of a change that this one may replace, or Never.
	Deadline time.Duration
	// Finality is when a change with the outcome Unknown has applied or never will, or Never.
	Finality time.Duration
}

func (op *Operation) isMetBy(etag string) bool {
	return (op.IfMatch == "" || op.IfMatch == etag) && (!op.IfAbsent || etag == "")
}

// getLatestEffect returns the time by which op has taken effect, if it does.
func (op *Operation) getLatestEffect() time.Duration {
	if op.Outcome == Unknown {
		return op.Finality
	}
	return op.Return
}

func (op *Operation) String() string {
	text := fmt.Sprintf("[%.6f, %.6f] %s id=%q etag=%.8q", op.Call.Seconds(), op.Return.Seconds(), op.Kind, op.ID, op.ETag)
	if op.IfMatch != "" || op.IfAbsent {
		text += fmt.Sprintf(" ifMatch=%.8q ifAbsent=%t", op.IfMatch, op.IfAbsent)
	}
	if op.Tag != "" {
		text += fmt.Sprintf(" tag=%q", op.Tag)
	}
	if op.Protection != (Protection{}) || op.BypassesGovernance {
		text += fmt.Sprintf(" protection=%+v bypass=%t", op.Protection, op.BypassesGovernance)
	}
	if op.Kind == List {
		text += fmt.Sprintf(" entryCount=%d newest=%v", len(op.Entries), op.Entries[:min(3, len(op.Entries))])
	}
	return text + ": " + string(op.Outcome)
}

// Mode is the versioning state of a bucket.
type Mode string

const (
	Off       Mode = "off"
	Enabled   Mode = "enabled"
	Suspended Mode = "suspended"
)

// Assignment is a request that sets a value at some time from Call to Return. Unless it is acknowledged, it may also have no effect.
type Assignment[Value comparable] struct {
	Value          Value
	Call, Return   time.Duration
	IsAcknowledged bool
}

// ModeChange sets the versioning state. The deletion of a bucket sets it to Off.
type ModeChange = Assignment[Mode]

// listPossibleValues returns the values that are current at some time from start to end, in some order of assignments.
func listPossibleValues[Value comparable](initial Value, assignments []Assignment[Value], start, end time.Duration) (values []Value) {
	latestReplacement := time.Duration(-1)
	for _, a := range assignments {
		if a.IsAcknowledged && a.Return < start {
			latestReplacement = max(latestReplacement, a.Call)
		}
	}
	if latestReplacement < 0 {
		values = append(values, initial)
	}
	for _, a := range assignments {
		if a.Call <= end && a.Return >= latestReplacement && !slices.Contains(values, a.Value) {
			values = append(values, a.Value)
		}
	}
	return values
}

// ListPossibleModes returns the states that a request from call to end may use.
func ListPossibleModes(changes []ModeChange, call, end time.Duration) []Mode {
	return listPossibleValues(Off, changes, call, end)
}
