package codec

import (
	"encoding/binary"
	"slices"
	"sort"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
)

const (
	extentsPerGroup = 32
	// A part entry is the part's end offset and its number, followed by its checksum.
	partEntryHeaderBytes = 8 + 2
	// An index entry is a group's object offset and its position in ExtentMap.groups.
	indexEntryBytes = 8 + 4
)

// ExtentMap is a view of the encoded list of an object's parts and extents. Its
// tables have fixed-width entries and are searched without decoding, so a range
// read of a 10,000-part object decodes one group and needs no cache.
type ExtentMap struct {
	algorithm  ChecksumAlgorithm
	parts      []byte
	groupCount int
	index      []byte // one entry for each group but the first
	groups     []byte // concatenated extent lists
	// packed has the bytes of a packed object, which has no groups.
	packed *PackRange
}

// EncodeExtentMap encodes extents, and the parts of a multipart object with their checksums of algorithm.
func EncodeExtentMap(parts []Part, algorithm ChecksumAlgorithm, extents []extent.Extent) []byte {
	var encoded, index, groups []byte
	var partEnd, groupStart int64
	for _, part := range parts {
		partEnd += part.Size
		encoded = binary.LittleEndian.AppendUint16(wire.AppendUint64(encoded, uint64(partEnd)), uint16(part.Number))
		encoded = append(encoded, part.Checksum.Value[:algorithm.digestSize()]...)
	}
	groupCount := 0
	for group := range slices.Chunk(extents, extentsPerGroup) {
		groupCount++
		if groupCount > 1 {
			index = binary.LittleEndian.AppendUint32(wire.AppendUint64(index, uint64(groupStart)), uint32(len(groups)))
		}
		groups = extent.AppendExtents(groups, group)
		groupStart += extent.SumSizes(group)
	}
	return slices.Concat(wire.AppendInt(encoded, groupCount), index, groups)
}

// ParseExtentMap returns a view of the output of EncodeExtentMap.
func ParseExtentMap(encoded []byte, partCount int, algorithm ChecksumAlgorithm) (ExtentMap, error) {
	d := wire.NewDecoder(encoded)
	l := ExtentMap{algorithm: algorithm}
	l.parts = d.Fixed(partCount * (partEntryHeaderBytes + algorithm.digestSize()))
	l.groupCount = d.Count()
	l.index = d.Fixed(max(0, l.groupCount-1) * indexEntryBytes)
	if l.groupCount == 0 && d.Len() > 0 {
		l.packed = readPackRange(d)
	}
	l.groups = d.Rest()
	return l, checkDecoded(d, recordname.KindObject)
}

// GetPart returns the part at partIndex and its offset in the object.
func (l *ExtentMap) GetPart(partIndex int) (part Part, offset int64) {
	entryBytes := partEntryHeaderBytes + l.algorithm.digestSize()
	if partIndex > 0 {
		offset = int64(binary.LittleEndian.Uint64(l.parts[(partIndex-1)*entryBytes:]))
	}
	entry := l.parts[partIndex*entryBytes:][:entryBytes]
	part.Size = int64(binary.LittleEndian.Uint64(entry)) - offset
	part.Number = int(binary.LittleEndian.Uint16(entry[8:]))
	if l.algorithm != ChecksumNone {
		part.Checksum = Checksum{Algorithm: l.algorithm, Value: entry[partEntryHeaderBytes:]}
	}
	return part, offset
}

// FindPartNumber returns the number of the part, out of partCount, that contains the object's byte at offset.
func (l *ExtentMap) FindPartNumber(partCount int, offset int64) int {
	part, _ := l.GetPart(sort.Search(partCount-1, func(partIndex int) bool {
		part, start := l.GetPart(partIndex)
		return start+part.Size > offset
	}))
	return part.Number
}

// ReplaceExtents returns the encoding of l with other extents of the same total size.
func (l *ExtentMap) ReplaceExtents(extents []extent.Extent) []byte {
	return slices.Concat(l.parts, EncodeExtentMap(nil, ChecksumNone, extents))
}

// getGroupStart returns a group's offset in the object and its position in l.groups.
func (l *ExtentMap) getGroupStart(groupIndex int) (offset int64, position int) {
	if groupIndex == 0 {
		return 0, 0
	}
	entry := l.index[(groupIndex-1)*indexEntryBytes:]
	return int64(binary.LittleEndian.Uint64(entry)), int(binary.LittleEndian.Uint32(entry[8:]))
}

// findGroup returns the index of the group that contains the object's byte at offset.
func (l *ExtentMap) findGroup(offset int64) int {
	return sort.Search(l.groupCount-1, func(groupIndex int) bool {
		nextOffset, _ := l.getGroupStart(groupIndex + 1)
		return nextOffset > offset
	})
}

// ListExtents decodes all extents that the object owns. A pack belongs to its own record.
func (l *ExtentMap) ListExtents() ([]extent.Extent, error) { return l.decodeGroups(0, l.groupCount) }

func (l *ExtentMap) decodeGroups(firstIndex, count int) ([]extent.Extent, error) {
	if count == 0 {
		return nil, nil
	}
	_, position := l.getGroupStart(firstIndex)
	d := wire.NewDecoder(l.groups)
	d.Fixed(position)
	extents := extent.ReadExtents(d)
	for range count - 1 {
		extents = append(extents, extent.ReadExtents(d)...)
	}
	return extents, checkDecoded(d, recordname.KindObject)
}

// Span is a byte range of the concatenation of some extents.
type Span struct {
	Extents        []extent.Extent
	Offset, Length int64
}

// FindSpan returns a non-empty prefix of the object's length bytes at offset. It
// decodes at most two groups, because clients abandon most open-ended ranges.
func (l *ExtentMap) FindSpan(offset, length int64) (Span, error) {
	if l.packed != nil {
		return l.packed.findSpan(offset, length)
	}
	firstIndex := l.findGroup(offset)
	groupCount := 1
	if l.findGroup(offset+length-1) > firstIndex {
		groupCount = 2
	}
	extents, err := l.decodeGroups(firstIndex, groupCount)
	if err != nil {
		return Span{}, err
	}
	groupOffset, _ := l.getGroupStart(firstIndex)
	offset -= groupOffset
	length = min(length, extent.SumSizes(extents)-offset)
	if offset < 0 || length <= 0 {
		return Span{}, wire.ErrMalformed
	}
	return Span{extents, offset, length}, nil
}
