// Package lru provides a cache that is bounded by total cost. Unlike caches with
// an admission policy it always keeps the newest entry and evicts synchronously,
// which lock holders rely on.
package lru

import "hash/maphash"

const (
	// minShardCost is far above the cost of any entry, so that the shards fill evenly.
	minShardCost  = 8 << 20
	maxShardCount = 256
)

// Cache is safe for concurrent use. A large one consists of shards with their own mutexes and eviction orders.
type Cache[K comparable, V any] struct {
	seed   maphash.Seed
	shards []*shard[K, V]
}

// New returns an empty cache. onEvict may be nil, and runs without any mutex of the cache.
func New[K comparable, V any](maxCost int64, onEvict func(V)) *Cache[K, V] {
	c := &Cache[K, V]{seed: maphash.MakeSeed()}
	shardCount := min(max(maxCost/minShardCost, 1), maxShardCount)
	for range shardCount {
		c.shards = append(c.shards, newShard[K](maxCost/shardCount, onEvict))
	}
	return c
}

func (c *Cache[K, V]) findShard(key K) *shard[K, V] {
	return c.shards[maphash.Comparable(c.seed, key)%uint64(len(c.shards))]
}

// Get returns the value of key.
func (c *Cache[K, V]) Get(key K) (value V, found bool) { return c.findShard(key).get(key) }

// Set stores value under key.
func (c *Cache[K, V]) Set(key K, value V, cost int64) { c.findShard(key).set(key, value, cost) }

// GetOrSet stores value unless key is present, and returns the value of key.
func (c *Cache[K, V]) GetOrSet(key K, value V, cost int64) V {
	return c.findShard(key).getOrSet(key, value, cost)
}

// SetCost changes the cost of key, if it is present.
func (c *Cache[K, V]) SetCost(key K, cost int64) { c.findShard(key).setCost(key, cost) }

// Values returns all values. It locks one shard at a time.
func (c *Cache[K, V]) Values() (values []V) {
	for _, s := range c.shards {
		values = append(values, s.listValues()...)
	}
	return values
}
