// Package bodycache keeps the bodies of small objects on a server's flash device, so that reading one again costs no seek.
//
// The cache is a queue of append-only segment files, of which the oldest is deleted first. Each entry is authenticated
// together with its whole key, so every fault of the device or of the index in memory is a miss. No write is synced.
// journal/flash-body-cache.md has the alternatives.
package bodycache

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

const (
	// DirectoryName is the cache's subdirectory of a server's flash directory.
	DirectoryName = "body-cache"
	// MaxBodySize excludes bodies whose transfer takes a hard disk longer than a seek.
	MaxBodySize = 1 << 20

	// readTimeout is about the duration of a read from a busy hard disk.
	readTimeout = 50 * time.Millisecond
	// maxRunningReads bounds the threads and descriptors that a hung device can take.
	maxRunningReads = 32
	// Pending bodies are written once they have batchBytes. Beyond maxPendingBytes, further ones are dropped.
	batchBytes      = 1 << 20
	maxPendingBytes = 16 << 20
	// closeTimeout bounds the wait for a hung device.
	closeTimeout = 5 * time.Second
)

var errClosed = errors.New("the body cache is closed")

// Options configures a Cache. All fields are required.
type Options struct {
	FS vfs.FS
	// FlashDirectory is the parent of DirectoryName. The cache is empty while it is absent.
	FlashDirectory string
	// Secret determines the keys of the segments. Those of another secret are deleted.
	Secret []byte
	// MaxAge is the time after which a stored body has left the device.
	MaxAge time.Duration
	// MaxIndexBytes bounds the memory, of which an entry takes 8 bytes.
	MaxIndexBytes int64
	// GetReservedBytes returns the free space below which the device's other users are restricted.
	GetReservedBytes func() int64
	// MayWrite reports whether new bodies may be stored.
	MayWrite func() bool
	Logger   *slog.Logger
}

// Cache is safe for concurrent use. A nil Cache is always empty.
type Cache struct {
	options  Options
	hashSeed uint64

	readPermits   chan struct{}
	batchIsFull   chan struct{}
	clearRequests chan chan<- error
	closing       chan struct{}
	closed        chan struct{}

	hitCount, missCount, readErrorCount, writtenBytes atomic.Uint64
	storedBytes                                       atomic.Int64

	mutex        sync.Mutex // guards the following fields; never held during I/O
	index        index      // only the writer adds and removes segments
	pending      map[string][]byte
	pendingBytes int
}

// Start returns at once. The entries of an earlier process become available in the background.
func Start(options Options) *Cache {
	digest := sha256.Sum256(append([]byte("skerry body cache index "), options.Secret...))
	c := &Cache{
		options: options, hashSeed: binary.LittleEndian.Uint64(digest[:]), pending: map[string][]byte{},
		readPermits: make(chan struct{}, maxRunningReads), batchIsFull: make(chan struct{}, 1),
		clearRequests: make(chan chan<- error), closing: make(chan struct{}), closed: make(chan struct{}),
	}
	go newWriter(c).run()
	return c
}

func (c *Cache) hashKey(key []byte) uint64 { return xxh3.HashSeed(key, c.hashSeed) }

// IsWritable reports whether Store can have an effect.
func (c *Cache) IsWritable() bool { return c != nil && c.options.MayWrite() }

// Store copies body to the device in the background, unless key is present or the device is too slow.
// A key must never be stored with two different bodies.
func (c *Cache) Store(key, body []byte) {
	if !c.IsWritable() || len(body) == 0 || len(body) > MaxBodySize {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isStored := c.index.find(c.hashKey(key)); isStored || c.pending[string(key)] != nil || c.pendingBytes >= maxPendingBytes {
		return
	}
	c.pending[string(key)] = bytes.Clone(body)
	c.pendingBytes += len(key) + computeEntrySize(len(body))
	if c.pendingBytes >= batchBytes {
		select {
		case c.batchIsFull <- struct{}{}:
		default:
		}
	}
}

func (c *Cache) takePending() (bodies map[string][]byte, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	bodies, size = c.pending, c.pendingBytes
	c.pending, c.pendingBytes = map[string][]byte{}, 0
	return bodies, size
}

// Find returns the body of key, which has size bytes, or nil. It returns within readTimeout.
func (c *Cache) Find(key []byte, size int) (body []byte) {
	if c == nil {
		return nil
	}
	var found location
	var isStored bool
	c.useIndex(func(x *index) { found, isStored = x.find(c.hashKey(key)) })
	if isStored {
		body = c.readWithTimeout(bytes.Clone(key), found, size)
	}
	if body == nil {
		c.missCount.Add(1)
	} else {
		c.hitCount.Add(1)
	}
	return body
}

func (c *Cache) useIndex(use func(*index)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	use(&c.index)
}

// readWithTimeout lets a server with hung flash keep serving its keys from the disks of its peers.
func (c *Cache) readWithTimeout(key []byte, entry location, size int) []byte {
	timer := time.NewTimer(readTimeout)
	defer timer.Stop()
	select {
	case c.readPermits <- struct{}{}:
	case <-timer.C:
		return nil
	}
	result := make(chan []byte, 1)
	go func() {
		defer func() { <-c.readPermits }()
		body, err := entry.segment.readEntry(c.options.FS, entry.offset, key, size)
		if err != nil {
			c.readErrorCount.Add(1)
			c.useIndex(func(x *index) { x.remove(c.hashKey(key)) }) // lets Store replace the entry
		}
		result <- body
	}()
	select {
	case body := <-result:
		return body
	case <-timer.C:
		return nil
	}
}

// Clear durably deletes every body that was stored before the call.
func (c *Cache) Clear(ctx context.Context) error {
	if c == nil {
		return nil
	}
	result := make(chan error, 1)
	select {
	case c.clearRequests <- result:
	case <-c.closed:
		return errClosed
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Stats has one gauge, and counts since Start.
type Stats struct {
	StoredBytes                       int64
	HitCount, MissCount, WrittenBytes uint64
	// ReadErrorCount is the part of MissCount whose entry was damaged or unreadable, or belonged to another key.
	ReadErrorCount uint64
}

// GetStats returns the current counters.
func (c *Cache) GetStats() Stats {
	if c == nil {
		return Stats{}
	}
	return Stats{
		StoredBytes: c.storedBytes.Load(), HitCount: c.hitCount.Load(), MissCount: c.missCount.Load(),
		WrittenBytes: c.writtenBytes.Load(), ReadErrorCount: c.readErrorCount.Load(),
	}
}

// Close seals the newest segment, so that the next process can use it.
func (c *Cache) Close() {
	if c == nil {
		return
	}
	close(c.closing)
	select {
	case <-c.closed:
	case <-time.After(closeTimeout):
	}
}
