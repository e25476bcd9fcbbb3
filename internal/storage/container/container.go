// Package container places extent shards in large files, and writes them with shared flushes.
//
// A container has no structure of its own: the disk's log records the Range of each shard. No
// Range is assigned twice, so a stale reference can find a hole but never another shard. Space
// returns to the filesystem by punching holes, which copies nothing and so works on a full disk.
package container

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// Alignment is the granularity of a Range's start and of its space, in bytes. Shards share no
// sector, so a torn write or a hole cannot affect a neighbour.
const Alignment = 4096

// MaxSize bounds the end of every Range.
const MaxSize = 1<<32 - Alignment

// ID names a container of one disk. Later containers have higher IDs.
type ID uint64

// Range is a sequence of bytes in a container.
type Range struct {
	Container    ID
	Offset, Size int64
}

// End returns the offset after the last byte of r.
func (r Range) End() int64 { return r.Offset + r.Size }

// Compare orders ranges by their start.
func (r Range) Compare(other Range) int {
	return cmp.Or(cmp.Compare(r.Container, other.Container), cmp.Compare(r.Offset, other.Offset))
}

// AppendStart appends an encoding of the start of r whose byte order agrees with Compare.
func (r Range) AppendStart(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(r.Container))
	return binary.BigEndian.AppendUint32(b, uint32(r.Offset))
}

func alignUp(size int64) int64 { return (size + Alignment - 1) / Alignment * Alignment }

// mergeRanges sorts the ranges of one container in place, and joins those that touch.
func mergeRanges(ranges []Range) []Range {
	slices.SortFunc(ranges, Range.Compare)
	merged := ranges[:0]
	for _, next := range ranges {
		if len(merged) == 0 || next.Offset > merged[len(merged)-1].End() {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		last.Size = max(last.Size, next.End()-last.Offset)
	}
	return merged
}

// Subtract returns the parts of r that share no sector with shards, which are sorted and start within r.
func (r Range) Subtract(shards []Range) []Range {
	var gaps []Range
	start := r.Offset
	addGap := func(end int64) {
		if start < end {
			gaps = append(gaps, Range{Container: r.Container, Offset: start, Size: end - start})
		}
	}
	for _, shard := range shards {
		addGap(shard.Offset)
		start = alignUp(shard.End())
	}
	addGap(r.End())
	return gaps
}
