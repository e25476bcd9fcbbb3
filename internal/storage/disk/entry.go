package disk

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/storage/pagecache"
)

// table is a key namespace. State values and extents are stored as records of their own tables,
// so logging, indexing and compaction are implemented once.
type table uint8

const (
	stateTable table = iota
	extentTable
	ownerTable
	recordTable
	tableCount
)

type entryKind uint8

const (
	// kindDamaged and kindTruncated are never stored: logScanner reports invalid bytes with them.
	kindDamaged entryKind = iota
	kindPut
	// kindRelocate is a kindPut written by compaction. The change log omits it.
	kindRelocate
	kindMark
	kindRemove
	// kindPadding ends each group of a pre-written segment at a block boundary. It needs format.Version2.
	kindPadding
	kindTruncated
)

func (k entryKind) isValid() bool { return kindPut <= k && k <= kindPadding }

func (k entryKind) hasRecord() bool { return k == kindPut || k == kindRelocate }

// An entry is a prefix, a header and a shard, each with its own checksum. These are the offsets
// of the prefix's little-endian fields after its checksum.
const (
	kindOffset           = 4 // 1 byte, followed by the header size in 3 bytes
	shardSizeOffset      = 8
	headerChecksumOffset = 12
	shardChecksumOffset  = 16
	prefixSize           = 24

	// groupStartBit in the kind byte states that all earlier entries were durable before this one
	// was written.
	groupStartBit = 0x80
	// minEntrySize is the size of an entry with a table, an empty key and the zero Version.
	minEntrySize = prefixSize + 4
	// maxFixedEntrySize bounds the size of an entry without its key, Record.Header and shard.
	maxFixedEntrySize = prefixSize + 40
)

// location identifies the log entry that holds a record.
type location struct {
	position uint64
	size     uint32
	// hasMark is set if that entry itself has the Marked flag.
	hasMark bool
}

func (l location) getEnd() uint64 { return l.position + uint64(l.size) }

// operation is a change to one key. kindMark and kindRemove use only Version and location.
type operation struct {
	Record
	kind entryKind
}

// entry is a decoded log entry. Its slices alias the encoded bytes.
type entry struct {
	operation
	table         table
	key           string
	shard         []byte
	shardChecksum uint64
	startsGroup   bool
}

func newPutEntry(t table, key string, record Record, shard []byte) entry {
	if record.Flags&NoShard != 0 {
		shard = nil
	} else if record.Flags&HasBody != 0 {
		record.ShardSize = uint32(len(shard) / int(record.DataShards))
	} else {
		record.ShardSize = uint32(len(shard))
	}
	return entry{operation: operation{record, kindPut}, table: t, key: key, shard: shard, shardChecksum: xxh3.Hash(shard)}
}

func newVersionEntry(kind entryKind, t table, key string, version Version) entry {
	return entry{operation: operation{Record{Version: version}, kind}, table: t, key: key}
}

// paddingBytes are not zero, because zeros denote a sector that was never written.
var paddingBytes = bytes.Repeat([]byte{0xff}, pagecache.BlockSize)

// newPaddingEntry returns an entry that starts at fileOffset and ends at a block boundary.
func newPaddingEntry(fileOffset int64) entry {
	shardOffset := fileOffset + minEntrySize
	shard := paddingBytes[:pagecache.RoundUp(shardOffset)-shardOffset]
	return entry{operation: operation{kind: kindPadding}, shard: shard, shardChecksum: xxh3.Hash(shard)}
}

func (e *entry) isShardValid() bool {
	return len(e.shard) == 0 || xxh3.Hash(e.shard) == e.shardChecksum
}

func (e *entry) getMaxSize() int {
	return maxFixedEntrySize + len(e.key) + len(e.Header) + len(e.shard)
}

func (e *entry) setLocation(position uint64, size int) {
	e.location = location{position: position, size: uint32(size), hasMark: e.Flags&Marked != 0}
}

func appendVersion(b []byte, version Version) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, version.Token), version.Sequence)
}

func decodeVersion(decoder *wire.Decoder) Version {
	return Version{Token: decoder.Uvarint(), Sequence: decoder.Uvarint()}
}

func appendRecord(b []byte, record *Record) []byte {
	b = append(appendVersion(b, record.Version), byte(record.Flags), record.DataShards)
	return wire.AppendBytes(wire.AppendInt(b, int(record.ShardSize)), record.Header)
}

func decodeRecord(decoder *wire.Decoder) Record {
	return Record{
		Version:    decodeVersion(decoder),
		Flags:      Flags(decoder.Byte()),
		DataShards: decoder.Byte(),
		ShardSize:  uint32(decoder.Int(math.MaxUint32)),
		Header:     decoder.Bytes(),
	}
}

// computePrefixChecksum covers the other two checksums, which binds a shard to its key, its
// version, its log position and its disk.
func computePrefixChecksum(prefix []byte, position, salt uint64) uint32 {
	return uint32(xxh3.HashSeed(prefix[kindOffset:prefixSize], salt^position))
}

// appendEntry encodes e for the given log position and sets e.location.
func appendEntry(b []byte, e *entry, position, salt uint64) []byte {
	start := len(b)
	b = append(b, make([]byte, prefixSize)...)
	b = wire.AppendString(append(b, byte(e.table)), e.key)
	if e.kind.hasRecord() {
		b = appendRecord(b, &e.Record)
	} else {
		b = appendVersion(b, e.Version)
	}
	prefix, header := b[start:], b[start+prefixSize:]
	binary.LittleEndian.PutUint32(prefix[kindOffset:], uint32(e.kind)|uint32(len(header))<<8)
	if e.startsGroup {
		prefix[kindOffset] |= groupStartBit
	}
	binary.LittleEndian.PutUint32(prefix[shardSizeOffset:], uint32(len(e.shard)))
	binary.LittleEndian.PutUint32(prefix[headerChecksumOffset:], uint32(xxh3.Hash(header)))
	binary.LittleEndian.PutUint64(prefix[shardChecksumOffset:], e.shardChecksum)
	binary.LittleEndian.PutUint32(prefix, computePrefixChecksum(prefix, position, salt))
	b = append(b, e.shard...)
	e.setLocation(position, len(b)-start)
	return b
}

func decodeKind(prefix []byte) entryKind { return entryKind(prefix[kindOffset] &^ groupStartBit) }

func hasValidHeaderChecksum(prefixAndHeader []byte) bool {
	return uint32(xxh3.Hash(prefixAndHeader[prefixSize:])) == binary.LittleEndian.Uint32(prefixAndHeader[headerChecksumOffset:])
}

// decodePrefix returns the offset of the shard and the size of the entry that starts at data.
func decodePrefix(data []byte, position, salt uint64) (shardOffset, size int, valid bool) {
	if len(data) < prefixSize || binary.LittleEndian.Uint32(data) != computePrefixChecksum(data, position, salt) {
		return 0, 0, false
	}
	shardOffset = prefixSize + int(binary.LittleEndian.Uint32(data[kindOffset:])>>8)
	shardSize := int(binary.LittleEndian.Uint32(data[shardSizeOffset:]))
	valid = shardOffset <= maxFixedEntrySize+MaxKeySize+MaxHeaderSize && shardSize <= MaxStateSize
	return shardOffset, shardOffset + shardSize, valid
}

// decodeEntry verifies the prefix and header of the entry that starts at data, but not its shard.
func decodeEntry(data []byte, position, salt uint64) (e entry, valid bool) {
	shardOffset, size, valid := decodePrefix(data, position, salt)
	if !valid || size > len(data) {
		return entry{}, false
	}
	header := data[prefixSize:shardOffset]
	if !hasValidHeaderChecksum(data[:shardOffset]) {
		return entry{}, false
	}
	e.kind = decodeKind(data)
	e.startsGroup = data[kindOffset]&groupStartBit != 0
	e.shard = data[shardOffset:size:size]
	e.shardChecksum = binary.LittleEndian.Uint64(data[shardChecksumOffset:])
	decoder := wire.NewDecoder(header)
	e.table = table(decoder.Byte())
	e.key = decoder.Text()
	if e.kind.hasRecord() {
		e.Record = decodeRecord(decoder)
	} else {
		e.Version = decodeVersion(decoder)
	}
	e.setLocation(position, size)
	return e, decoder.Err() == nil && e.kind.isValid() && e.table < tableCount
}
