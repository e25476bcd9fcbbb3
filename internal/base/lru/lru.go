// Package lru provides a cache that is bounded by total cost. Unlike caches with
// an admission policy it always keeps the newest entry and evicts synchronously,
// which lock holders rely on.
package lru

import (
	"container/list"
	"sync"
)

type item[K comparable, V any] struct {
	key   K
	value V
	cost  int64
}

// Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mutex              sync.Mutex
	elements           map[K]*list.Element
	order              list.List // of *item, least recently used first
	totalCost, maxCost int64
	onEvict            func(V)
}

// New returns an empty cache. onEvict may be nil, and runs without the cache's mutex.
func New[K comparable, V any](maxCost int64, onEvict func(V)) *Cache[K, V] {
	return &Cache[K, V]{elements: map[K]*list.Element{}, maxCost: maxCost, onEvict: onEvict}
}

// useItem makes key the most recently used and returns its item, or nil.
func (c *Cache[K, V]) useItem(key K) *item[K, V] {
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.order.MoveToBack(element)
	return element.Value.(*item[K, V])
}

func (c *Cache[K, V]) addItem(key K, value V) *item[K, V] {
	added := &item[K, V]{key: key, value: value}
	c.elements[key] = c.order.PushBack(added)
	return added
}

// Get returns the value of key.
func (c *Cache[K, V]) Get(key K) (value V, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.useItem(key); cached != nil {
		return cached.value, true
	}
	return value, false
}

// Set stores value under key.
func (c *Cache[K, V]) Set(key K, value V, cost int64) {
	c.update(func() {
		cached := c.useItem(key)
		if cached == nil {
			cached = c.addItem(key, value)
		}
		cached.value = value
		c.setItemCost(cached, cost)
	})
}

// GetOrSet stores value unless key is present, and returns the value of key.
func (c *Cache[K, V]) GetOrSet(key K, value V, cost int64) V {
	c.update(func() {
		if cached := c.useItem(key); cached != nil {
			value = cached.value
		} else {
			c.setItemCost(c.addItem(key, value), cost)
		}
	})
	return value
}

// SetCost changes the cost of key, if it is present.
func (c *Cache[K, V]) SetCost(key K, cost int64) {
	c.update(func() {
		if cached := c.useItem(key); cached != nil {
			c.setItemCost(cached, cost)
		}
	})
}

func (c *Cache[K, V]) setItemCost(cached *item[K, V], cost int64) {
	c.totalCost += cost - cached.cost
	cached.cost = cost
}

// update calls change under the mutex, and then evicts what exceeds the limit.
func (c *Cache[K, V]) update(change func()) {
	var evicted []V
	c.mutex.Lock()
	change()
	for c.totalCost > c.maxCost && c.order.Len() > 1 {
		oldest := c.order.Remove(c.order.Front()).(*item[K, V])
		delete(c.elements, oldest.key)
		c.totalCost -= oldest.cost
		if c.onEvict != nil {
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
	for element := c.order.Front(); element != nil; element = element.Next() {
		values = append(values, element.Value.(*item[K, V]).value)
	}
	return values
}
