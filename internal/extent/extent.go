// Package extent stores large objects as immutable erasure-coded extents. It
// contains both the gateway side (streaming writes, range reads, confirmation)
// and the disk side (handlers, verification, repair). docs/extent-format.md
// describes the formats.
package extent

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"skerry/internal/base/erasure"
	"skerry/internal/base/wire"
	"skerry/internal/storage/disk"
)

// MaxSize is the largest number of object bytes in one extent. It bounds the
// data that must be re-encoded when a disk fails during an upload.
const MaxSize = 128 << 20

// formatVersion covers the list encoding, the stripe layout and the block checksums.
const formatVersion = 2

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

// Extent describes consecutive bytes of an object. Every disk of the object's
// set holds one shard of it, or receives one by healing.
type Extent struct {
	ID         disk.ExtentID
	Size       int64 // object bytes, from 1 to MaxSize
	DataShards int
	Rotation   int // position in the set of shard index 0
}

// SumSizes returns the number of object bytes in extents.
func SumSizes(extents []Extent) int64 {
	var size int64
	for _, e := range extents {
		size += e.Size
	}
	return size
}

// AppendExtents appends the encoding of extents: 10 bytes, plus at most 14 for
// each extent that has the same DataID as its predecessor.
func AppendExtents(b []byte, extents []Extent) []byte {
	b = wire.AppendInt(append(b, formatVersion), len(extents))
	var previous DataID
	for _, e := range extents {
		b = appendExtent(b, e, previous)
		previous = GetDataID(e.ID)
	}
	return b
}

// ReadExtents decodes what AppendExtents wrote. Invalid input fails d.
func ReadExtents(d *wire.Decoder) []Extent {
	if d.Byte() != formatVersion {
		d.Fail()
	}
	extents := make([]Extent, d.Int(d.Len()/minEncodedSize))
	var previous DataID
	for index := range extents {
		extents[index] = readExtent(d, previous)
		previous = GetDataID(extents[index].ID)
	}
	if d.Err() != nil {
		return nil
	}
	return extents
}

const minEncodedSize = 10

// appendExtent omits the extent's DataID if it equals previous.
func appendExtent(b []byte, e Extent, previous DataID) []byte {
	id, sizeAndFlag := e.ID[:], uint64(e.Size)<<1
	if GetDataID(e.ID) == previous {
		id, sizeAndFlag = id[len(previous):], sizeAndFlag|1
	}
	b = wire.AppendUvarint(b, sizeAndFlag)
	b = append(b, byte((e.DataShards-1)*erasure.MaxShards+e.Rotation))
	return append(b, id...)
}

func readExtent(d *wire.Decoder, previous DataID) Extent {
	sizeAndFlag, code := d.Uvarint(), int(d.Byte())
	e := Extent{Size: int64(sizeAndFlag >> 1), DataShards: code/erasure.MaxShards + 1, Rotation: code % erasure.MaxShards}
	id := e.ID[:]
	if sizeAndFlag&1 != 0 {
		id = id[copy(id, previous[:]):]
	}
	copy(id, d.Fixed(len(id)))
	if e.Size < 1 || e.Size > MaxSize {
		d.Fail()
	}
	return e
}

// String identifies e in errors and logs.
func (e Extent) String() string { return fmt.Sprintf("extent id=%x", e.ID[:]) }
