package record

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/kv/replica"
	"skerry/internal/storage/disk"
)

// Errors of Service. Service.Write says which of them leave its outcome unknown.
var (
	ErrNotFound           = errors.New("record not found")
	ErrPreconditionFailed = errors.New("precondition failed")
	ErrScopeClosed        = errors.New("scope is closed")
	ErrOverloaded         = errors.New("too many queued requests")
	ErrFull               = errors.New("too many disks are full")
	ErrUnavailable        = errors.New("record is unavailable")
)

// Size limits of a Write, in bytes.
const (
	MaxMetaSize = 32 << 10
	MaxDataSize = 2 << 20
)

// ScopeOpen is the first Meta byte of a scope record that admits writes.
const ScopeOpen = 1

// ScopeName returns the name of the record that admits a bucket's scoped keys in one set.
func ScopeName(bucket string) string { return replica.ScopeKeyPrefix + bucket }

// Key identifies a record. A Name that starts with a lowercase letter is scoped:
// it continues with a bucket name and a NUL byte, and can be written, other than
// deleted, only while that bucket's scope record in the same set is open.
type Key struct {
	Set  int
	Name string
}

// Value is one version of a record. Its slices are shared and must not be modified.
type Value struct {
	Version    disk.Version
	ModTime    time.Time // by the holder's clock; never used for ordering
	ETag       string
	Meta       []byte // replicated on every disk
	Data       []byte // erasure-coded; nil unless requested
	DataSize   int
	HasExtents bool
}

// Condition guards a Write. An empty field is not checked, and "*" matches any ETag.
type Condition struct {
	IfMatch, IfNoneMatch string
	// IfVersion can fail without an intervening write, because recovery renumbers a version.
	IfVersion disk.Version
}

// Write replaces or deletes a record.
type Write struct {
	Delete      bool
	ETag        string
	Meta, Data  []byte
	HasExtents  bool
	KeepModTime bool
	Condition   Condition
	// Confirm, if set, runs after the key's token is taken, and again whenever the
	// token changes. The write is authorized under that token alone.
	Confirm func(context.Context) error
	// OpenScope, if set, runs when a closed scope prevents settling an unanswered
	// write. Settling is repeated until it returns an error.
	OpenScope func(context.Context) error
}

// mayCreate reports whether w is worth sending before the key's token is known.
func (w *Write) mayCreate() bool {
	return !w.Delete && w.Confirm == nil && w.Condition.IfMatch == "" && w.Condition.IfVersion.IsZero()
}

// snapshot is a version of a key, which may be a tombstone. It is immutable once shared.
type snapshot struct {
	Value
	exists       bool
	requests     requestList
	encodedValue []byte // the part of the stored header that gateways need
}

func (s *snapshot) hasData() bool { return len(s.Data) == s.DataSize }

func (c Condition) check(current *snapshot) error {
	matches := func(pattern string) bool { return current.exists && (pattern == "*" || pattern == current.ETag) }
	switch {
	case !current.exists && (c.IfMatch != "" || !c.IfVersion.IsZero()):
		return ErrNotFound
	case c.IfMatch != "" && !matches(c.IfMatch), c.IfNoneMatch != "" && matches(c.IfNoneMatch),
		!c.IfVersion.IsZero() && c.IfVersion != current.Version:
		return ErrPreconditionFailed
	}
	return nil
}

const headerFormatVersion = 1

// encodeRecord returns the stored form of s, and sets encodedValue.
func (s *snapshot) encodeRecord(name string, dataShards int) disk.Record {
	header := append(make([]byte, 0, 64+len(s.ETag)+len(s.Meta)), headerFormatVersion)
	if strings.HasPrefix(name, replica.ScopeKeyPrefix) && len(s.Meta) > 0 && s.Meta[0] == ScopeOpen {
		header[0] |= replica.OpenScopeBit
	}
	header = wire.AppendInt(wire.AppendUvarint(header, uint64(max(s.ModTime.UnixMilli(), 0))), s.DataSize)
	s.encodedValue = wire.AppendBytes(wire.AppendString(header, s.ETag), s.Meta)
	record := disk.Record{Version: s.Version, Flags: s.getFlags(), DataShards: uint8(dataShards)}
	record.Header = s.requests.append(s.encodedValue)
	return record
}

func (s *snapshot) getFlags() disk.Flags {
	switch {
	case !s.exists:
		return disk.Tombstone
	case s.HasExtents:
		return disk.HasExtents
	}
	return 0
}

// readValue decodes encodedValue. The result aliases the input of d.
func readValue(d *wire.Decoder, version disk.Version, flags disk.Flags) Value {
	if d.Byte()&^replica.OpenScopeBit != headerFormatVersion {
		d.Fail()
	}
	return Value{
		Version: version, HasExtents: flags&disk.HasExtents != 0,
		ModTime: time.UnixMilli(int64(d.Uvarint())), DataSize: d.Int(MaxDataSize), ETag: d.Text(), Meta: d.Bytes(),
	}
}

func decodeSnapshot(record disk.Record) (*snapshot, error) {
	d := wire.NewDecoder(record.Header)
	s := &snapshot{Value: readValue(d, record.Version, record.Flags), exists: record.Flags&disk.Tombstone == 0}
	s.encodedValue = record.Header[:len(record.Header)-d.Len()]
	if s.requests = readRequestList(d); d.Err() != nil {
		return s, fmt.Errorf("header of version=%v is not in format version %d: %w", record.Version, headerFormatVersion, d.Err())
	}
	return s, nil
}

// ParseValue decodes a stored record, without its Data. Meta aliases the record's Header.
func ParseValue(record disk.Record) (Value, error) {
	s, err := decodeSnapshot(record)
	return s.Value, err
}
