// Package shardstore keeps one disk's shards of extents. Small shards are entries of the log, and others are
// in containers. legacy.go reads those of format version 1. Each shard has a row in package tablestore,
// which is appended only after the shard's bytes are durable.
package shardstore

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"skerry/internal/storage/container"
	"skerry/internal/storage/device"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
	"skerry/internal/storage/wal"
)

// Size limits of the Store's arguments, in bytes.
const (
	MaxParentSize = 4 << 10
	MaxExtentSize = 1 << 30
)

// ExtentID names an extent.
type ExtentID = tablestore.ExtentID

// ExtentInfo describes this disk's shard of an extent.
type ExtentInfo struct {
	ID          ExtentID
	Size        int64
	Parent      []byte
	Created     time.Time
	Quarantined bool
}

// Store holds the extent shards of one disk. It is safe for concurrent use.
type Store struct {
	volume        *volume.Volume
	device        *device.Device
	log           *wal.Log
	tables        tablestore.Tables
	containerSize int64

	writer   *container.Writer
	creation singleflight.Group
	// reclaimCount rises before the reclaimer punches holes, so that a read can detect the race.
	reclaimCount atomic.Uint64
	// startedRoundCount counts the rounds of Run, and lastCompleteRound is the number of the latest without an error.
	startedRoundCount, lastCompleteRound atomic.Uint64
	// lacksHoles is set once the filesystem has refused to punch a hole.
	lacksHoles atomic.Bool
	// reclaimAfter is nil until DeferReclamation is called.
	reclaimAfter atomic.Pointer[time.Time]
	// hasSmallWrites is set by an awaited write of a record without extents, and cleared by each flush.
	hasSmallWrites atomic.Bool

	// uploads has a channel for the ID of each whole shard that an upload is storing. It is closed at the end.
	uploads sync.Map

	// mutex protects the following fields. It may be acquired within a tablestore.Mutation, but is never held
	// during another call of tables, or during I/O.
	mutex     sync.Mutex
	allocator container.Allocator
	cadence   container.Cadence
	// createdCount is the number of containers that this run has activated.
	createdCount int
}

// New does no I/O. segmentSize is that of wal.Options.
func New(v *volume.Volume, entries *wal.Log, tables tablestore.Tables, segmentSize int64) *Store {
	s := &Store{
		volume: v, device: v.Device, log: entries, tables: tables,
		containerSize: min(segmentsPerContainer*segmentSize, container.MaxSize),
	}
	s.writer = container.NewWriter(containerDevice{store: s})
	return s
}
