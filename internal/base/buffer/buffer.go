// Package buffer is a process-wide, size-classed pool of byte slices.
package buffer

import (
	"math/bits"
	"sync"
	"unsafe"
)

// Each power of two is divided into 1<<stepBits classes, so a buffer is at most
// 25% larger than requested. A power-of-two payload plus a header is common.
const (
	stepBits   = 2
	minBits    = 8
	maxBits    = 27
	minSize    = 1 << minBits
	maxSize    = 1 << maxBits
	classCount = (maxBits-minBits)<<stepBits + 1
)

// pools stores the address of each array: storing a slice would allocate its
// header on every Put.
var pools [classCount]sync.Pool

// findClass returns the smallest class whose capacity is at least size.
func findClass(size int) (classIndex, capacity int) {
	if size <= minSize {
		return 0, minSize
	}
	exponent := bits.Len(uint(size-1)) - 1
	shift := exponent - stepBits
	stepCount := (size-1)>>shift + 1
	return (exponent-minBits)<<stepBits + stepCount - 1<<stepBits, stepCount << shift
}

// Get returns a slice of length size. Its contents are unspecified.
func Get(size int) []byte {
	if size > maxSize {
		return make([]byte, size)
	}
	classIndex, capacity := findClass(size)
	if array, found := pools[classIndex].Get().(*byte); found {
		return unsafe.Slice(array, capacity)[:size]
	}
	return make([]byte, size, capacity)
}

// Put recycles b. The caller must own all of b[:cap(b)] and must not use it
// afterwards. Calling Put is optional, and a slice whose capacity is not that of
// a class is ignored.
func Put(b []byte) {
	if cap(b) > maxSize {
		return
	}
	if classIndex, capacity := findClass(cap(b)); capacity == cap(b) {
		pools[classIndex].Put(unsafe.SliceData(b))
	}
}
