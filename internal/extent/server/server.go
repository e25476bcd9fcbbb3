// Package server is the disk side of the extent protocol. It admits each request to a local disk, holds
// the shards of unfinished uploads, and queues the damage that a request finds for repair.
package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"skerry/internal/base/growing"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent/message"
	"skerry/internal/extent/readcache"
	"skerry/internal/extent/repair"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/storage/disk"
)

// Disks finds this server's attached disks. Its methods return nil for a set without one.
type Disks interface {
	Store(set int) *disk.Store
	RepairQueue(set int) *repairqueue.Queue
}

// Options configures a Server.
type Options struct {
	Transport     *transport.Transport
	Sets          *quorum.Sets
	Disks         Disks
	Reconstructor *repair.Reconstructor
	// CacheBytes bounds the cached blocks of all disks. With 0, reads are neither cached nor combined.
	CacheBytes int64
	// UploadIdleTimeout replaces message.UploadIdleTimeout unless it is 0.
	UploadIdleTimeout time.Duration
	// MaxQueuedBytes replaces defaultMaxQueuedBytes unless it is 0.
	MaxQueuedBytes int64
}

// Server answers the requests about the extent shards on this server's disks.
type Server struct {
	transport     *transport.Transport
	sets          *quorum.Sets
	disks         Disks
	reconstructor *repair.Reconstructor
	cache         *readcache.Cache
	states        growing.Array[atomic.Pointer[diskState]] // by set; nil where this server has no disk

	uploadIdleTimeout time.Duration
	maxQueuedBytes    int64

	damagedShards atomic.Uint64
	openWriters   atomic.Int64

	lifetime context.Context
	cancel   context.CancelFunc
	workers  worker.Pool
}

// New registers the handlers, so it must precede Transport.Start.
func New(options Options) *Server {
	s := &Server{transport: options.Transport, sets: options.Sets, disks: options.Disks, reconstructor: options.Reconstructor}
	s.cache = readcache.New(options.CacheBytes)
	s.uploadIdleTimeout = cmp.Or(options.UploadIdleTimeout, message.UploadIdleTimeout)
	s.maxQueuedBytes = cmp.Or(options.MaxQueuedBytes, defaultMaxQueuedBytes)
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	options.Sets.Layout.AddPreparer(s.addDiskStates)
	s.registerHandlers()
	return s
}

func (s *Server) addDiskStates(layout *topology.Topology) {
	for _, set := range layout.Sets {
		if _, isMember := set.FindPosition(s.transport.Self()); isMember && s.getDiskState(set.Index) == nil {
			s.states.At(set.Index).Store(s.newDiskState(nil))
		}
	}
}

func (s *Server) getDiskState(set int) *diskState { return s.states.At(set).Load() }

// Close stops background work and aborts uncommitted shards.
func (s *Server) Close() {
	s.cancel()
	s.workers.Close()
	s.cache.Close()
}

// Stats holds a Server's counters since its start.
type Stats struct {
	DamagedShardCount uint64 // requests that found a local shard missing or corrupt
	OpenWriterCount   int    // uncommitted shards on local disks
	Cache             readcache.Stats
}

// Stats returns the current counters.
func (s *Server) Stats() Stats {
	return Stats{DamagedShardCount: s.damagedShards.Load(), OpenWriterCount: int(s.openWriters.Load()), Cache: s.cache.GetStats()}
}
