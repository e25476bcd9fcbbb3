package record

import (
	"slices"

	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// Row is a committed fact about one version, which is stored as a marked record of its own.
type Row struct {
	Name  string
	State State
}

// listUnstoredEntries returns what the head base says about versions, is not known to be in the rows, and is not superseded in next.
func listUnstoredEntries(base, next *State) (entries []Entry) {
	if base == nil || base.Head == nil {
		return nil
	}
	entries = slices.Clone(base.Head.Entries)
	// The body of the current version is written once more only when it is displaced.
	staysInHeadOnly := next.Version.ID == base.Version.ID && (base.Head.IsCurrentInRow || !next.Head.IsCurrentInRow)
	own := base.Head.FindEntry(base.Version.ID)
	if !base.Version.ID.IsZero() && !staysInHeadOnly && (own == nil || own.Version.Stamp != base.Version.Stamp) {
		entries = append(entries, newEntry(base.Value))
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool {
		newer := next.Head.FindEntry(entry.Version.ID)
		return newer != nil && newer.Version.Stamp.Compare(entry.Version.Stamp) > 0
	})
}

func newEntry(value Value) Entry {
	return Entry{Value: Value{
		Revision: value.Version.Stamp, ModTime: value.ModTime, ETag: value.ETag, Meta: value.Meta,
		Data: value.Data, DataSize: value.DataSize, HasExtents: value.HasExtents, Version: value.Version,
	}}
}

// isIn reports whether the head base, which may be nil, includes the change e.
func (e *Entry) isIn(base *State) bool {
	return base != nil && base.Head != nil && e.Version.Stamp.Compare(base.Head.LastStamp) <= 0
}

// TakeRows prepares the commit of s, the state of the object record name, which must not be shared yet. It drops the entries
// that the committed head base includes, and returns the rows that the commit must store instead. base may be nil.
func (s *State) TakeRows(name string, base *State) (rows []Row) {
	if s.Head == nil {
		return nil
	}
	for _, entry := range listUnstoredEntries(base, s) {
		rows = entry.appendRows(rows, name)
	}
	head := *s.Head
	head.Entries = slices.DeleteFunc(slices.Clone(head.Entries), func(entry Entry) bool { return entry.isIn(base) })
	head.BaseRevision = revisioned.Revision{}
	if len(rows) > 0 {
		head.BaseRevision = base.Revision
	}
	listed := make(map[protocol.RequestID]bool, len(s.Requests.IDs))
	for _, id := range s.Requests.IDs {
		listed[id] = true
	}
	head.Results = slices.DeleteFunc(slices.Clone(head.Results), func(stored RequestResult) bool { return !listed[stored.RequestID] })
	s.Head = &head
	return rows
}

// RestoreEntries adds to s, which must not be shared yet, the entries that its commit has carried from base as rows.
func (s *State) RestoreEntries(base *State) {
	head := *s.Head
	head.Entries = slices.Clone(head.Entries)
	for _, entry := range listUnstoredEntries(base, s) {
		head.setEntry(entry)
	}
	s.Head = &head
}

func (e *Entry) appendRows(rows []Row, objectName string) []Row {
	id := e.Version.ID
	tombstone := State{Value: Value{Revision: e.Version.Stamp, ModTime: e.ModTime}}
	stored := tombstone
	if !e.IsRemoval {
		stored = State{Value: e.Value, Exists: !e.Version.IsDeleteMarker}
	}
	// A disk that stores the version has stored its references before.
	for dataID := range SplitDataIDs(e.Version.DataIDs) {
		rows = append(rows, Row{Name: recordname.FormatDataReference(objectName, dataID, id), State: State{Value: tombstone.Value, Exists: true}})
	}
	rows = append(rows, Row{Name: recordname.FormatVersion(objectName, id), State: stored})
	for dataID := range SplitDataIDs(e.FormerDataIDs) {
		rows = append(rows, Row{Name: recordname.FormatDataReference(objectName, dataID, id), State: tombstone})
	}
	return rows
}

// MeasureEntries returns about how many bytes of the header and of the data the entries of s take that are newer than base.
func (s *State) MeasureEntries(base *State) (headerBytes, dataBytes int) {
	const fixedEntryBytes, protectionBytes = 24, 10
	for index := range s.Head.GetEntries() {
		if entry := &s.Head.Entries[index]; !entry.isIn(base) {
			headerBytes += fixedEntryBytes + len(entry.ETag) + len(entry.Meta) + len(entry.Version.DataIDs) + len(entry.FormerDataIDs)
			if entry.Version.Protection != (protocol.Protection{}) {
				headerBytes += protectionBytes
			}
			dataBytes += entry.DataSize
		}
	}
	return headerBytes, dataBytes
}
