// Package growing provides an array that grows while it is read without a lock.
package growing

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Array has a zero element at every index that was not used yet. Elements never move. The zero
// Array is ready for concurrent use.
type Array[T any] struct {
	growthMutex sync.Mutex
	elements    atomic.Pointer[[]*T]
}

// At returns the element at index. It allocates all elements up to index, so the caller must bound that.
func (a *Array[T]) At(index int) *T {
	if elements := a.List(); index < len(elements) {
		return elements[index]
	}
	a.growthMutex.Lock()
	defer a.growthMutex.Unlock()
	elements := slices.Clone(a.List())
	for len(elements) <= index {
		elements = append(elements, new(T))
	}
	a.elements.Store(&elements)
	return elements[index]
}

// List returns the elements up to the highest index that was used. The caller must not modify the slice.
func (a *Array[T]) List() []*T {
	if elements := a.elements.Load(); elements != nil {
		return *elements
	}
	return nil
}
