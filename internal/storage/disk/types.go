// Package disk stores the records, inline shards and extent shards of one disk.
//
// A segmented, checksummed log is the source of truth. Pebble, with its WAL disabled, is an
// ordered index over the log, and an in-memory overlay holds the changes that the index lacks.
// docs/disk-format.md describes the files and the recovery rules.
package disk

import (
	"cmp"
	"errors"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/scheduler"
)

// Size limits of the Store's arguments, in bytes.
const (
	MaxKeySize    = 16 << 10
	MaxHeaderSize = 64 << 10
	MaxShardSize  = 4 << 20
	MaxStateSize  = 16 << 20
	MaxOwnerSize  = 4 << 10
	MaxExtentSize = 1 << 30
)

var (
	// ErrUnformatted reports a directory without an identity file.
	ErrUnformatted = errors.New("disk is not formatted")
	// ErrOffline is wrapped, together with the cause, by every error of a failed or closed Store.
	ErrOffline error = errcode.DiskOffline
	// ErrDamaged reports a checksum failure in record headers, the index or the identity.
	ErrDamaged = errors.New("disk metadata is damaged")
	// ErrCorrupt reports a checksum failure that affects one shard only.
	ErrCorrupt error = errcode.ShardCorrupt
	// ErrBusy reports a full queue, or a lack of descriptors or kernel memory. The operation had no effect.
	ErrBusy error = errcode.DiskBusy
	// ErrFull reports that only reserved space is left. The operation had no effect.
	ErrFull error = errcode.DiskFull
	// ErrNotFound reports an extent or shard that the Store does not hold.
	ErrNotFound error = errcode.ShardNotFound
	// ErrTrimmed reports a change log position that is no longer retained.
	ErrTrimmed = errors.New("change log position is no longer retained")
)

// Identity names the position of a disk in a cluster.
type Identity struct {
	ClusterID     string
	Set, Position int
}

// Version orders the writes of one key.
type Version struct{ Token, Sequence uint64 }

// Compare returns -1, 0 or 1 if v is older than, equal to or newer than other.
func (v Version) Compare(other Version) int {
	if v.Token != other.Token {
		return cmp.Compare(v.Token, other.Token)
	}
	return cmp.Compare(v.Sequence, other.Sequence)
}

// IsZero reports whether v is the zero Version.
func (v Version) IsZero() bool { return v == Version{} }

// Flags is a bit set of record properties.
type Flags uint8

const (
	// Tombstone denotes a deletion.
	Tombstone Flags = 1 << iota
	// Marked denotes a version that is known to be committed.
	Marked
	// HasExtents denotes a record that references extents.
	HasExtents
	// NoShard denotes a version whose shard this disk does not hold.
	NoShard
	// Essential lets a Put use the reserve, for a copy that reads or votes depend on. It is not stored.
	Essential
	// HasBody denotes a version whose stored bytes are all its data shards, not one shard. It needs format.Version2.
	HasBody
)

// Record is one version of a key.
type Record struct {
	Version    Version
	Flags      Flags
	DataShards uint8
	// ShardSize is set by Put to the length of the shard, unless Flags has NoShard.
	ShardSize uint32
	// Header is opaque to the Store. Callers must not modify a returned Header.
	Header []byte

	location location
}

// ShardRef names a shard for ReadShards.
type ShardRef struct {
	Key    string
	Record Record
}

// Priority is the scheduling class of a call.
type Priority = scheduler.Class

// The priorities are described in package scheduler.
const (
	Client      = scheduler.Client
	Bulk        = scheduler.Bulk
	Heal        = scheduler.Heal
	Maintenance = scheduler.Maintenance
	Scrub       = scheduler.Scrub
)

// Cursor is a change log position within the run (one Open of the Store) that reported it.
type Cursor struct{ Run, Position uint64 }

// Change describes one Put.
type Change struct {
	Key     string
	Version Version
	Flags   Flags
}

// ExtentID names an extent.
type ExtentID [16]byte

// ExtentInfo describes this disk's shard of an extent.
type ExtentInfo struct {
	ID      ExtentID
	Size    int64
	Owner   []byte
	Created time.Time
	Fenced  bool
}

// Stats is a snapshot of a Store's gauges, and of its counters since Open.
type Stats struct {
	// CapacityBytes and FreeBytes describe the filesystem; FreeBytes excludes the reserve.
	// UsedBytes is the size of this Store's log, index and extent files.
	CapacityBytes, FreeBytes, UsedBytes uint64
	// ExtentBytes is the size of the extent shards at the last checkpoint.
	ExtentBytes uint64
	// RecordCount is an estimate.
	RecordCount uint64
	// Reads and ReadBytes cover the log and extent files. IndexReads counts block cache misses.
	Reads, ReadBytes, IndexReads uint64
	Writes, WrittenBytes, Fsyncs uint64
	// Latencies are exponentially weighted moving averages.
	ReadLatency, FsyncLatency time.Duration
	// CorruptCount counts shard checksum failures.
	CorruptCount uint64
	// ReclaimedBytes counts log bytes freed by compaction.
	ReclaimedBytes uint64
	// LogIncomplete is set from the detection of damage in the log until TakeLostKeys has returned
	// the affected keys. ScanLog may omit them meanwhile.
	LogIncomplete bool
}
