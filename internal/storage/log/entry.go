// Package log defines the entries of a disk's log, and tells valid ones from damage and from torn
// writes. It does no I/O of its own. docs/disk-format.md describes the encoding.
package log

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/pagecache"
)

// Table is a key namespace. State values and extents are stored as records of their own tables,
// so logging, indexing and compaction are implemented once.
type Table uint8

const (
	StateTable Table = iota
	ExtentTable
	ParentTable
	RecordTable
	TableCount
)

// Kind is the type of an Entry.
type Kind uint8

const (
	// KindDamaged and KindTruncated are never stored: Reader.Scan reports invalid bytes with them.
	KindDamaged Kind = iota
	KindPut
	// KindRelocate is a KindPut written by compaction. The change log omits it.
	KindRelocate
	KindMark
	KindRemove
	// KindPadding ends a group at a block boundary.
	KindPadding
	KindTruncated
)

func (k Kind) IsValid() bool { return KindPut <= k && k <= KindPadding }

func (k Kind) HasRecord() bool { return k == KindPut || k == KindRelocate }

// An entry is a prefix, a header and a shard, each with its own checksum. These are the offsets
// of the prefix's little-endian fields after its checksum.
const (
	kindOffset           = 4 // 1 byte, followed by the header size in 3 bytes
	shardSizeOffset      = 8
	headerChecksumOffset = 12
	shardChecksumOffset  = 16
	PrefixSize           = 24

	// groupStartBit in the kind byte states that all earlier entries were durable before this one
	// was written.
	groupStartBit = 0x80
	// MinEntrySize is the size of an entry with a table, an empty key and the zero Revision.
	MinEntrySize = PrefixSize + 4
	// maxFixedEntrySize bounds the size of an entry without its key, Record.Header and shard.
	maxFixedEntrySize = PrefixSize + 40
)

// Operation is a change to one key. KindMark and KindRemove use only Revision and location.
type Operation struct {
	revisioned.Record
	Kind Kind
}

// Entry is a decoded log entry. Its slices alias the encoded bytes.
type Entry struct {
	Operation
	Table         Table
	Key           string
	Shard         []byte
	ShardChecksum uint64
	StartsGroup   bool
}

// NewPutEntry returns an entry that stores record with shard.
func NewPutEntry(t Table, key string, record revisioned.Record, shard []byte) Entry {
	if record.Flags&revisioned.NoShard != 0 {
		shard = nil
	} else if record.Flags&revisioned.HasBody != 0 {
		record.ShardSize = uint32(len(shard) / int(record.DataShards))
	} else {
		record.ShardSize = uint32(len(shard))
	}
	return Entry{Operation: Operation{Record: record, Kind: KindPut}, Table: t, Key: key, Shard: shard, ShardChecksum: xxh3.Hash(shard)}
}

// NewRevisionEntry returns a mark or a removal.
func NewRevisionEntry(kind Kind, t Table, key string, revision revisioned.Revision) Entry {
	return Entry{Operation: Operation{Record: revisioned.Record{Revision: revision}, Kind: kind}, Table: t, Key: key}
}

// paddingBytes are not zero, because zeros denote a sector that was never written.
var paddingBytes = bytes.Repeat([]byte{0xff}, pagecache.BlockSize)

// NewPaddingEntry returns an entry without effect that starts at fileOffset and ends at a block boundary.
func NewPaddingEntry(fileOffset int64) Entry {
	padding := Entry{Operation: Operation{Kind: KindPadding}}
	shardOffset := fileOffset + MinEntrySize
	padding.Shard = paddingBytes[:pagecache.RoundUp(shardOffset)-shardOffset]
	padding.ShardChecksum = xxh3.Hash(padding.Shard)
	return padding
}

func (e *Entry) IsShardValid() bool {
	return len(e.Shard) == 0 || xxh3.Hash(e.Shard) == e.ShardChecksum
}

func (e *Entry) GetMaxSize() int {
	return maxFixedEntrySize + len(e.Key) + len(e.Header) + len(e.Shard)
}

func (e *Entry) setLocation(position uint64, size int) {
	e.Location = revisioned.Location{Position: position, Size: uint32(size), HasMark: e.Flags&revisioned.Marked != 0}
}

func AppendRevision(b []byte, revision revisioned.Revision) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, revision.Token), revision.Sequence)
}

func DecodeRevision(decoder *wire.Decoder) revisioned.Revision {
	return revisioned.Revision{Token: decoder.Uvarint(), Sequence: decoder.Uvarint()}
}

func AppendRecord(b []byte, record *revisioned.Record) []byte {
	b = append(AppendRevision(b, record.Revision), byte(record.Flags), record.DataShards)
	return wire.AppendBytes(wire.AppendInt(b, int(record.ShardSize)), record.Header)
}

func DecodeRecord(decoder *wire.Decoder) revisioned.Record {
	return revisioned.Record{
		Revision:   DecodeRevision(decoder),
		Flags:      revisioned.Flags(decoder.Byte()),
		DataShards: decoder.Byte(),
		ShardSize:  uint32(decoder.Int(math.MaxUint32)),
		Header:     decoder.Bytes(),
	}
}

// computePrefixChecksum covers the other two checksums, which binds a shard to its key, its
// revision, its log position and its disk.
func computePrefixChecksum(prefix []byte, position, salt uint64) uint32 {
	return uint32(xxh3.HashSeed(prefix[kindOffset:PrefixSize], salt^position))
}

// AppendEntry encodes e for the given log position and sets e.location.
func AppendEntry(b []byte, e *Entry, position, salt uint64) []byte {
	start := len(b)
	b = append(b, make([]byte, PrefixSize)...)
	b = wire.AppendString(append(b, byte(e.Table)), e.Key)
	if e.Kind.HasRecord() {
		b = AppendRecord(b, &e.Record)
	} else {
		b = AppendRevision(b, e.Revision)
	}
	prefix, header := b[start:], b[start+PrefixSize:]
	binary.LittleEndian.PutUint32(prefix[kindOffset:], uint32(e.Kind)|uint32(len(header))<<8)
	if e.StartsGroup {
		prefix[kindOffset] |= groupStartBit
	}
	binary.LittleEndian.PutUint32(prefix[shardSizeOffset:], uint32(len(e.Shard)))
	binary.LittleEndian.PutUint32(prefix[headerChecksumOffset:], uint32(xxh3.Hash(header)))
	binary.LittleEndian.PutUint64(prefix[shardChecksumOffset:], e.ShardChecksum)
	binary.LittleEndian.PutUint32(prefix, computePrefixChecksum(prefix, position, salt))
	b = append(b, e.Shard...)
	e.setLocation(position, len(b)-start)
	return b
}

func decodeKind(prefix []byte) Kind { return Kind(prefix[kindOffset] &^ groupStartBit) }

func hasValidHeaderChecksum(prefixAndHeader []byte) bool {
	return uint32(xxh3.Hash(prefixAndHeader[PrefixSize:])) == binary.LittleEndian.Uint32(prefixAndHeader[headerChecksumOffset:])
}

// decodePrefix returns the offset of the shard and the size of the entry that starts at data.
func decodePrefix(data []byte, position, salt uint64) (shardOffset, size int, valid bool) {
	if len(data) < PrefixSize || binary.LittleEndian.Uint32(data) != computePrefixChecksum(data, position, salt) {
		return 0, 0, false
	}
	shardOffset = PrefixSize + int(binary.LittleEndian.Uint32(data[kindOffset:])>>8)
	shardSize := int(binary.LittleEndian.Uint32(data[shardSizeOffset:]))
	valid = shardOffset <= maxFixedEntrySize+MaxKeySize+MaxHeaderSize && shardSize <= MaxShardSize
	return shardOffset, shardOffset + shardSize, valid
}

// DecodeEntry verifies the prefix and header of the entry that starts at data, but not its shard.
func DecodeEntry(data []byte, position, salt uint64) (e Entry, valid bool) {
	shardOffset, size, valid := decodePrefix(data, position, salt)
	if !valid || size > len(data) {
		return Entry{}, false
	}
	header := data[PrefixSize:shardOffset]
	if !hasValidHeaderChecksum(data[:shardOffset]) {
		return Entry{}, false
	}
	e.Kind = decodeKind(data)
	e.StartsGroup = data[kindOffset]&groupStartBit != 0
	e.Shard = data[shardOffset:size:size]
	e.ShardChecksum = binary.LittleEndian.Uint64(data[shardChecksumOffset:])
	decoder := wire.NewDecoder(header)
	e.Table = Table(decoder.Byte())
	e.Key = decoder.Text()
	if e.Kind.HasRecord() {
		e.Record = DecodeRecord(decoder)
	} else {
		e.Revision = DecodeRevision(decoder)
	}
	e.setLocation(position, size)
	return e, decoder.Err() == nil && e.Kind.IsValid() && e.Table < TableCount
}

// IsChange reports whether e belongs in the change log.
func (e *Entry) IsChange() bool { return e.Kind == KindPut && e.Table == RecordTable }
