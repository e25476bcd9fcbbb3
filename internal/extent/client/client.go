// Package client is the gateway side of the extent protocol: streaming writes, their confirmation,
// range reads with read-ahead, and the removal of garbage.
package client

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/erasure"
	"skerry/internal/base/growing"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/fetch"
	"skerry/internal/extent/message"
	"skerry/internal/kv/lock"
)

const (
	defaultMemoryBytes = 2 << 30
	// minMemoryBytes leaves writes the memory for one encoded stripe.
	minMemoryBytes = 2 * erasure.MaxShards * extent.DefaultUnitSize
)

// Options configures a Client.
type Options struct {
	Transport *transport.Transport
	Sets      *quorum.Sets
	Locks     *lock.Manager
	Fetcher   *fetch.Fetcher
	// MemoryBytes bounds the gateway's buffers: half for uploads, which wait for
	// memory, and half for read-ahead, which shrinks. Zero selects 2 GiB.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Client writes, reads and removes extents on the disks of any set. It is safe for concurrent use.
type Client struct {
	transport *transport.Transport
	caller    *message.Caller
	fetcher   *fetch.Fetcher
	sets      *quorum.Sets
	geometry  topology.Geometry
	locks     *lock.Manager
	logger    *slog.Logger
	codecs    extent.Codecs
	unitSize  int // of new extents

	// Separate budgets keep a copy, whose read feeds a write, from deadlocking.
	writeMemory *uploadMemory
	readMemory  *semaphore.Weighted
	// prefetchingCount downloads share the readCapacity bytes of readMemory.
	readCapacity     int64
	prefetchingCount atomic.Int64
	// uncopiedWrites bounds the downloads that pass a whole reply buffer to their client.
	uncopiedWrites *semaphore.Weighted

	credits  growing.Array[diskWindows]             // by set
	absences growing.Array[atomic.Pointer[absence]] // by set

	setPins growing.Array[setPin] // by set

	writtenBytes, readBytes, reencoded atomic.Uint64

	lifetime context.Context
	cancel   context.CancelFunc
	workers  worker.Pool
}

// New returns a Client, which needs Close.
func New(options Options) *Client {
	memoryBytes := max(cmp.Or(options.MemoryBytes, defaultMemoryBytes), minMemoryBytes)
	geometry := options.Sets.Layout.Current().Geometry
	c := &Client{
		transport:      options.Transport,
		caller:         message.NewCaller(options.Transport, options.Sets),
		fetcher:        options.Fetcher,
		sets:           options.Sets,
		geometry:       geometry,
		locks:          options.Locks,
		logger:         cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		codecs:         extent.NewCodecs(geometry.DiskCount),
		unitSize:       extent.DefaultUnitSize,
		uncopiedWrites: semaphore.NewWeighted(maxUncopiedWrites),
		writeMemory:    newUploadMemory(memoryBytes / 2),
		readMemory:     semaphore.NewWeighted(memoryBytes / 2),
		readCapacity:   memoryBytes / 2,
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	return c
}

// Close stops background work.
func (c *Client) Close() {
	c.cancel()
	c.workers.Close()
}

// Stats holds a Client's counters since its start.
type Stats struct {
	WrittenBytes   uint64 // object bytes stored by this gateway
	ReadBytes      uint64 // object bytes delivered by this gateway
	ReencodedCount uint64 // extents encoded again because a disk failed
}

// Stats returns the current counters.
func (c *Client) Stats() Stats {
	return Stats{WrittenBytes: c.writtenBytes.Load(), ReadBytes: c.readBytes.Load(), ReencodedCount: c.reencoded.Load()}
}
