package disk

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/pagecache"
)

// handleKey names a file and the mode in which it is open.
type handleKey struct {
	path     string
	isDirect bool
}

func (k handleKey) getOpenOption() vfs.OpenOption {
	if k.isDirect {
		return pagecache.Direct
	}
	return vfs.RandomReadsOption // the kernel's readahead would bypass the scheduler
}

// handle is a reference-counted read-only file.
type handle struct {
	file           vfs.File
	generation     uint64
	referenceCount atomic.Int32
}

func (h *handle) release() {
	if h != nil && h.referenceCount.Add(-1) == 0 {
		_ = h.file.Close() // read-only: a close error loses nothing
	}
}

// handleCache keeps files open for reading, with random eviction.
type handleCache struct {
	fs       vfs.FS
	capacity int

	mutex   sync.Mutex
	handles map[handleKey]*handle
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

func (c *handleCache) lookUp(key handleKey) handleLookup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.handles[key]
	if cached != nil {
		cached.referenceCount.Add(1)
	}
	return handleLookup{cached: cached, generation: c.generation, evictionCount: c.evictionCount}
}

func (c *handleCache) acquire(key handleKey) (*handle, error) {
	lookup := c.lookUp(key)
	cached := lookup.cached
	if cached != nil && cached.generation == lookup.generation {
		return cached, nil
	}
	file, err := c.fs.Open(key.path, key.getOpenOption())
	if cached != nil && isResourceExhausted(err) {
		return cached, nil
	}
	cached.release()
	if err != nil {
		return nil, err
	}
	opened := &handle{file: file, generation: lookup.generation}
	opened.referenceCount.Store(2)
	c.insert(key, opened, lookup.evictionCount).release()
	return opened, nil
}

// preload opens path ahead of its first read, which then needs no new descriptor.
func (c *handleCache) preload(path string) {
	opened, _ := c.acquire(handleKey{path: path}) // that read reports an error
	opened.release()
}

// insert returns the handle, if any, whose reference the cache gives up.
func (c *handleCache) insert(key handleKey, opened *handle, evictionCount uint64) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed || c.evictionCount != evictionCount {
		return opened
	}
	if c.handles == nil {
		c.handles = map[handleKey]*handle{}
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

// expire makes the next read of each file open it again, because an open handle conceals the
// deletion of its file.
func (c *handleCache) expire() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation++
}

func (c *handleCache) evict(path string) {
	c.remove(handleKey{path: path}).release()
	c.remove(handleKey{path: path, isDirect: true}).release()
}

func (c *handleCache) remove(key handleKey) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	removed := c.handles[key]
	delete(c.handles, key)
	c.evictionCount++
	return removed
}

func (c *handleCache) close() {
	c.mutex.Lock()
	evicted := c.handles
	c.handles = nil
	c.closed = true
	c.mutex.Unlock()
	for _, cached := range evicted {
		cached.release()
	}
}

// openRecentSegments preloads the newest segments of earlier runs. It requires that no other
// goroutine uses the Store.
func (s *Store) openRecentSegments() {
	const maxCount = 64 // each may cost a seek
	sealed := s.log.segments[:len(s.log.segments)-1]
	for _, recent := range sealed[max(0, len(sealed)-maxCount):] {
		s.handles.preload(recent.path)
	}
}

func (s *Store) removeFile(path string) error {
	defer s.handles.evict(path)
	return s.device.runCritical("remove file", func() error { return ignoreNotExist(s.device.fs.Remove(path)) })
}
