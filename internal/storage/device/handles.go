package device

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/pagecache"
)

// HandleKey names a file and the mode in which it is open.
type HandleKey struct {
	Path     string
	IsDirect bool
}

func (k HandleKey) getOpenOption() vfs.OpenOption {
	if k.IsDirect {
		return pagecache.Direct
	}
	return vfs.RandomReadsOption // the kernel's readahead would bypass the scheduler
}

// handle is a reference-counted read-only file.
type handle struct {
	File           vfs.File
	generation     uint64
	referenceCount atomic.Int32
}

func (h *handle) Release() {
	if h != nil && h.referenceCount.Add(-1) == 0 {
		_ = h.File.Close() // read-only: a close error loses nothing
	}
}

// HandleCache keeps files open for reading, with random eviction.
type HandleCache struct {
	fs       vfs.FS
	capacity int

	mutex   sync.Mutex
	handles map[HandleKey]*handle
	closed  bool
	// generation is the number of calls of expire.
	generation uint64
	// evictionCount detects the removal of a file during a concurrent open.
	evictionCount uint64
}

// handleLookup is the state of the cache when it was searched for a key.
type handleLookup struct {
	// cached is nil, or has a reference that the caller must release.
	cached                    *handle
	generation, evictionCount uint64
}

func (c *HandleCache) lookUp(key HandleKey) handleLookup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.handles[key]
	if cached != nil {
		cached.referenceCount.Add(1)
	}
	return handleLookup{cached: cached, generation: c.generation, evictionCount: c.evictionCount}
}

func (c *HandleCache) Acquire(key HandleKey) (*handle, error) {
	lookup := c.lookUp(key)
	cached := lookup.cached
	if cached != nil && cached.generation == lookup.generation {
		return cached, nil
	}
	file, err := c.fs.Open(key.Path, key.getOpenOption())
	if cached != nil && IsResourceExhausted(err) {
		return cached, nil
	}
	cached.Release()
	if err != nil {
		return nil, err
	}
	opened := &handle{File: file, generation: lookup.generation}
	opened.referenceCount.Store(2)
	c.insert(key, opened, lookup.evictionCount).Release()
	return opened, nil
}

// Preload opens path ahead of its first read, which then needs no new descriptor.
func (c *HandleCache) Preload(path string) {
	opened, _ := c.Acquire(HandleKey{Path: path}) // that read reports an error
	opened.Release()
}

// insert returns the handle, if any, whose reference the cache gives up.
func (c *HandleCache) insert(key HandleKey, opened *handle, evictionCount uint64) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed || c.evictionCount != evictionCount {
		return opened
	}
	if c.handles == nil {
		c.handles = map[HandleKey]*handle{}
	}
	replaced := c.handles[key]
	c.handles[key] = opened
	if len(c.handles) > c.capacity {
		for evictedKey, evicted := range c.handles {
			delete(c.handles, evictedKey)
			return evicted
		}
	}
	return replaced
}

// Expire makes the next read of each file open it again, because an open handle conceals the
// deletion of its file.
func (c *HandleCache) Expire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation++
}

func (c *HandleCache) Evict(path string) {
	c.remove(HandleKey{Path: path}).Release()
	c.remove(HandleKey{Path: path, IsDirect: true}).Release()
}

func (c *HandleCache) remove(key HandleKey) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	removed := c.handles[key]
	delete(c.handles, key)
	c.evictionCount++
	return removed
}

func (c *HandleCache) Close() {
	c.mutex.Lock()
	evicted := c.handles
	c.handles = nil
	c.closed = true
	c.mutex.Unlock()
	for _, cached := range evicted {
		cached.Release()
	}
}
