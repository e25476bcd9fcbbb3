// Package extent stores large objects as immutable erasure-coded extents. It
// contains both the gateway side (streaming writes, range reads, confirmation)
// and the disk side (handlers, verification, repair). docs/extent-format.md
// describes the formats.
package extent

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"skerry/internal/base/erasure"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/storage/disk"
)

// MaxSize is the largest number of object bytes in one extent. It bounds the
// data that must be re-encoded when a disk fails during an upload.
const MaxSize = 128 << 20

// The first byte of an extent list.
const (
	// listWithoutCodings is the only list of format.Version1. All its extents have the zero Coding.
	listWithoutCodings = 2
	listWithCodings    = 3
)

// DataID names the data of one upload, and is the unit of pinning. All parts of
// a multipart upload share one, so that one pin protects a whole download.
type DataID [8]byte

// NewDataID returns a random DataID.
func NewDataID() DataID {
	var id DataID
	_, _ = rand.Read(id[:]) // crypto/rand.Read never fails.
	return id
}

// GetDataID returns the DataID under which the extent with this id was written.
func GetDataID(id disk.ExtentID) DataID { return DataID(id[:len(DataID{})]) }

// String returns id in hexadecimal.
func (id DataID) String() string { return hex.EncodeToString(id[:]) }

func newExtentID(dataID DataID) disk.ExtentID {
	suffix := NewDataID()
	return disk.ExtentID(append(dataID[:], suffix[:]...))
}

// CodeID names an erasure code, together with its stripe layout and block checksums. The values are stored.
type CodeID uint8

const (
	// CodeVersion1 is CodeReedSolomon with the parameters that format.Version1 implies.
	CodeVersion1 CodeID = iota
	// CodeReedSolomon is the systematic code of package erasure.
	CodeReedSolomon
)

// Coding holds the parameters of an extent that format.Version1 does not store. The zero value
// denotes that format's: the initial set of its key, units of 512 KiB, and a shard on every disk.
type Coding struct {
	Code     CodeID
	Set      int
	UnitSize int // consecutive object bytes in one shard of a full stripe
	// Members holds the disks that have a shard, or is 0 if all do. Each other disk of the set stores
	// an empty placeholder, so that any disk can list and collect all extents.
	Members quorum.Mask
}

// Extent describes consecutive bytes of an object.
type Extent struct {
	ID         disk.ExtentID
	Size       int64 // object bytes, from 1 to MaxSize
	DataShards int
	Rotation   int // position in the set of shard index 0
	// StartsGroup marks a part whose shards the disks did not place after those of the previous part.
	StartsGroup bool
	Coding
}

// ResolveSet returns the set that stores e. initialSet is that of its key in the cluster's first
// layout: slots move only once format.Version1 is no longer written.
func (e Extent) ResolveSet(initialSet int) int {
	if e.Code == CodeVersion1 {
		return initialSet
	}
	return e.Set
}

// SumSizes returns the number of object bytes in extents.
func SumSizes(extents []Extent) int64 {
	var size int64
	for _, e := range extents {
		size += e.Size
	}
	return size
}

// AppendExtents appends the encoding of extents: at most 14 bytes for each extent
// that has the DataID and the Coding of its predecessor. The encoding is that of format.Version1
// unless an extent was written at a later version.
func AppendExtents(b []byte, extents []Extent) []byte {
	codec := listCodec{hasCodings: slices.ContainsFunc(extents, func(e Extent) bool { return e.Code != CodeVersion1 })}
	if codec.hasCodings {
		b = append(b, listWithCodings)
	} else {
		b = append(b, listWithoutCodings)
	}
	b = wire.AppendInt(b, len(extents))
	for _, e := range extents {
		b = codec.appendExtent(b, e)
	}
	return b
}

// ReadExtents decodes what AppendExtents wrote. Invalid input, such as an unknown CodeID, fails d.
func ReadExtents(d *wire.Decoder) []Extent {
	kind := d.Byte()
	if kind != listWithoutCodings && kind != listWithCodings {
		d.Fail()
	}
	codec := listCodec{hasCodings: kind == listWithCodings}
	extents := make([]Extent, d.Int(d.Len()/minEncodedSize))
	for index := range extents {
		extents[index] = codec.readExtent(d)
	}
	if d.Err() != nil {
		return nil
	}
	return extents
}

const minEncodedSize = 10

// The low bits of an extent's first varint. The size is above them.
const (
	repeatsDataID = 1 << iota
	// A listWithoutCodings lacks the following bits.
	repeatsCoding
	startsGroup
)

// listCodec encodes or decodes consecutive extents, omitting what repeats.
type listCodec struct {
	hasCodings bool
	previous   Extent
}

func (c *listCodec) countFlagBits() int {
	if c.hasCodings {
		return 3
	}
	return 1
}

func (c *listCodec) appendExtent(b []byte, e Extent) []byte {
	id := e.ID[:]
	sizeAndFlags := uint64(e.Size) << c.countFlagBits()
	if GetDataID(e.ID) == GetDataID(c.previous.ID) {
		id = id[len(DataID{}):]
		sizeAndFlags |= repeatsDataID
	}
	if c.hasCodings && e.Coding == c.previous.Coding {
		sizeAndFlags |= repeatsCoding
	}
	if c.hasCodings && e.StartsGroup {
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

func (c *listCodec) readExtent(d *wire.Decoder) Extent {
	sizeAndFlags := d.Uvarint()
	shape := int(d.Byte())
	e := Extent{
		Size:        int64(sizeAndFlags >> c.countFlagBits()),
		DataShards:  shape/erasure.MaxShards + 1,
		Rotation:    shape % erasure.MaxShards,
		StartsGroup: c.hasCodings && sizeAndFlags&startsGroup != 0,
		Coding:      c.previous.Coding,
	}
	id := e.ID[:]
	if sizeAndFlags&repeatsDataID != 0 {
		id = id[copy(id, c.previous.ID[:len(DataID{})]):]
	}
	copy(id, d.Fixed(len(id)))
	if c.hasCodings && sizeAndFlags&repeatsCoding == 0 {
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
	b = wire.AppendInt(b, coding.UnitSize/blockSize)
	return coding.Members.Append(b)
}

func readCoding(d *wire.Decoder) Coding {
	coding := Coding{Code: CodeID(d.Int(int(CodeReedSolomon)))}
	if coding.Code == CodeVersion1 {
		return coding
	}
	coding.Set = d.Int(math.MaxInt32)
	coding.UnitSize = blockSize * d.Int(repairStepSize/blockSize)
	coding.Members = diskset.ReadMask(d)
	if coding.UnitSize == 0 {
		d.Fail()
	}
	return coding
}

// String identifies e in errors and logs.
func (e Extent) String() string { return fmt.Sprintf("extent id=%x", e.ID[:]) }
