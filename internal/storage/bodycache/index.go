package bodycache

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"golang.org/x/sys/unix"
)

// A slot has a fingerprint of the key, the number of the segment, and the entry's offset in units of entryAlignment.
// It needs no size, because a reader knows that from the record. An empty slot is 0.
const (
	slotSize        = 8
	slotsPerBucket  = 16
	bucketSize      = slotsPerBucket * slotSize
	fingerprintBits = 22
	numberBits      = 18
	offsetBits      = 24

	numberMask = 1<<numberBits - 1
	// maxSegmentCount leaves half of the numbers to the slots of deleted segments.
	maxSegmentCount = 1 << (numberBits - 1)
)

// index is a set-associative table, in which a new entry replaces the oldest of its bucket. The zero value is empty.
type index struct {
	// buckets is outside the Go heap, whose growth would otherwise double its cost.
	buckets []byte
	// segments is ordered from the oldest, whose number is firstNumber.
	segments    []*segment
	firstNumber uint64
}

// location may belong to another key with the same fingerprint.
type location struct {
	segment *segment
	offset  int64
}

// allocate requires an empty index.
func (x *index) allocate(size int64) (err error) {
	size = max(size/bucketSize, 1) * bucketSize
	if x.buckets, err = unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return fmt.Errorf("allocate an index of size=%d: %w", size, err)
	}
	_ = unix.Madvise(x.buckets, unix.MADV_HUGEPAGE) // only speeds up the load
	return nil
}

// release makes the index empty.
func (x *index) release() {
	if x.buckets != nil {
		_ = unix.Munmap(x.buckets) // fails only for an invalid range
	}
	*x = index{}
}

func computeFingerprint(hash uint64) uint64 { return max(hash&(1<<fingerprintBits-1), 1) }

// selectSlot returns the slot with the fingerprint of hash, or else the one that a new entry should take.
func (x *index) selectSlot(hash uint64) (selected []byte, isMatch bool) {
	bucketIndex, _ := bits.Mul64(hash, uint64(len(x.buckets)/bucketSize))
	newestNumber, maxAge := x.firstNumber+uint64(len(x.segments))-1, -1
	for bucket := x.buckets[bucketIndex*bucketSize:][:bucketSize]; len(bucket) > 0; bucket = bucket[slotSize:] {
		slot := binary.LittleEndian.Uint64(bucket)
		if slot>>(numberBits+offsetBits) == computeFingerprint(hash) {
			return bucket[:slotSize], true
		}
		age := int((newestNumber - slot>>offsetBits) & numberMask)
		if slot == 0 {
			age = numberMask + 1
		}
		if age > maxAge {
			selected, maxAge = bucket[:slotSize], age
		}
	}
	return selected, false
}

func (x *index) find(hash uint64) (found location, isStored bool) {
	if len(x.segments) == 0 {
		return location{}, false
	}
	selected, isMatch := x.selectSlot(hash)
	slot := binary.LittleEndian.Uint64(selected)
	segmentIndex := int((slot>>offsetBits - x.firstNumber) & numberMask)
	if !isMatch || segmentIndex >= len(x.segments) {
		return location{}, false
	}
	return location{segment: x.segments[segmentIndex], offset: int64(slot&(1<<offsetBits-1)) * entryAlignment}, true
}

// insert adds entries of the newest segment.
func (x *index) insert(entries []entryReference) {
	number := (x.firstNumber + uint64(len(x.segments)) - 1) & numberMask
	for _, entry := range entries {
		if entry.offset%entryAlignment != 0 || entry.offset/entryAlignment >= 1<<offsetBits {
			panic(fmt.Sprintf("offset=%d of an entry does not fit into a slot", entry.offset))
		}
		selected, _ := x.selectSlot(entry.hash)
		binary.LittleEndian.PutUint64(selected, (computeFingerprint(entry.hash)<<numberBits|number)<<offsetBits|uint64(entry.offset/entryAlignment))
	}
}

func (x *index) remove(hash uint64) {
	if len(x.segments) == 0 {
		return
	}
	if selected, isMatch := x.selectSlot(hash); isMatch {
		clear(selected)
	}
}

func (x *index) removeOldestSegment() {
	x.segments[0] = nil
	x.segments = x.segments[1:]
	x.firstNumber++
}
