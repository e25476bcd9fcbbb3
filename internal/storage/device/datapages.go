package device

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/worker"
	"skerry/internal/storage/pagecache"
)

// DataPages bounds the page cache of the log and the containers, so that they cannot displace the index.
//
// The kernel evicts the least recently used pages. Most pages of a large index are used less often than reads and
// commits turn the cache over, although a miss there costs far more. DataPages therefore notes the ranges that enter
// the cache, in generations of half of its limit, and evicts each generation when the next one is full.
//
// It is safe for concurrent use, and notes nothing before SetLimit.
type DataPages struct {
	fs               vfs.FS
	generationIsFull worker.Wakeup

	mutex      sync.Mutex
	limitBytes int64
	// current and previous have, by path, one range that covers the pages of that generation.
	current, previous map[string]byteRange
	currentBytes      int64
}

type byteRange struct{ start, end int64 }

// SetLimit sets the number of bytes that may be cached. It must be positive.
func (p *DataPages) SetLimit(limitBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limitBytes = limitBytes
}

// AddRange notes a buffered read or write, unless its caller evicts the pages itself.
func (p *DataPages) AddRange(path string, offset int64, size int) {
	added := byteRange{start: offset - offset%pagecache.BlockSize, end: pagecache.RoundUp(offset + int64(size))}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.limitBytes == 0 || size == 0 {
		return
	}
	p.currentBytes += added.end - added.start
	if known, found := p.current[path]; found {
		added = byteRange{start: min(known.start, added.start), end: max(known.end, added.end)}
	}
	p.current[path] = added
	if p.currentBytes >= p.limitBytes/2 {
		p.generationIsFull.Send()
	}
}

// Run evicts generations until done is closed.
func (p *DataPages) Run(done <-chan struct{}) {
	for {
		select {
		case <-done:
			return
		case <-p.generationIsFull:
		}
		for path, expired := range p.takeExpiredGeneration() {
			// A deleted file has no pages. After any other error, the kernel evicts them in its own order.
			if file, err := p.fs.Open(path); err == nil {
				_ = pagecache.Evict(file, expired.start, expired.end-expired.start)
				_ = file.Close()
			}
		}
	}
}

// takeExpiredGeneration returns nil unless the current generation is full.
func (p *DataPages) takeExpiredGeneration() (expired map[string]byteRange) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.currentBytes < p.limitBytes/2 {
		return nil
	}
	expired = p.previous
	p.previous = p.current
	p.current = map[string]byteRange{}
	p.currentBytes = 0
	return expired
}
