package holder

import (
	"hash/maphash"
	"slices"

	"github.com/VictoriaMetrics/fastcache"

	"skerry/internal/base/wire"
	"skerry/internal/kv/record"
)

const (
	// maxKeyCacheBytes bounds the keys that keep their locks, to at most 131,072. The garbage collector traces
	// them, listings visit them, and each has an entry in the lock tables of up to 16 disks.
	maxKeyCacheBytes = 256 << 20
	// minBodyCacheBytes gives each bucket of fastcache 4 chunks. It evicts a whole chunk at a time.
	minBodyCacheBytes = 128 << 20
	// bodyPieceSize lets 8 pieces, with their keys and headers, fill one of fastcache's chunks of 64 KiB.
	bodyPieceSize = 8<<10 - 64
)

// bodyCache keeps the Data of evicted keys outside the Go heap. A hit needs a
// new lock but no seek. Entries are never invalidated, because revisions are immutable.
type bodyCache struct {
	pieces *fastcache.Cache
	// Two hashes with secret seeds stand for a name, which can be as long as 1 KiB.
	hashName func(name string) (first, second uint64)
}

// divideCache returns the size of the key cache, and a bodyCache with the rest of cacheBytes or nil.
func divideCache(cacheBytes int64) (keyCacheBytes int64, bodies *bodyCache) {
	if cacheBytes < maxKeyCacheBytes+minBodyCacheBytes {
		return cacheBytes, nil
	}
	firstSeed, secondSeed := maphash.MakeSeed(), maphash.MakeSeed()
	return maxKeyCacheBytes, &bodyCache{
		pieces: fastcache.New(int(cacheBytes - maxKeyCacheBytes)),
		hashName: func(name string) (first, second uint64) {
			return maphash.String(firstSeed, name), maphash.String(secondSeed, name)
		},
	}
}

func (c *bodyCache) appendPieceKey(b []byte, recordKey record.Key, value *record.Value, offset int) []byte {
	// Some records have one name in all sets, and the tokens of two sets can be equal.
	b = wire.AppendInt(b, recordKey.Set)
	firstHash, secondHash := c.hashName(recordKey.Name)
	b = wire.AppendUint64(b, firstHash)
	b = wire.AppendUint64(b, secondHash)
	b = wire.AppendUint64(b, value.Revision.Token)
	b = wire.AppendUint64(b, value.Revision.Sequence)
	return wire.AppendInt(b, offset)
}

// storeData accepts a nil receiver.
func (c *bodyCache) storeData(recordKey record.Key, value *record.Value) {
	if c == nil {
		return
	}
	var key []byte
	offset := 0
	for piece := range slices.Chunk(value.JoinData(), bodyPieceSize) {
		key = c.appendPieceKey(key[:0], recordKey, value, offset)
		c.pieces.Set(key, piece)
		offset += len(piece)
	}
}

// findData returns the stored data of value, or nil. It accepts a nil receiver.
func (c *bodyCache) findData(recordKey record.Key, value *record.Value) []byte {
	if c == nil {
		return nil
	}
	key := c.appendPieceKey(nil, recordKey, value, 0)
	if !c.pieces.Has(key) {
		return nil
	}
	size := value.GetStoredSize()
	data := make([]byte, 0, size)
	for len(data) < size {
		key = c.appendPieceKey(key[:0], recordKey, value, len(data))
		var found bool
		if data, found = c.pieces.HasGet(data, key); !found {
			return nil
		}
	}
	return data
}

// releaseMemory accepts a nil receiver.
func (c *bodyCache) releaseMemory() {
	if c != nil {
		c.pieces.Reset()
	}
}
