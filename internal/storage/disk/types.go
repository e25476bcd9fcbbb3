package disk

import (
	"time"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
)

// Size limits of the Store's arguments, in bytes.
const (
	MaxKeySize    = log.MaxKeySize
	MaxHeaderSize = log.MaxHeaderSize
	MaxShardSize  = tablestore.MaxShardSize
	MaxStateSize  = tablestore.MaxStateSize
	MaxParentSize = shardstore.MaxParentSize
	MaxExtentSize = shardstore.MaxExtentSize
)

var (
	// ErrUnformatted reports a directory without an identity file.
	ErrUnformatted = volume.ErrUnformatted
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
	// ErrIndexLacksSpace reports a stop for a rebuild of the index that frees space. It is no fault of the disk.
	ErrIndexLacksSpace = tablestore.ErrIndexLacksSpace
	// ErrTrimmed reports a change log position that is no longer retained.
	ErrTrimmed = tablestore.ErrTrimmed
)

// The parts of a Store describe these types.
type (
	Identity     = volume.Identity
	Cursor       = tablestore.Cursor
	ShardRef     = tablestore.ShardRef
	MeasureFunc  = tablestore.MeasureFunc
	Totals       = tablestore.Totals
	ExtentID     = shardstore.ExtentID
	ExtentInfo   = shardstore.ExtentInfo
	ExtentRead   = shardstore.ExtentRead
	ExtentWriter = shardstore.ExtentWriter
	NewShard     = shardstore.NewShard
	WholeShard   = shardstore.WholeShard
)

// Priority is the scheduling class of a call.
type Priority = scheduler.Class

// The priorities are described in package scheduler.
const (
	Client      = scheduler.Client
	Bulk        = scheduler.Bulk
	Heal        = scheduler.Heal
	Maintenance = scheduler.Maintenance
	Sweep       = scheduler.Sweep
)

// Stats is a snapshot of a Store's gauges, and of its counters since Open.
type Stats struct {
	// CapacityBytes and FreeBytes describe the filesystem; FreeBytes excludes the reserve.
	// UsedBytes is the size of this Store's log, index and extent files.
	CapacityBytes, FreeBytes, UsedBytes uint64
	// ExtentBytes is the size of the extent shards at the last checkpoint.
	ExtentBytes uint64
	// AccountedBytes sums the accounts of Options.MeasureRecord, and DeadShardBytes the shards in the log that are no
	// longer referenced. Both are those of the last checkpoint.
	AccountedBytes, DeadShardBytes uint64
	// IndexBytes is the size of the index. If that is on a hard disk, IndexMemoryBytes is the value of Options,
	// and IndexEvictedBytes how much of the index the last check had to read again. Otherwise both are 0.
	IndexBytes, IndexMemoryBytes, IndexEvictedBytes uint64
	// RecordCount is an estimate.
	RecordCount uint64
	// Reads and ReadBytes cover the log and extent files. IndexReads counts block cache misses.
	Reads, ReadBytes, IndexReads uint64
	// IndexLookups counts the keys that were looked up individually, and IndexSeeks the IndexReads that a hard disk had to serve.
	IndexLookups, IndexSeeks     uint64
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
	// IsFlashFull is set while flash has no space for new data. FreeBytes is then 0.
	IsFlashFull bool
}
