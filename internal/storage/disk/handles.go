package disk

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/pagecache"
)

const maxCachedHandles = 256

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
	referenceCount atomic.Int32
}

func (h *handle) release() {
	if h != nil && h.referenceCount.Add(-1) == 0 {
		_ = h.file.Close() // read-only: a close error loses nothing
	}
}

// handleCache keeps segment and extent files open, with random eviction.
type handleCache struct {
	fs      vfs.FS
	mutex   sync.Mutex
	handles map[handleKey]*handle
	closed  bool
	// evictionCount detects the removal of a file during a concurrent open.
	evictionCount uint64
}

func (c *handleCache) acquire(key handleKey) (*handle, error) {
	c.mutex.Lock()
	acquired := c.handles[key]
	evictionCount := c.evictionCount
	if acquired != nil {
		acquired.referenceCount.Add(1)
	}
	c.mutex.Unlock()
	if acquired != nil {
		return acquired, nil
	}
	file, err := c.fs.Open(key.path, key.getOpenOption())
	if err != nil {
		return nil, err
	}
	acquired = &handle{file: file}
	acquired.referenceCount.Store(2)
	c.insert(key, acquired, evictionCount).release()
	return acquired, nil
}

// insert returns the handle, if any, whose reference the cache gives up.
func (c *handleCache) insert(key handleKey, opened *handle, evictionCount uint64) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed || c.handles[key] != nil || c.evictionCount != evictionCount {
		return opened
	}
	if c.handles == nil {
		c.handles = map[handleKey]*handle{}
	}
	c.handles[key] = opened
	if len(c.handles) > maxCachedHandles {
		for evictedKey, evicted := range c.handles {
			delete(c.handles, evictedKey)
			return evicted
		}
	}
	return nil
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

// evictAll empties the cache, permanently if isClosing is set.
func (c *handleCache) evictAll(isClosing bool) {
	c.mutex.Lock()
	evicted := c.handles
	c.handles = nil
	c.closed = isClosing
	c.mutex.Unlock()
	for _, cached := range evicted {
		cached.release()
	}
}

func (s *Store) removeFile(path string) error {
	defer s.handles.evict(path)
	return s.device.runCritical("remove file", func() error { return ignoreNotExist(s.device.fs.Remove(path)) })
}
