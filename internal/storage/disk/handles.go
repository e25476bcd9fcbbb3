package disk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const maxCachedHandles = 256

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
	handles map[string]*handle
	closed  bool
	// evictionCount detects the removal of a file during a concurrent open.
	evictionCount uint64
}

func (c *handleCache) acquire(path string) (*handle, error) {
	c.mutex.Lock()
	acquired, evictionCount := c.handles[path], c.evictionCount
	if acquired != nil {
		acquired.referenceCount.Add(1)
	}
	c.mutex.Unlock()
	if acquired != nil {
		return acquired, nil
	}
	file, err := c.fs.Open(path)
	if err != nil {
		return nil, err
	}
	acquired = &handle{file: file}
	acquired.referenceCount.Store(2)
	c.insert(path, acquired, evictionCount).release()
	return acquired, nil
}

// insert returns the handle, if any, whose reference the cache gives up.
func (c *handleCache) insert(path string, opened *handle, evictionCount uint64) *handle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed || c.handles[path] != nil || c.evictionCount != evictionCount {
		return opened
	}
	c.handles[path] = opened
	if len(c.handles) > maxCachedHandles {
		for evictedPath, evicted := range c.handles {
			delete(c.handles, evictedPath)
			return evicted
		}
	}
	return nil
}

func (c *handleCache) evict(path string) {
	c.mutex.Lock()
	evicted := c.handles[path]
	delete(c.handles, path)
	c.evictionCount++
	c.mutex.Unlock()
	evicted.release()
}

// evictAll empties the cache, permanently if isClosing is set.
func (c *handleCache) evictAll(isClosing bool) {
	c.mutex.Lock()
	evicted := c.handles
	c.handles, c.closed = map[string]*handle{}, isClosing
	c.mutex.Unlock()
	for _, cached := range evicted {
		cached.release()
	}
}

// readFileAt fills b from a segment or extent file. It returns ErrNotFound if the file is absent.
func (s *Store) readFileAt(path string, b []byte, offset int64, priority Priority) error {
	d := s.device
	return d.runQueued(priority, func() error {
		defer d.readLatency.observeSince(time.Now())
		d.reads.Add(1)
		d.readBytes.Add(uint64(len(b)))
		opened, err := s.handles.acquire(path)
		if err == nil {
			_, err = opened.file.ReadAt(b, offset)
			opened.release()
		}
		return d.classifyReadError(path, err)
	})
}

func (s *Store) removeFile(path string) error {
	defer s.handles.evict(path)
	return s.device.runCritical("remove file", func() error { return ignoreNotExist(s.device.fs.Remove(path)) })
}
