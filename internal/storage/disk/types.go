// Package disk stores the records, inline shards and extent shards of one disk.
//
// A segmented, checksummed log is the source of truth. Pebble, with its WAL disabled, is an
// ordered index over the log, and an in-memory overlay holds the changes that the index lacks.
// docs/disk-format.md describes the files and the recovery rules.
package disk

import (
	"errors"
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/format/versioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

// Size limits of the Store's arguments, in bytes.
const (
	MaxKeySize    = log.MaxKeySize
	MaxHeaderSize = log.MaxHeaderSize
	MaxShardSize  = 4 << 20
	MaxStateSize  = log.MaxShardSize
	MaxOwnerSize  = 4 << 10
	MaxExtentSize = 1 << 30
)

var (
	// ErrUnformatted reports a directory without an identity file.
	ErrUnformatted = errors.New("disk is not formatted")
	// ErrOffline is wrapped, together with the cause, by every error of a failed or closed Store.
	ErrOffline error = errcode.DiskOffline
	// ErrDamaged reports a checksum failure in record headers, the index or the identity.
	ErrDamaged = device.ErrDamaged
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

// Package versioned describes these types and flags.
type (
	Version = log.Version
	Flags   = log.Flags
	Record  = log.Record
)

const (
	Tombstone  = log.Tombstone
	Marked     = log.Marked
	HasExtents = log.HasExtents
	NoShard    = log.NoShard
	Essential  = log.Essential
	HasBody    = log.HasBody
)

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
type Change = versioned.Change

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
	// LogIncomplete is set from the detection of damage in the log until TakeLostKeys and TakeLostExtents
	// have returned the affected keys. ScanLog may omit them meanwhile.
	LogIncomplete bool
}
