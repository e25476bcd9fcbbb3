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

// shard is a part of a Cache, with the same methods.
type shard[K comparable, V any] struct {
	mutex              sync.Mutex
	elements           map[K]*list.Element
	order              list.List // of *item, least recently used first
	totalCost, maxCost int64
	onEvict            func(V)
}

func newShard[K comparable, V any](maxCost int64, onEvict func(V)) *shard[K, V] {
	return &shard[K, V]{elements: map[K]*list.Element{}, maxCost: maxCost, onEvict: onEvict}
}

// useItem makes key the most recently used and returns its item, or nil.
func (s *shard[K, V]) useItem(key K) *item[K, V] {
	element := s.elements[key]
	if element == nil {
		return nil
	}
	s.order.MoveToBack(element)
	return element.Value.(*item[K, V])
}

func (s *shard[K, V]) addItem(key K, value V) *item[K, V] {
	added := &item[K, V]{key: key, value: value}
	s.elements[key] = s.order.PushBack(added)
	return added
}

func (s *shard[K, V]) get(key K) (value V, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.useItem(key); cached != nil {
		return cached.value, true
	}
	return value, false
}

func (s *shard[K, V]) set(key K, value V, cost int64) {
	s.update(func() {
		cached := s.useItem(key)
		if cached == nil {
			cached = s.addItem(key, value)
		}
		cached.value = value
		s.setItemCost(cached, cost)
	})
}

func (s *shard[K, V]) getOrSet(key K, value V, cost int64) V {
	s.update(func() {
		if cached := s.useItem(key); cached != nil {
			value = cached.value
		} else {
			s.setItemCost(s.addItem(key, value), cost)
		}
	})
	return value
}

func (s *shard[K, V]) setCost(key K, cost int64) {
	s.update(func() {
		if cached := s.useItem(key); cached != nil {
			s.setItemCost(cached, cost)
		}
	})
}

func (s *shard[K, V]) setItemCost(cached *item[K, V], cost int64) {
	s.totalCost += cost - cached.cost
	cached.cost = cost
}

// update calls change under the mutex, and then evicts what exceeds the limit.
func (s *shard[K, V]) update(change func()) {
	var evicted []V
	s.mutex.Lock()
	change()
	for s.totalCost > s.maxCost && s.order.Len() > 1 {
		oldest := s.order.Remove(s.order.Front()).(*item[K, V])
		delete(s.elements, oldest.key)
		s.totalCost -= oldest.cost
		if s.onEvict != nil {
			evicted = append(evicted, oldest.value)
		}
	}
	s.mutex.Unlock()
	for _, oldest := range evicted {
		s.onEvict(oldest)
	}
}

// listValues returns all values, least recently used first.
func (s *shard[K, V]) listValues() (values []V) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for element := s.order.Front(); element != nil; element = element.Next() {
		values = append(values, element.Value.(*item[K, V]).value)
	}
	return values
}
