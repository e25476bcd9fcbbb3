package tablestore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
)

// A packed row holds the one record of an object in a form that compresses a fifth better. Its ETag is binary, sizes and
// times that follow from others are differences, and the random bytes of all fields precede those that neighbours share.
//
// Packing guesses that the header has the layout of package kv/record, and its Meta that of package object/codec. It
// keeps the plain row unless unpacking restores the record exactly, so a wrong guess costs only space.

// packedRowPrefix is an overlong varint, with which no plain row starts.
const packedRowPrefix = "\x80\x00"

const (
	digestSize = 16
	originSize = 8
)

// lowByteCounts has the number of bytes in which the packedRow.counters of adjacent keys usually differ.
var lowByteCounts = [...]int{3, 3, 4, 2}

// packedRow has the fields of a record and its header.
type packedRow struct {
	// record has no Header.
	record                    revisioned.Record
	headerFormat, metaFormat  byte
	modTime, dataSize, size   uint64
	digest                    [digestSize]byte
	metaTail                  []byte
	firstToken, requestCount  uint64
	origin                    []byte
	requestSequence           uint64
	otherRequests, headerTail []byte
	// startTime is 0 if the header has none.
	startTime uint64
}

// counters returns the fields that grow with the time of the write.
func (p *packedRow) counters() [len(lowByteCounts)]*uint64 {
	return [...]*uint64{&p.record.Revision.Token, &p.modTime, &p.record.Location.Position, &p.requestSequence}
}

func (p *packedRow) parseHeader(header []byte) (isValid bool) {
	d := wire.NewDecoder(header)
	p.headerFormat, p.modTime, p.dataSize = d.Byte(), d.Uvarint(), d.Uvarint()
	etag, meta := d.Bytes(), wire.NewDecoder(d.Bytes())
	p.metaFormat, p.size, p.metaTail = meta.Byte(), meta.Uvarint(), meta.Rest()
	p.firstToken, p.requestCount = d.Uvarint(), uint64(d.Count())
	p.origin, p.requestSequence = d.Fixed(originSize), d.Uvarint()
	otherRequests := header[len(header)-d.Len():]
	for count := uint64(1); count < p.requestCount; count++ {
		_, _ = d.Fixed(originSize), d.Uvarint()
	}
	p.otherRequests = otherRequests[:len(otherRequests)-d.Len()]
	if d.Len() > 0 {
		_, p.startTime = d.Uvarint(), d.Uvarint() // The first is 0 except for a scope.
	}
	p.headerTail = d.Rest()
	if len(etag) != hex.EncodedLen(digestSize) {
		return false
	}
	_, err := hex.Decode(p.digest[:], etag)
	return cmp.Or(err, d.Err(), meta.Err()) == nil
}

func (p *packedRow) appendHeader(b []byte) []byte {
	b = wire.AppendUvarint(wire.AppendUvarint(append(b, p.headerFormat), p.modTime), p.dataSize)
	b = hex.AppendEncode(wire.AppendInt(b, hex.EncodedLen(digestSize)), p.digest[:])
	metaHead := wire.AppendUvarint(append(make([]byte, 0, 1+binary.MaxVarintLen64), p.metaFormat), p.size)
	b = append(append(wire.AppendInt(b, len(metaHead)+len(p.metaTail)), metaHead...), p.metaTail...)
	b = wire.AppendUvarint(wire.AppendUvarint(b, p.firstToken), p.requestCount)
	b = append(wire.AppendUvarint(append(b, p.origin...), p.requestSequence), p.otherRequests...)
	if p.startTime != 0 {
		b = wire.AppendUvarint(wire.AppendUvarint(b, 0), p.startTime)
	}
	return append(b, p.headerTail...)
}

// predictShardSize and predictEntrySize only shorten the row.
func (p *packedRow) predictShardSize() uint32 {
	dataShards := max(1, uint64(p.record.DataShards))
	return uint32((p.dataSize + dataShards - 1) / dataShards)
}

func (p *packedRow) predictEntrySize() uint32 {
	size := p.record.ShardSize
	if p.record.Flags&revisioned.HasBody != 0 {
		size *= uint32(p.record.DataShards)
	}
	return size + uint32(len(p.metaTail))
}

// appendUnlessEqual takes one byte for a value that equals expected.
func appendUnlessEqual(b []byte, value, expected uint64) []byte {
	if value == expected {
		return append(b, 0)
	}
	return wire.AppendUvarint(b, value+1)
}

func readUnlessEqual(d *wire.Decoder, expected uint64) uint64 {
	if stored := d.Uvarint(); stored != 0 {
		return stored - 1
	}
	return expected
}

func (p *packedRow) append(b []byte) []byte {
	b = wire.AppendUvarint(append(append(b, packedRowPrefix...), p.digest[:]...), p.size)
	for index, counter := range p.counters() {
		b = binary.LittleEndian.AppendUint64(b, *counter)[:len(b)+lowByteCounts[index]]
	}
	b = wire.AppendUvarint(b, uint64(p.record.Location.Size-p.predictEntrySize()))
	b = appendUnlessEqual(b, protowire.EncodeZigZag(int64(p.modTime-p.startTime)), protowire.EncodeZigZag(int64(p.modTime)))
	b = append(b, p.origin...)
	for index, counter := range p.counters() {
		b = wire.AppendUvarint(b, *counter>>(8*lowByteCounts[index]))
	}
	b = wire.AppendBytes(b, p.metaTail)
	b = wire.AppendBool(append(b, p.headerFormat, p.metaFormat, byte(p.record.Flags), p.record.DataShards), p.record.Location.HasMark)
	b = appendUnlessEqual(b, p.dataSize, p.size)
	b = appendUnlessEqual(b, uint64(p.record.ShardSize), uint64(p.predictShardSize()))
	b = appendUnlessEqual(b, p.firstToken, p.record.Revision.Token)
	b = wire.AppendUvarint(wire.AppendUvarint(b, p.record.Revision.Sequence), p.requestCount)
	return wire.AppendBytes(wire.AppendBytes(b, p.otherRequests), p.headerTail)
}

func isPackedRow(row []byte) bool { return bytes.HasPrefix(row, []byte(packedRowPrefix)) }

// unpackRow requires isPackedRow.
func unpackRow(row []byte) (revisioned.Record, error) {
	var p packedRow
	d := wire.NewDecoder(row[len(packedRowPrefix):])
	copy(p.digest[:], d.Fixed(digestSize))
	p.size = d.Uvarint()
	for index, counter := range p.counters() {
		var low [8]byte
		copy(low[:], d.Fixed(lowByteCounts[index]))
		*counter = binary.LittleEndian.Uint64(low[:])
	}
	entryOverhead, age := uint32(d.Int(math.MaxUint32)), d.Uvarint()
	p.origin = d.Fixed(originSize)
	for index, counter := range p.counters() {
		*counter |= d.Uvarint() << (8 * lowByteCounts[index])
	}
	if age != 0 {
		p.startTime = p.modTime - uint64(protowire.DecodeZigZag(age-1))
	}
	p.metaTail, p.headerFormat, p.metaFormat = d.Bytes(), d.Byte(), d.Byte()
	p.record.Flags, p.record.DataShards, p.record.Location.HasMark = revisioned.Flags(d.Byte()), d.Byte(), d.Bool()
	p.dataSize = readUnlessEqual(d, p.size)
	p.record.ShardSize = uint32(readUnlessEqual(d, uint64(p.predictShardSize())))
	p.record.Location.Size = entryOverhead + p.predictEntrySize()
	p.firstToken = readUnlessEqual(d, p.record.Revision.Token)
	p.record.Revision.Sequence, p.requestCount = d.Uvarint(), d.Uvarint()
	p.otherRequests, p.headerTail = d.Bytes(), d.Bytes()
	record := p.record
	record.Header = p.appendHeader(make([]byte, 0, len(row)+digestSize))
	return record, d.Err()
}

// appendPackedValue is appendIndexValue, but packs the row if it can.
func appendPackedValue(b []byte, records []revisioned.Record) []byte {
	p := packedRow{record: records[0]}
	if len(records) > 1 || !p.parseHeader(p.record.Header) {
		return appendIndexValue(b, records)
	}
	packed := p.append(b)
	if restored, err := unpackRow(packed[len(b):]); err != nil || !areRecordsEqual(&restored, &records[0]) {
		return appendIndexValue(b, records)
	}
	return packed
}

// areRecordsEqual compares the plain rows, and so covers every stored field.
func areRecordsEqual(a, b *revisioned.Record) bool {
	var rowOfA, rowOfB [512]byte
	return bytes.Equal(appendIndexValue(rowOfA[:0], []revisioned.Record{*a}), appendIndexValue(rowOfB[:0], []revisioned.Record{*b}))
}
