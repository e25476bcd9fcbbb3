// Package tablestore keeps the tables of versioned keys of one disk: records with their inline shards,
// state values, and the rows of package shardstore.
//
// The log of package wal is the source of truth. Pebble, with its own WAL disabled, is an ordered index
// over that log, and an in-memory overlay holds the changes that the index lacks. A checkpoint moves the
// overlay into the index, and compaction reclaims the space of the log.
package tablestore

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"

	"skerry/internal/base/worker"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
	"skerry/internal/storage/wal"
)

// Size limits of the Store's arguments, in bytes. Package log has those of keys and headers.
const (
	MaxShardSize = 4 << 20
	MaxStateSize = log.MaxShardSize
)

// Options configures a Store. disk.Options describes the fields that it shares.
type Options struct {
	Cache *pebble.Cache
	// MaxOpenTables bounds the descriptors of the index.
	MaxOpenTables      int
	IndexMemoryBytes   int64
	SegmentSize        int64
	CheckpointKeyCount int
	CheckpointBytes    int64
	CheckpointInterval time.Duration
	MinArchivedChanges int64
	MaxPendingBytes    int64
	MeasureRecord      MeasureFunc
	DescribeExtent     DescribeFunc
	// ObserveAwaitedPut follows each Put that has a callback, and returns how long its commit may be delayed.
	ObserveAwaitedPut           func(revisioned.Flags) time.Duration
	OnIndexLoad, OnIndexRebuild func(fraction float64)
}

// Store holds the tables of one disk. After Recover it is safe for concurrent use.
type Store struct {
	options      Options
	volume       *volume.Volume
	device       *device.Device
	log          *wal.Log
	index        *index.Index
	preloader    *index.Preloader
	runID        uint64
	accountCache accountCache

	checkpointSignal, compactionSignal worker.Wakeup
	checkpointRequests                 chan checkpointRequest
	erasureRequests                    chan erasureRequest

	// compactedRowBytes, if set, is summary.replacedRowBytes from when the index last had no obsolete rows.
	// After Recover, only the compaction goroutine uses it.
	compactedRowBytes *int64

	// mutex protects the following fields. It is held while an entry is appended to the log, so the overlay
	// has the order of the log. It is never held during I/O.
	mutex   sync.Mutex
	changes recentChanges
	history history
	damage  logDamage
	state   map[string][]byte
	// The current records are snapshot, then frozen (which a checkpoint is moving into the index),
	// then active (the entries from activeStart on).
	snapshot       *index.Snapshot
	frozen, active *overlay
	activeStart    uint64
	summary        summary
	indexBytes     uint64
	// prefetchedRows has rows of snapshot by their index keys, and nil for an absent one. It is nil unless compaction needs it.
	prefetchedRows map[string][]byte
	// indexTableBytes is the part of indexBytes in current tables.
	indexTableBytes int64
	// accountedBytes and deadShardBytes are sums over summary.
	accountedBytes, deadShardBytes int64
	// maxLogSize is the size at which the log may exceed its garbage limit.
	maxLogSize int64
	// checkpointLogSize is the size of the part of the log from which maxLogSize was computed.
	checkpointLogSize int64
	// history.logIncomplete concerns only the segments that start before incompleteLogEnd, the end of the log at incompleteLogTime.
	incompleteLogEnd  uint64
	incompleteLogTime time.Time
	// usedStartAllowance is at most startAllowance.
	usedStartAllowance int64
}

// New does no I/O.
func New(v *volume.Volume, entries *wal.Log, options Options) *Store {
	return &Store{
		options:            options,
		volume:             v,
		device:             v.Device,
		log:                entries,
		runID:              rand.Uint64() | 1,
		accountCache:       accountCache{lock: semaphore.NewWeighted(1)},
		checkpointSignal:   worker.NewWakeup(),
		compactionSignal:   worker.NewWakeup(),
		checkpointRequests: make(chan checkpointRequest),
		erasureRequests:    make(chan erasureRequest),
		state:              map[string][]byte{},
		active:             &overlay{},
	}
}

// Run writes checkpoints, compacts the log and keeps the index in memory until the device stops.
func (s *Store) Run() {
	var workers sync.WaitGroup
	workers.Go(s.runCheckpointer)
	workers.Go(s.runCompactor)
	workers.Go(func() { s.preloader.Run(s.index) })
	workers.Wait()
}

// OpenNewIndexTables is index.Index.OpenNewTables.
func (s *Store) OpenNewIndexTables() error { return s.index.OpenNewTables() }

// CloseIndex waits for running reads. It must follow the return of Run, or a failure of Recover.
func (s *Store) CloseIndex() {
	if s.index != nil {
		s.snapshot.Release()
		s.index.Close()
		s.index = nil
		s.snapshot = nil
	}
}

// Usage describes the content of a Store. disk.Stats describes the fields that it shares.
type Usage struct {
	RecordCount, ExtentBytes uint64
	// ExtentFileBytes is the part of ExtentBytes outside the log.
	ExtentFileBytes                                 uint64
	AccountedBytes, DeadShardBytes                  uint64
	IndexBytes, IndexMemoryBytes, IndexEvictedBytes uint64
	LogIncomplete                                   bool
	// LogReproducesIndex is false if a rebuild of the index would count as a loss of records.
	LogReproducesIndex bool
}

// GetUsage does no I/O. Its counts lag until the next checkpoint.
func (s *Store) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	usage := Usage{
		RecordCount:        uint64(max(s.summary.recordCount, int64(len(s.active.tables[log.RecordTable].byKey)))),
		ExtentBytes:        uint64(s.summary.sumExtentBytes()),
		ExtentFileBytes:    uint64(s.summary.extentFileBytes),
		AccountedBytes:     uint64(s.accountedBytes),
		DeadShardBytes:     uint64(s.deadShardBytes),
		IndexBytes:         s.indexBytes,
		LogIncomplete:      s.damage.hasUnreportedKeys(),
		LogReproducesIndex: !s.history.logIncomplete,
	}
	if s.preloader.IsRequired() {
		usage.IndexMemoryBytes = uint64(s.options.IndexMemoryBytes)
		usage.IndexEvictedBytes = uint64(s.preloader.GetEvictedBytes())
	}
	return usage
}
