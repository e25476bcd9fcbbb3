package extent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/erasure"
	"skerry/internal/base/growing"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/replica"
)

var (
	// ErrUnavailable reports that too few disks stored or returned a shard. The
	// error also wraps each disk's failure, such as disk.ErrFull.
	ErrUnavailable = errors.New("too few extent shards are available")
	// ErrNotDurable reports that Confirm found too few shards of an extent and
	// could not repair them. Reencode produces extents that can be confirmed.
	ErrNotDurable = errors.New("extent is durable on too few disks")
	// ErrFenced accompanies ErrNotDurable when garbage collection has fenced shards.
	ErrFenced = errors.New("extent is fenced by garbage collection")
)

const (
	defaultMemoryBytes = 2 << 30
	// minMemoryBytes leaves writes the memory for one encoded stripe.
	minMemoryBytes = 2 * erasure.MaxShards * defaultUnitSize
)

// Options configures a Service.
type Options struct {
	Transport *transport.Transport
	Layout    *topology.Tracker
	Locks     *lock.Service
	Replicas  *replica.Service
	// Gate selects the coding of new extents.
	Gate *format.Gate
	// MemoryBytes bounds the gateway's buffers: half for uploads, which wait for
	// memory, and half for read-ahead, which shrinks. Zero selects 2 GiB.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Service is one server's part of the extent protocol.
type Service struct {
	transport *transport.Transport
	sets      *quorum.Sets
	geometry  topology.Geometry
	locks     *lock.Service
	replicas  *replica.Service
	logger    *slog.Logger
	gate      *format.Gate
	codecs    [erasure.MaxShards + 1]*erasure.Codec // by total shard count

	// Separate budgets keep a copy, whose read feeds a write, from deadlocking.
	writeMemory *uploadMemory
	readMemory  *semaphore.Weighted
	// uncopiedWrites bounds the downloads that pass a whole reply buffer to their client.
	uncopiedWrites *semaphore.Weighted
	repairMemory   *semaphore.Weighted

	smallReads, bulkReads *readPolicy
	healReads             *readPolicy
	disks                 growing.Array[atomic.Pointer[localDisk]] // by set; nil where this server has no disk
	rotatingDisks         growing.Array[atomic.Uint32]             // by set, a quorum.Mask from the latest replies to reads
	counters              counters

	uploadIdleTimeout time.Duration
	unitSize          int // of new extents

	lifetime context.Context
	cancel   context.CancelFunc
	workers  worker.Pool
}

// NewService registers the disk-side handlers, so it must precede Transport.Start.
func NewService(options Options) *Service {
	memoryBytes := max(cmp.Or(options.MemoryBytes, defaultMemoryBytes), minMemoryBytes)
	s := &Service{
		transport:      options.Transport,
		sets:           options.Replicas.Sets(),
		geometry:       options.Layout.Current().Geometry,
		locks:          options.Locks,
		replicas:       options.Replicas,
		logger:         cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		gate:           options.Gate,
		uncopiedWrites: semaphore.NewWeighted(maxUncopiedWrites),
		writeMemory:    newUploadMemory(memoryBytes / 2),
		readMemory:     semaphore.NewWeighted(memoryBytes / 2),
		repairMemory:   semaphore.NewWeighted(maxRepairBytes),
		smallReads:     &readPolicy{class: transport.Small, minHedgeDelay: 10 * time.Millisecond, minRotatingHedgeDelay: 50 * time.Millisecond},
		bulkReads:      &readPolicy{class: transport.Bulk, minHedgeDelay: 100 * time.Millisecond, minRotatingHedgeDelay: 400 * time.Millisecond},
		healReads:      &readPolicy{class: transport.Heal, minHedgeDelay: 2 * time.Second},

		uploadIdleTimeout: defaultUploadIdleTimeout,
		unitSize:          defaultUnitSize,
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	options.Layout.AddPreparer(s.addLocalDisks)
	for shardCount := 1; shardCount <= s.geometry.DiskCount; shardCount++ {
		s.codecs[shardCount] = erasure.NewCodec(shardCount)
	}
	s.registerHandlers()
	return s
}

func (s *Service) addLocalDisks(layout *topology.Topology) {
	for _, set := range layout.Sets {
		if _, isMember := set.FindPosition(s.transport.Self()); isMember && s.getLocalDisk(set.Index) == nil {
			s.disks.At(set.Index).Store(newLocalDisk())
		}
	}
}

func (s *Service) getLocalDisk(set int) *localDisk { return s.disks.At(set).Load() }

// Close stops background work and aborts uncommitted shards.
func (s *Service) Close() {
	s.cancel()
	s.workers.Close()
}

func (s *Service) findServer(set, position int) int { return s.sets.Get(set).Servers[position] }

func (s *Service) getCodec(e Extent) *erasure.Codec {
	return s.codecs[e.getMembers(s.geometry.DiskCount).Count()]
}

// hasRotatingDisks reports whether reads from set cost seeks. A disk finds that out only after several reads.
func (s *Service) hasRotatingDisks(set int) bool {
	return quorum.Mask(s.rotatingDisks.At(set).Load()).Count() > s.geometry.ParityCount
}

func (s *Service) recordRotation(set, position int, isRotating bool) {
	bit := uint32(quorum.MaskOf(position))
	if isRotating {
		s.rotatingDisks.At(set).Or(bit)
	} else {
		s.rotatingDisks.At(set).And(^bit)
	}
}

type counters struct {
	writtenBytes, readBytes, hedgedReads, degradedReads, reencoded atomic.Uint64
	damagedShards, repairedShards, repairedBytes                   atomic.Uint64
	openWriters                                                    atomic.Int64
}

// Stats holds a Service's counters since its start.
type Stats struct {
	WrittenBytes       uint64 // object bytes stored by this gateway
	ReadBytes          uint64 // object bytes delivered by this gateway
	HedgedReadCount    uint64 // shard reads that were late enough to ask other disks
	DegradedReadCount  uint64 // shard ranges that a client read decoded from parity
	ReencodedCount     uint64 // extents encoded again because a disk failed
	DamagedShardCount  uint64 // reads that found a local shard missing or corrupt
	RepairedShardCount uint64
	RepairedBytes      uint64
	OpenWriterCount    int // uncommitted shards on local disks
}

// Stats returns the current counters.
func (s *Service) Stats() Stats {
	return Stats{
		WrittenBytes:       s.counters.writtenBytes.Load(),
		ReadBytes:          s.counters.readBytes.Load(),
		HedgedReadCount:    s.counters.hedgedReads.Load(),
		DegradedReadCount:  s.counters.degradedReads.Load(),
		ReencodedCount:     s.counters.reencoded.Load(),
		DamagedShardCount:  s.counters.damagedShards.Load(),
		RepairedShardCount: s.counters.repairedShards.Load(),
		RepairedBytes:      s.counters.repairedBytes.Load(),
		OpenWriterCount:    int(s.counters.openWriters.Load()),
	}
}
