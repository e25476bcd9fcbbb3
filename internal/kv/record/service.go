// Package record provides linearizable reads and conditional writes of single
// keys. Each server is a gateway, which forwards a key's requests to a preferred
// holder, and a holder, which keeps the key's majority lock and newest version.
package record

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"skerry/internal/base/erasure"
	"skerry/internal/base/lru"
	"skerry/internal/base/stall"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/replica"
)

const (
	defaultCacheBytes = 512 << 20
	// keyOverheadBytes approximates a cached key's memory, with its entries in the lock tables.
	keyOverheadBytes  = 2 << 10
	cachedTicketCount = 4096
	drainPollInterval = 10 * time.Millisecond
)

// Options configures a Service.
type Options struct {
	Transport *transport.Transport
	Topology  *topology.Topology
	Locks     *lock.Service
	Replicas  *replica.Service
	// CacheBytes bounds cached locks and data. The default is 512 MiB.
	CacheBytes int64
	Logger     *slog.Logger
}

// Service is one server's gateway and holder.
type Service struct {
	transport *transport.Transport
	locks     *lock.Service
	replicas  *replica.Service
	sets      []*quorum.Set
	codec     *erasure.Codec
	clock     *stall.Monitor
	counters  counters

	// Gateway state.
	pending     pendingWrites
	tickets     *lru.Cache[Key, heldTicket]
	values      *lru.Cache[Key, Value]
	purgeEpochs []atomic.Uint64 // by set, from tickets

	// Holder state.
	keys       *lru.Cache[Key, *keyState]
	ended      endedWrites
	workers    worker.Pool
	isDraining atomic.Bool
	latency    struct{ grant, validate, fetch, healFetch, scan quorum.LatencyEstimator }
}

// NewService registers the record methods on the transport.
func NewService(options Options) *Service {
	cacheBytes := cmp.Or(options.CacheBytes, defaultCacheBytes)
	gatewayBytes := cacheBytes / 8
	s := &Service{
		transport: options.Transport, locks: options.Locks, replicas: options.Replicas, sets: options.Replicas.Sets(),
		codec: erasure.NewCodec(options.Topology.Geometry.DiskCount), clock: options.Transport.Stalls(),
		pending: pendingWrites{origin: rand.Uint64()}, purgeEpochs: make([]atomic.Uint64, len(options.Topology.Sets)),
		tickets: lru.New[Key, heldTicket](cachedTicketCount, nil),
		values:  lru.New[Key, Value](gatewayBytes, nil),
		keys:    lru.New[Key](cacheBytes-gatewayBytes, (*keyState).evict),
		ended:   endedWrites{oldestPending: map[uint64]uint64{}},
	}
	s.transport.Handle(methodForward, s.handleForward)
	s.transport.Handle(replica.MethodRevoke, s.handleRevoke)
	s.replicas.Recover = func(ctx context.Context, set int, name string) {
		if _, err := s.Rewrite(ctx, Key{set, name}); err != nil {
			options.Logger.Debug("recovery ended", "set", set, "key", name, "result", err)
		}
	}
	return s
}

// Drain sends further requests to other holders, and returns once this server has
// released its locks or ctx has ended. The server still works as a gateway.
func (s *Service) Drain(ctx context.Context) {
	s.isDraining.Store(true)
	for _, state := range s.keys.Values() {
		state.evict()
	}
	for s.counters.heldLocks.Load() > 0 && ctx.Err() == nil {
		time.Sleep(drainPollInterval)
	}
}

// Close waits for the holder's running batches.
func (s *Service) Close() {
	s.isDraining.Store(true)
	s.workers.Close()
}
