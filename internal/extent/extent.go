// Package extent defines extents, the immutable erasure-coded runs of bytes in which large objects are
// stored: their encoding in a record, the disk and offset of each byte, and the block checksums. It does
// no I/O. docs/extent-format.md describes the formats.
//
// Each of its subpackages imports only earlier ones: message (requests to a disk), fetch (reads from
// several disks), localshard (one local disk), repair, server (a disk's handlers) and client (the gateway).
package extent

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"skerry/internal/format/diskset"
	"skerry/internal/storage/disk"
)

// MaxSize is the largest number of object bytes in one extent. It bounds the
// data that must be re-encoded when a disk fails during an upload.
const MaxSize = 128 << 20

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

// NewExtentID returns a random ID that starts with dataID.
func NewExtentID(dataID DataID) disk.ExtentID {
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
	Members diskset.Mask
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
// layout: no slot moved while format.Version1 was written.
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

// String identifies e in errors and logs.
func (e Extent) String() string { return fmt.Sprintf("extent id=%x", e.ID[:]) }

// ListIDs returns the ID of each of extents.
func ListIDs(extents []Extent) []disk.ExtentID {
	ids := make([]disk.ExtentID, len(extents))
	for index, e := range extents {
		ids[index] = e.ID
	}
	return ids
}
