package record

import (
	"iter"
	"slices"
	"strconv"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// The record of a versioned key is its head: the current version, and an entry for each recent change of another.
// All other versions are rows. docs/protocol.md has the rules.

// VersionID is the first Stamp of a version, so IDs order the versions of a key. In a request, zero selects the current version.
type VersionID = revisioned.Revision

// NullVersionID selects whichever version is the null version. No stamp has this value.
var NullVersionID = VersionID{Sequence: 1}

// NullVersionText is the ID by which clients know the null version.
const NullVersionText = "null"

// ParseVersionID parses the result of Version.FormatID or recordname.FormatVersionID.
func ParseVersionID(text string) (id VersionID, isValid bool) {
	const fieldLength = 16
	switch {
	case text == "":
		return VersionID{}, true
	case text == NullVersionText:
		return NullVersionID, true
	case len(text) != 2*fieldLength:
		return VersionID{}, false
	}
	id.Token, _ = strconv.ParseUint(text[:fieldLength], 16, 64)
	id.Sequence, _ = strconv.ParseUint(text[fieldLength:], 16, 64)
	return id, id.Token != 0 && recordname.FormatVersionID(id) == text
}

// Version identifies one state of one version. It is zero for an unversioned record, whose value counts as the null version.
type Version struct {
	ID VersionID
	// Stamp is the token of the lock and a count under it, from the version's latest change. It is the revision of the
	// version's rows: a row that is sent twice has the same bytes, so a commit that fails cannot damage an earlier copy.
	Stamp                  revisioned.Revision
	IsNull, IsDeleteMarker bool
	// DataIDs concatenates the data IDs of the version's extents. It is empty for a null version, which the head names.
	DataIDs    string
	Protection protocol.Protection
}

// FormatID returns the ID that clients see, or "" for an unversioned record.
func (v Version) FormatID() string {
	switch {
	case v.IsNull:
		return NullVersionText
	case v.ID.IsZero():
		return ""
	}
	return recordname.FormatVersionID(v.ID)
}

// VersionRef names a version in one state.
type VersionRef struct {
	ID    VersionID
	Stamp revisioned.Revision
}

// SplitDataIDs iterates over the elements of a Version.DataIDs.
func SplitDataIDs(dataIDs string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := dataIDs; len(rest) >= recordname.DataIDSize && yield(rest[:recordname.DataIDSize]); {
			rest = rest[recordname.DataIDSize:]
		}
	}
}

// ContainsDataID reports whether dataID is an element of dataIDs.
func ContainsDataID(dataIDs, dataID string) bool {
	return slices.Contains(slices.Collect(SplitDataIDs(dataIDs)), dataID)
}

// Removal removes one version for good.
type Removal struct {
	ID VersionID // may be NullVersionID
	// IfStamp, unless it is zero, leaves the version alone if it has changed.
	IfStamp revisioned.Revision
	// KeepsCurrent leaves the version alone if it is the current one.
	KeepsCurrent bool
	// IsNull says that clients know ID as the null version. Only the gateway uses it, for the version's event.
	IsNull bool
}

// MaxRemovalCount bounds Write.Removals, so that their entries fit in a head.
const MaxRemovalCount = 1000

// RemovalOutcome is the effect of one Removal.
type RemovalOutcome byte

// The effects of a Removal.
const (
	NotRemoved RemovalOutcome = iota
	RemovedObject
	RemovedDeleteMarker
	// RemovalUnreported means that the write has applied, but its reply was lost. The version is gone if it met the conditions.
	RemovalUnreported
	// RemovalRefused means that object lock protects the version.
	RemovalRefused
)

// Result is what a write has done to the versions of its key.
type Result struct {
	// Version has the ID, IsNull, IsDeleteMarker and Protection of the version that was added or changed.
	Version Version
	// Outcomes is parallel to Write.Removals.
	Outcomes []RemovalOutcome
}

// RequestResult lets the gateway of an unanswered write learn its Result. A recovery renumbers revisions, so that cannot be derived.
type RequestResult struct {
	protocol.RequestID
	Result
}

// Entry is a change of a version that may not be in the rows yet. It overrides them.
type Entry struct {
	// Value has only the ID, the Stamp and the ModTime of a removal.
	Value
	IsRemoval bool
	// FormerDataIDs have data references that the version no longer needs.
	FormerDataIDs string
}

// Head is what the record of a versioned key has besides its current version. It is immutable once shared.
type Head struct {
	// NullID is zero if the key has no null version.
	NullID VersionID
	// LastStamp is the stamp of the newest change that the head includes.
	LastStamp revisioned.Revision
	// BaseRevision is zero, or the committed head from which this revision's commit carries rows.
	BaseRevision revisioned.Revision
	// MayHaveOlderVersions is false only if the key has no version but the current one.
	MayHaveOlderVersions bool
	// IsCurrentInRow means that the current version has a row too, which counts towards the usage.
	IsCurrentInRow bool
	Entries        []Entry
	Results        []RequestResult
}

// FindEntry returns the entry of id, or nil. It accepts a nil receiver.
func (h *Head) FindEntry(id VersionID) *Entry {
	for index := range h.GetEntries() {
		if h.Entries[index].Version.ID == id {
			return &h.Entries[index]
		}
	}
	return nil
}

// GetEntries accepts a nil receiver.
func (h *Head) GetEntries() []Entry {
	if h == nil {
		return nil
	}
	return h.Entries
}

// FindResult returns the stored result of a request in the head's request list. It accepts a nil receiver.
func (h *Head) FindResult(id protocol.RequestID) Result {
	if h != nil {
		if index := slices.IndexFunc(h.Results, func(stored RequestResult) bool { return stored.RequestID == id }); index >= 0 {
			return h.Results[index].Result
		}
	}
	return Result{}
}

func (v *Value) isVersioned() bool { return v.Head != nil || !v.Version.ID.IsZero() }

// HasVersions reports whether the versioned record of v is live: it has a version, or has yet to remove the row of one.
func (v *Value) HasVersions() bool { return !v.Version.ID.IsZero() || len(v.Head.GetEntries()) > 0 }

// VersionLocation says where a head has a version.
type VersionLocation int

// The results of LocateVersion.
const (
	VersionIsAbsent VersionLocation = iota
	VersionIsInHead
	// VersionMayBeInRow means that the row decides, if it is read after the head.
	VersionMayBeInRow
)

// LocateVersion looks id up in s, the record of an object. With VersionMayBeInRow, only the value's Version.ID is set.
func (s *State) LocateVersion(id VersionID) (Value, VersionLocation) {
	if s.Head == nil {
		if s.Exists && id == NullVersionID {
			return s.Value, VersionIsInHead
		}
		return Value{}, VersionIsAbsent
	}
	if id == NullVersionID {
		id = s.Head.NullID
	}
	entry := s.Head.FindEntry(id)
	switch order := id.Compare(s.Version.ID); {
	case id.IsZero():
		return Value{}, VersionIsAbsent
	case order == 0:
		return s.Value, VersionIsInHead
	case entry != nil && !entry.IsRemoval:
		return entry.Value, VersionIsInHead
	case entry != nil, order > 0, !s.Head.MayHaveOlderVersions:
		return Value{}, VersionIsAbsent
	}
	return Value{Version: Version{ID: id}}, VersionMayBeInRow
}

// ListVersions returns the current version of v, if any, and those of its entries.
func (v *Value) ListVersions() (versions []Value) {
	if v.Head == nil || !v.Version.ID.IsZero() {
		versions = append(versions, *v)
	}
	for _, entry := range v.Head.GetEntries() {
		if !entry.IsRemoval && entry.Version.ID != v.Version.ID {
			versions = append(versions, entry.Value)
		}
	}
	return versions
}
