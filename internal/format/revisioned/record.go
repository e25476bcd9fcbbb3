// Package revisioned defines the revisions of a record as a disk stores them and as its replies report them.
package revisioned

import "cmp"

// Revision orders the writes of one key.
type Revision struct{ Token, Sequence uint64 }

// Compare returns -1, 0 or 1 if v is older than, equal to or newer than other.
func (v Revision) Compare(other Revision) int {
	if v.Token != other.Token {
		return cmp.Compare(v.Token, other.Token)
	}
	return cmp.Compare(v.Sequence, other.Sequence)
}

// IsZero reports whether v is the zero Revision.
func (v Revision) IsZero() bool { return v == Revision{} }

// Flags is a bit set of record properties.
type Flags uint8

const (
	// Tombstone denotes a deletion.
	Tombstone Flags = 1 << iota
	// Marked denotes a revision that is known to be committed.
	Marked
	// HasExtents denotes a record that references extents.
	HasExtents
	// NoShard denotes a revision whose shard this disk does not hold.
	NoShard
	// Essential lets a Put use the reserve, for a copy that reads or votes depend on. It is not stored.
	Essential
	// HasBody denotes a revision whose stored bytes are all its data shards, not one shard.
	HasBody
	// Versioned denotes a header with the fields of an object version. It needs format.Version5.
	Versioned
	// DeleteMarker denotes a live record whose key has versions, but no current object.
	DeleteMarker
)

// Record is one revision of a key.
type Record struct {
	Revision   Revision
	Flags      Flags
	DataShards uint8
	// ShardSize is set by Put to the length of the shard, unless Flags has NoShard.
	ShardSize uint32
	// Header is opaque to the Store. Callers must not modify a returned Header.
	Header []byte

	// Location is set when the record is appended or decoded.
	Location Location
}

// Location identifies the log entry that holds a record.
type Location struct {
	Position uint64
	Size     uint32
	// HasMark is set if that entry itself has the Marked flag.
	HasMark bool
}

func (l Location) GetEnd() uint64 { return l.Position + uint64(l.Size) }

// Change identifies a revision that was stored under Key.
type Change struct {
	Key      string
	Revision Revision
	Flags    Flags
}
