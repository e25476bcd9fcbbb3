package object

import (
	"hash/maphash"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/decay"
	"skerry/internal/base/lru"
)

// An inline object is read from its gateway's cache, and its overwrites share one commit. Extents have neither advantage,
// so a gateway extends both to the keys that it uses often. See journal/size-cliffs.md.
const (
	// MaxHotBytes is the largest body that is stored inline for a hot key, and the cached prefix of a popular object.
	MaxHotBytes = 1 << 20
	// minHotRequestCount requests in a decay.Window make a key hot. Retries and the usual fan-out of a job stay below it.
	minHotRequestCount = 20
	// countedKeyCount exceeds the keys that get a large request between two requests for a hot one.
	countedKeyCount = 4096
	// maxHotBufferBytes bounds the bodies that are being received or cached. Further ones are streamed as usual.
	maxHotBufferBytes = 128 << 20
)

// hotKeys is a gateway's knowledge of its most frequent requests above MaxInlineBytes. It is safe for concurrent use.
type hotKeys struct {
	writes, reads requestCounter
	buffers       *semaphore.Weighted
	// prefixes has the first bytes of objects, by their encoded extent maps. Extents are immutable.
	prefixes *lru.Cache[string, []byte]
}

func newHotKeys(cacheBytes int64) *hotKeys {
	return &hotKeys{
		writes: newRequestCounter(), reads: newRequestCounter(),
		buffers: semaphore.NewWeighted(maxHotBufferBytes), prefixes: lru.New[string, []byte](cacheBytes, nil),
	}
}

type requestCounter struct {
	mutex  *sync.Mutex // guards the counters
	seed   maphash.Seed
	counts *lru.Cache[uint64, *decay.Counter]
}

func newRequestCounter() requestCounter {
	return requestCounter{mutex: &sync.Mutex{}, seed: maphash.MakeSeed(), counts: lru.New[uint64, *decay.Counter](countedKeyCount, nil)}
}

// countRequest reports whether name is hot.
func (c requestCounter) countRequest(name string) bool {
	count, now := c.counts.GetOrSet(maphash.String(c.seed, name), &decay.Counter{}, 1), time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count.Add(now)
	return count.Value(now) >= minHotRequestCount
}
