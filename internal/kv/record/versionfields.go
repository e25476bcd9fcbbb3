package record

import (
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

// These flags precede an encoded version.
const (
	nullFlag = 1 << iota
	deleteMarkerFlag
	extentsFlag
	removalFlag
	headFlag
	protectionFlag
)

// These flags precede an encoded head.
const (
	olderVersionsFlag = 1 << iota
	currentInRowFlag
)

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func (s *State) computeVersionedFlags() revisioned.Flags {
	flags := revisioned.Versioned
	switch {
	case !s.HasVersions():
		flags |= revisioned.Tombstone
	case !s.Exists:
		flags |= revisioned.DeleteMarker
	}
	if s.HasExtents || slices.ContainsFunc(s.Head.GetEntries(), func(entry Entry) bool { return entry.HasExtents }) {
		flags |= revisioned.HasExtents
	}
	return flags
}

// appendStamp takes two bytes for most stamps, because their token is that of reference.
func appendStamp(b []byte, stamp, reference revisioned.Revision) []byte {
	b = wire.AppendUvarint(b, stamp.Sequence)
	if stamp.Sequence == 0 && stamp.Token == 0 {
		return append(b, 0)
	}
	return wire.AppendUvarint(b, reference.Token-stamp.Token+1)
}

func readStamp(d *wire.Decoder, reference revisioned.Revision) revisioned.Revision {
	stamp := revisioned.Revision{Sequence: d.Uvarint()}
	if distance := d.Uvarint(); distance != 0 || stamp.Sequence != 0 {
		stamp.Token = reference.Token - distance + 1
	}
	return stamp
}

func appendVersion(b []byte, v Version, flags byte, reference revisioned.Revision) []byte {
	hasProtection := v.Protection != protocol.Protection{}
	b = append(b, flags|selectFlag(v.IsNull, nullFlag)|selectFlag(v.IsDeleteMarker, deleteMarkerFlag)|selectFlag(hasProtection, protectionFlag))
	if hasProtection {
		b = v.Protection.Append(b)
	}
	return wire.AppendString(appendStamp(appendStamp(b, v.Stamp, reference), v.ID, reference), v.DataIDs)
}

func readVersion(d *wire.Decoder, reference revisioned.Revision) (v Version, flags byte) {
	flags = d.Byte()
	v = Version{IsNull: flags&nullFlag != 0, IsDeleteMarker: flags&deleteMarkerFlag != 0}
	if flags&protectionFlag != 0 {
		v.Protection = protocol.ReadProtection(d)
	}
	v.Stamp, v.ID, v.DataIDs = readStamp(d, reference), readStamp(d, reference), d.Text()
	return v, flags
}

// AppendVersionFields appends the Version of value and head, which may be nil. The encoding depends on value.Revision.
func AppendVersionFields(b []byte, value *Value, head *Head) []byte {
	revision := value.Revision
	b = appendVersion(b, value.Version, selectFlag(value.HasExtents, extentsFlag)|selectFlag(head != nil, headFlag), revision)
	if head == nil {
		return b
	}
	b = append(b, selectFlag(head.MayHaveOlderVersions, olderVersionsFlag)|selectFlag(head.IsCurrentInRow, currentInRowFlag))
	for _, stamp := range [...]revisioned.Revision{head.NullID, head.LastStamp, head.BaseRevision} {
		b = appendStamp(b, stamp, revision)
	}
	b = wire.AppendInt(b, len(head.Entries))
	for index := range head.Entries {
		b = appendEntry(b, &head.Entries[index], revision)
	}
	b = wire.AppendInt(b, len(head.Results))
	for _, stored := range head.Results {
		b = stored.Append(AppendRequestID(b, stored.RequestID), revision)
	}
	return b
}

// ReadVersionFields sets the fields that AppendVersionFields has written. They alias the input of d.
func ReadVersionFields(d *wire.Decoder, value *Value) {
	revision := value.Revision
	var flags byte
	value.Version, flags = readVersion(d, revision)
	value.HasExtents = flags&extentsFlag != 0
	if flags&headFlag == 0 {
		return
	}
	flags = d.Byte()
	head := &Head{MayHaveOlderVersions: flags&olderVersionsFlag != 0, IsCurrentInRow: flags&currentInRowFlag != 0}
	head.NullID, head.LastStamp, head.BaseRevision = readStamp(d, revision), readStamp(d, revision), readStamp(d, revision)
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		head.Entries = append(head.Entries, readEntry(d, revision))
	}
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		head.Results = append(head.Results, RequestResult{RequestID: ReadRequestID(d), Result: ReadResult(d, revision)})
	}
	value.Head = head
}

func appendEntry(b []byte, e *Entry, reference revisioned.Revision) []byte {
	b = appendVersion(b, e.Version, selectFlag(e.HasExtents, extentsFlag)|selectFlag(e.IsRemoval, removalFlag), reference)
	b = wire.AppendString(wire.AppendUvarint(b, uint64(max(e.ModTime.UnixMilli(), 0))), e.FormerDataIDs)
	if e.IsRemoval {
		return b
	}
	return wire.AppendBytes(wire.AppendString(wire.AppendInt(b, e.DataSize), e.ETag), e.Meta)
}

func readEntry(d *wire.Decoder, reference revisioned.Revision) (e Entry) {
	var flags byte
	e.Version, flags = readVersion(d, reference)
	e.Revision, e.HasExtents, e.IsRemoval = e.Version.Stamp, flags&extentsFlag != 0, flags&removalFlag != 0
	e.ModTime, e.FormerDataIDs = time.UnixMilli(int64(d.Uvarint())), d.Text()
	if !e.IsRemoval {
		e.DataSize, e.ETag, e.Meta = d.Int(MaxDataSize), d.Text(), d.Bytes()
	}
	return e
}

// Append appends the encoding of r, which is shortest if its version has the token of reference.
func (r Result) Append(b []byte, reference revisioned.Revision) []byte {
	b = wire.AppendInt(appendVersion(b, r.Version, 0, reference), len(r.Outcomes))
	for _, outcome := range r.Outcomes {
		b = append(b, byte(outcome))
	}
	return b
}

// ReadResult decodes a value written by Result.Append.
func ReadResult(d *wire.Decoder, reference revisioned.Revision) (r Result) {
	r.Version, _ = readVersion(d, reference)
	for _, outcome := range d.Bytes() {
		r.Outcomes = append(r.Outcomes, RemovalOutcome(outcome))
	}
	return r
}
