// Package record defines the keys, values and writes of package kv, and their stored form.
package record

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// Errors of package kv. Its Write says which of them leave the outcome unknown.
var (
	ErrNotFound           error = errcode.RecordNotFound
	ErrPreconditionFailed error = errcode.PreconditionFailed
	ErrScopeClosed        error = errcode.ScopeClosed
	ErrOverloaded         error = errcode.Overloaded
	ErrFull               error = errcode.SetFull
	ErrUnavailable        error = errcode.SetUnavailable
	ErrVersioningOutdated error = errcode.VersioningOutdated
	ErrProtected          error = errcode.VersionProtected

	// ErrTooLate reports a write that was not applied, because its client may have given up and written newer data.
	ErrTooLate = fmt.Errorf("%w: the request was delayed, and its key may have been written since", ErrUnavailable)
)

// ReorderingLimit is the documented bound: a write never replaces one that began
// more than this long after its own last byte was sent.
const ReorderingLimit = 5 * time.Second

// Size limits of a Write, in bytes.
const (
	MaxMetaSize = 32 << 10
	MaxDataSize = 2 << 20
)

// Key identifies a record. If Name has a slot, a gateway replaces Set once that slot has moved.
type Key struct {
	Set  int
	Name string
}

// Scope returns the scope of k, or "" if it has none.
func (k Key) Scope() string { return recordname.FindScope(k.Name) }

// Value is one revision of a record. Its slices are shared and must not be modified.
type Value struct {
	Revision   revisioned.Revision
	ModTime    time.Time // by the time of the set; orders only late writes
	StartTime  time.Time // see GetStartTime
	ETag       string
	Meta       []byte // replicated on every disk
	Data       []byte // erasure-coded; nil unless requested
	DataSize   int
	HasExtents bool
	Version    Version
	// Head is nil for a row and for an unversioned record. Of a gateway's reads, only GetHead, Rewrite and scans set it.
	Head *Head
}

// GetStartTime returns a time after which no client's write began that v contains or has replaced.
// A value from before format.Version4 omits the writes with KeepModTime.
func (v *Value) GetStartTime() time.Time { return cmp.Or(v.StartTime, v.ModTime) }

// Condition guards a Write. An empty field is not checked, and "*" matches any ETag.
type Condition struct {
	IfMatch, IfNoneMatch string
	// IfRevision can fail without an intervening write, because recovery renumbers a revision.
	IfRevision revisioned.Revision
	// IfVersion requires that this version exists with this Stamp. A write with KeepModTime then changes it instead of the current one.
	IfVersion VersionRef
}

// Check returns ErrNotFound or ErrPreconditionFailed unless current meets c, apart from IfVersion.
func (c Condition) Check(current *State) error {
	matches := func(pattern string) bool { return current.Exists && (pattern == "*" || pattern == current.ETag) }
	namesDeleteMarker := current.Version.IsDeleteMarker && c.IfRevision == current.Revision
	requiresExistence := c.IfMatch != "" || !c.IfRevision.IsZero() && !namesDeleteMarker
	switch {
	case requiresExistence && !current.Exists:
		return ErrNotFound
	case c.IfMatch != "" && !matches(c.IfMatch),
		c.IfNoneMatch != "" && matches(c.IfNoneMatch),
		!c.IfRevision.IsZero() && c.IfRevision != current.Revision:
		return ErrPreconditionFailed
	}
	return nil
}

// Write replaces or deletes a record.
type Write struct {
	Delete      bool
	ETag        string
	Meta, Data  []byte
	HasExtents  bool
	KeepModTime bool
	// SkipsAbsentKey fails the write with ErrNotFound if the key is known to be absent.
	// Unlike a Condition, it lets the write replace a revision that cannot be decoded.
	SkipsAbsentKey bool
	// ResetsScope states, in a write of a scope record, that no key of the scope has a committed
	// live revision. No earlier write of such a key can then become visible.
	ResetsScope bool
	Condition   Condition
	// Versioning is the state of the key's scope that the gateway knows. It matters only if DependsOnVersioning.
	Versioning protocol.Versioning
	// DataIDs is the Version.DataIDs of the new value.
	DataIDs string
	// Removals, unless it is empty, is all that the write does.
	Removals []Removal
	// Protection is that of the new version, or the argument of ProtectionChange. Other writes with KeepModTime keep a version's protection.
	Protection protocol.Protection
	// ProtectionChange, if set, is all that the write does. It needs KeepModTime.
	ProtectionChange *ProtectionChange
	// BypassesGovernance lets Removals and ProtectionChange ignore a retention of that mode.
	BypassesGovernance bool
	// Result, if set, receives what a successful write did to the key's versions.
	Result *Result
	// Confirm, if set, runs after the key's token is taken, and again whenever the
	// token changes. The write is authorized under that token alone.
	Confirm func(context.Context) error
	// ConfirmedToken is 0, or a token under which the condition of Confirm is already established.
	ConfirmedToken uint64
	// OpenScope, if set, runs when a closed scope prevents resolving an unanswered
	// write. Resolving is repeated until it returns an error.
	OpenScope func(context.Context) error
}

// IsPlainOverwrite reports whether w depends on no earlier revision or token, and has no effect but to store its value.
func (w *Write) IsPlainOverwrite() bool {
	dependsOnRevision := w.Condition != Condition{} || w.KeepModTime || w.SkipsAbsentKey
	dependsOnToken := w.Confirm != nil || w.HasExtents
	return !dependsOnRevision && !dependsOnToken && !w.MayDeleteRecord() && !w.ResetsScope && !w.Versioning.KeepsVersions()
}

// DependsOnVersioning reports whether w replaces the current version, which its Versioning decides to keep
// or not, or protects a version, which may give its key the first versioned head.
func (w *Write) DependsOnVersioning() bool {
	return !w.KeepModTime && len(w.Removals) == 0 || w.ProtectionChange != nil
}

// MayDeleteRecord reports whether the result of w can be a tombstone.
func (w *Write) MayDeleteRecord() bool {
	return len(w.Removals) > 0 || w.Delete && !w.Versioning.KeepsVersions()
}

// ScanRequest selects live records by name.
type ScanRequest struct {
	Sets []int // nil for all
	// IsSingleSlot replaces Sets by those that hold the slot of Prefix, which must include a whole object key.
	IsSingleSlot    bool
	Prefix, StartAt string
	// Names that contain Delimiter behind Prefix are rolled up into one entry per common prefix.
	Delimiter string
	Limit     int
	// Strict asks enough disks to find every write that a closed scope can still acknowledge.
	Strict bool
	// OmitsDeleteMarkers treats a record with revisioned.DeleteMarker as absent.
	OmitsDeleteMarkers bool
}

// ScanPage is the result of a ScanRequest.
type ScanPage struct {
	Entries     []ScanEntry
	IsTruncated bool
	// IsScopeOpen is set only if the scope of Prefix was open in some set during the scan.
	IsScopeOpen bool
}

// ScanEntry is a record without its Data, or a common prefix.
type ScanEntry struct {
	Key      Key
	IsPrefix bool
	Value    Value
}

// KnownData is the Data of one revision of a key. The zero value denotes none.
type KnownData struct {
	Revision revisioned.Revision
	Data     []byte
}
