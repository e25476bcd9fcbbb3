package extent

import (
	"math"

	"skerry/internal/base/erasure"
	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
)

// listWithCodings is the first byte of an extent list.
const listWithCodings = 3

// AppendExtents appends the encoding of extents: at most 14 bytes for each extent
// that has the DataID and the Coding of its predecessor.
func AppendExtents(b []byte, extents []Extent) []byte {
	codec := NewListCodec()
	b = append(b, listWithCodings)
	b = wire.AppendInt(b, len(extents))
	for _, e := range extents {
		b = codec.AppendExtent(b, e)
	}
	return b
}

// ReadExtents decodes what AppendExtents wrote. Invalid input, such as an unknown CodeID, fails d.
func ReadExtents(d *wire.Decoder) []Extent {
	codec := NewListCodec()
	readExtent := codec.ReadExtent
	if kind := d.Byte(); kind == listWithoutCodings {
		readExtent = codec.readVersion1Extent
	} else if kind != listWithCodings {
		d.Fail()
	}
	extents := make([]Extent, d.Int(d.Len()/MinEncodedSize))
	for index := range extents {
		extents[index] = readExtent(d)
	}
	if d.Err() != nil {
		return nil
	}
	return extents
}

// MinEncodedSize is the least number of bytes of an extent in a list.
const MinEncodedSize = 10

// The low bits of an extent's first varint. The size is above them.
const (
	repeatsDataID = 1 << iota
	repeatsCoding
	startsGroup
	flagBitCount = iota
)

// ListCodec encodes or decodes consecutive extents, omitting what repeats.
type ListCodec struct{ previous Extent }

// NewListCodec returns the codec of the extents in a message.
func NewListCodec() *ListCodec { return &ListCodec{} }

// AppendExtent appends the next extent.
func (c *ListCodec) AppendExtent(b []byte, e Extent) []byte {
	id := e.ID[:]
	sizeAndFlags := uint64(e.Size) << flagBitCount
	if GetDataID(e.ID) == GetDataID(c.previous.ID) {
		id = id[len(DataID{}):]
		sizeAndFlags |= repeatsDataID
	}
	if e.Coding == c.previous.Coding {
		sizeAndFlags |= repeatsCoding
	}
	if e.StartsGroup {
		sizeAndFlags |= startsGroup
	}
	b = wire.AppendUvarint(b, sizeAndFlags)
	b = append(b, byte((e.DataShards-1)*erasure.MaxShards+e.Rotation))
	b = append(b, id...)
	if e.Coding != c.previous.Coding {
		b = appendCoding(b, e.Coding)
	}
	c.previous = e
	return b
}

// ReadExtent decodes the next extent. Invalid input fails d.
func (c *ListCodec) ReadExtent(d *wire.Decoder) Extent { return c.readFields(d, d.Uvarint()) }

func (c *ListCodec) readFields(d *wire.Decoder, sizeAndFlags uint64) Extent {
	shape := int(d.Byte())
	e := Extent{
		Size:        int64(sizeAndFlags >> flagBitCount),
		DataShards:  shape/erasure.MaxShards + 1,
		Rotation:    shape % erasure.MaxShards,
		StartsGroup: sizeAndFlags&startsGroup != 0,
		Coding:      c.previous.Coding,
	}
	id := e.ID[:]
	if sizeAndFlags&repeatsDataID != 0 {
		id = id[copy(id, c.previous.ID[:len(DataID{})]):]
	}
	copy(id, d.Fixed(len(id)))
	if sizeAndFlags&repeatsCoding == 0 {
		e.Coding = readCoding(d)
	}
	hasTooFewMembers := e.Members != 0 && e.Members.Count() < e.DataShards
	if e.Size < 1 || e.Size > MaxSize || hasTooFewMembers {
		d.Fail()
	}
	c.previous = e
	return e
}

func appendCoding(b []byte, coding Coding) []byte {
	b = wire.AppendInt(b, int(coding.Code))
	if coding.Code == CodeVersion1 {
		return b
	}
	b = wire.AppendInt(b, coding.Set)
	b = wire.AppendInt(b, coding.UnitSize/BlockSize)
	return coding.Members.Append(b)
}

func readCoding(d *wire.Decoder) Coding {
	coding := Coding{Code: CodeID(d.Int(int(CodeReedSolomon)))}
	if coding.Code == CodeVersion1 {
		return coding
	}
	coding.Set = d.Int(math.MaxInt32)
	coding.UnitSize = BlockSize * d.Int(MaxUnitSize/BlockSize)
	coding.Members = diskset.ReadMask(d)
	if coding.UnitSize == 0 {
		d.Fail()
	}
	return coding
}
