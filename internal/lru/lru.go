// Package lru provides a cache that is bounded by total cost. Unlike caches with
// an admission policy it always keeps the newest entry and evicts synchronously,
// which lock holders rely on.
package lru

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

type item[V any] struct {
	value V
	cost  int64
}

// Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mutex              sync.Mutex
	items              *simplelru.LRU[K, item[V]]
	totalCost, maxCost int64
	onEvict            func(V)
}

// New returns an empty cache. onEvict may be nil, and runs without the cache's mutex.
func New[K comparable, V any](maxCost int64, onEvict func(V)) *Cache[K, V] {
	items, _ := simplelru.NewLRU[K, item[V]](math.MaxInt, nil) // fails only for a size below 1
	return &Cache[K, V]{items: items, maxCost: maxCost, onEvict: onEvict}
}

// Get returns the value of key and makes it the most recently used.
func (c *Cache[K, V]) Get(key K) (value V, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, found := c.items.Get(key)
	return cached.value, found
}

// Set stores value under key.
func (c *Cache[K, V]) Set(key K, value V, cost int64) {
	c.mutex.Lock()
	c.unlockAndStore(key, value, cost)
}

// GetOrSet stores value unless key is present, and returns the value of key.
func (c *Cache[K, V]) GetOrSet(key K, value V, cost int64) V {
	c.mutex.Lock()
	if cached, found := c.items.Get(key); found {
		c.mutex.Unlock()
		return cached.value
	}
	c.unlockAndStore(key, value, cost)
	return value
}

// SetCost changes the cost of key, if it is present.
func (c *Cache[K, V]) SetCost(key K, cost int64) {
	c.mutex.Lock()
	if cached, found := c.items.Peek(key); found {
		c.unlockAndStore(key, cached.value, cost)
	} else {
		c.mutex.Unlock()
	}
}

func (c *Cache[K, V]) unlockAndStore(key K, value V, cost int64) {
	previous, _ := c.items.Peek(key)
	c.items.Add(key, item[V]{value, cost})
	c.totalCost += cost - previous.cost
	var evicted []V
	for c.totalCost > c.maxCost && c.items.Len() > 1 {
		_, oldest, _ := c.items.RemoveOldest()
		if c.totalCost -= oldest.cost; c.onEvict != nil {
			evicted = append(evicted, oldest.value)
		}
	}
	c.mutex.Unlock()
	for _, oldest := range evicted {
		c.onEvict(oldest)
	}
}

// Values returns all values, least recently used first.
func (c *Cache[K, V]) Values() (values []V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.items.Values() {
		values = append(values, cached.value)
	}
	return values
}
