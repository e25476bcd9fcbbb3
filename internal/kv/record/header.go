package record

import (
	"fmt"
	"strings"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

const (
	headerFormatVersion = 1
	// openScopeBit is set in the first header byte of an open scope's record.
	openScopeBit = 0x80
)

// State is a revision of a key, which may be a tombstone. It is immutable once shared.
type State struct {
	Value
	// Exists is false for a delete marker too.
	Exists   bool
	Requests protocol.RequestList
	// ScopeMinToken is the protocol.Scope.MinToken of a scope record.
	ScopeMinToken uint64
	// EncodedValue is the part of the stored header that gateways need.
	EncodedValue []byte
	// Overwritten is known only to the holder that wrote this revision.
	Overwritten OverwrittenRevisions
	// unknownTail holds the fields of a later release, so that a rewrite preserves them.
	unknownTail []byte
}

// NewAbsentState returns the state of a key without a record. Every revision that it had has a token below absenceToken.
func NewAbsentState(absenceToken uint64) *State {
	return &State{Requests: protocol.RequestList{FirstToken: absenceToken}}
}

// Encode returns the stored form of s, the state of the key name, and sets EncodedValue.
func (s *State) Encode(name string, dataShards int) revisioned.Record {
	header := make([]byte, 1, 64+len(s.ETag)+len(s.Meta))
	header[0] = headerFormatVersion
	isOpenScope := strings.HasPrefix(name, recordname.ScopeRecordPrefix) && len(s.Meta) > 0 && s.Meta[0]&ScopeOpen != 0
	if isOpenScope {
		header[0] |= openScopeBit
	}
	header = wire.AppendUvarint(header, uint64(max(s.ModTime.UnixMilli(), 0)))
	header = wire.AppendInt(header, s.DataSize)
	header = wire.AppendString(header, s.ETag)
	header = wire.AppendBytes(header, s.Meta)
	s.EncodedValue = header

	header = wire.AppendUvarint(header, s.Requests.FirstToken)
	header = wire.AppendInt(header, len(s.Requests.IDs))
	for _, id := range s.Requests.IDs {
		header = AppendRequestID(header, id)
	}
	// Every release ignores the bytes after the fields that it knows.
	hasStartTime := !s.StartTime.IsZero() || s.isVersioned() || len(s.unknownTail) > 0
	if s.ScopeMinToken != 0 || hasStartTime {
		header = wire.AppendUvarint(header, s.ScopeMinToken)
	}
	if hasStartTime {
		header = AppendStartTime(header, s.StartTime)
	}
	if s.isVersioned() {
		header = AppendVersionFields(header, &s.Value, s.Head)
	}
	header = append(header, s.unknownTail...)
	return revisioned.Record{Revision: s.Revision, Flags: s.Flags(), DataShards: uint8(dataShards), Header: header}
}

// Flags returns the flags of the stored form.
func (s *State) Flags() revisioned.Flags {
	switch {
	case s.isVersioned():
		return s.computeVersionedFlags()
	case !s.Exists:
		return revisioned.Tombstone
	case s.HasExtents:
		return revisioned.HasExtents
	}
	return 0
}

// DecodeState decodes a stored record, without its Data. The result aliases the record's Header.
func DecodeState(stored revisioned.Record) (*State, error) {
	d := wire.NewDecoder(stored.Header)
	s := &State{Value: ReadValue(d, stored.Revision, stored.Flags), Exists: stored.Flags&(revisioned.Tombstone|revisioned.DeleteMarker) == 0}
	s.EncodedValue = stored.Header[:len(stored.Header)-d.Len()]
	s.Requests.FirstToken = d.Uvarint()
	s.Requests.IDs = make([]protocol.RequestID, d.Count())
	for index := range s.Requests.IDs {
		s.Requests.IDs[index] = ReadRequestID(d)
	}
	if d.Len() > 0 {
		s.ScopeMinToken = d.Uvarint()
	}
	s.StartTime = ReadStartTime(d)
	if stored.Flags&revisioned.Versioned != 0 {
		ReadVersionFields(d, &s.Value)
	}
	if d.Len() > 0 {
		s.unknownTail = d.Rest()
	}
	if d.Err() != nil {
		return s, fmt.Errorf("header of revision=%v is not in format version %d: %w", stored.Revision, headerFormatVersion, d.Err())
	}
	return s, nil
}

// ParseValue decodes a stored record, without its Data. Meta aliases the record's Header.
func ParseValue(stored revisioned.Record) (Value, error) {
	s, err := DecodeState(stored)
	return s.Value, err
}

// ReadValue decodes a State.EncodedValue. The result aliases the input of d.
func ReadValue(d *wire.Decoder, revision revisioned.Revision, flags revisioned.Flags) Value {
	if d.Byte()&^openScopeBit != headerFormatVersion {
		d.Fail()
	}
	value := Value{Revision: revision, HasExtents: flags&revisioned.HasExtents != 0}
	value.ModTime = time.UnixMilli(int64(d.Uvarint()))
	value.DataSize = d.Int(MaxDataSize)
	value.ETag = d.Text()
	value.Meta = d.Bytes()
	return value
}

// AppendStartTime appends the encoding of a Value.StartTime to b.
func AppendStartTime(b []byte, startTime time.Time) []byte {
	return wire.AppendUvarint(b, uint64(max(startTime.UnixMilli(), 0)))
}

// ReadStartTime decodes a value written by AppendStartTime, or returns the zero Time at the end of d.
func ReadStartTime(d *wire.Decoder) (startTime time.Time) {
	if d.Len() == 0 {
		return startTime
	}
	if milliseconds := d.Uvarint(); milliseconds != 0 {
		startTime = time.UnixMilli(int64(milliseconds))
	}
	return startTime
}

// AppendRequestID appends the encoding of id to b.
func AppendRequestID(b []byte, id protocol.RequestID) []byte {
	b = wire.AppendUint64(b, id.Origin)
	return wire.AppendUvarint(b, id.Sequence)
}

// ReadRequestID decodes a value written by AppendRequestID.
func ReadRequestID(d *wire.Decoder) protocol.RequestID {
	return protocol.RequestID{Origin: d.Uint64(), Sequence: d.Uvarint()}
}
