package client

import (
	"math"
	"slices"

	"skerry/internal/extent"
	"skerry/internal/extent/fetch"
	"skerry/internal/storage/container"
)

const (
	// maxPrefetchSize is a group of 8 MiB parts. Each hard disk reads its 6 MB of them with one seek.
	maxPrefetchSize = container.GroupLength * maxEagerSize
	// maxShardPrefetchSize shortens the prefetches of a narrow code. It keeps a degraded read within message.MaxReadSize.
	maxShardPrefetchSize = 6 << 20
)

// prefetch is a run of consecutive object bytes that one gatherer obtains.
type prefetch struct {
	fetch.Gatherer
	set           int
	size          int
	reservedBytes int64         // charged to Client.readMemory
	fetched       chan struct{} // closed once the gatherer has finished
	err           error
}

// rangeCursor is a range of the bytes of a list of extents.
type rangeCursor struct {
	extents []extent.Extent
	// offset is relative to the extent at index, and may exceed its size.
	index             int
	offset, remaining int64
}

func (c *rangeCursor) advance(size int) {
	c.offset += int64(size)
	c.remaining -= int64(size)
}

// seekExtent returns the extent of the next byte, which must exist.
func (c *rangeCursor) seekExtent() extent.Extent {
	for c.offset >= c.extents[c.index].Size {
		c.offset -= c.extents[c.index].Size
		c.index++
	}
	return c.extents[c.index]
}

// takeSpan moves the next bytes of one stripe into p. It stops at the first unit boundary at which p
// has targetSize bytes, and at the latest when p has maxSize.
func (c *rangeCursor) takeSpan(p *prefetch, targetSize, maxSize int) {
	next := &fetch.Span{Extent: c.seekExtent()}
	for p.size < min(targetSize, maxSize) && c.remaining > 0 && c.offset < next.Extent.Size {
		r := next.Extent.LocateBytes(int(c.offset))
		if r.Index == 0 && len(next.Ranges) > 0 {
			break
		}
		r.Length = int(min(int64(r.Length), c.remaining, int64(maxSize-p.size)))
		next.Ranges = append(next.Ranges, r)
		p.size += r.Length
		c.advance(r.Length)
	}
	p.Spans = append(p.Spans, next)
}

// ChooseProbeLength returns how much of a range to read for a client that may want only its start: as much
// as one small read supplies, and at least one block. The parameters are those of Client.Read.
func ChooseProbeLength(extents []extent.Extent, offset, length int64) int64 {
	// The rest after a probe must not be a small read, which a busy disk can refuse when the response has begun.
	if length <= 2*maxSmallSize {
		return length
	}
	cursor, probe := rangeCursor{extents: extents, offset: offset, remaining: length}, &prefetch{}
	for probe.size < extent.BlockSize {
		cursor.takeSpan(probe, extent.BlockSize, maxSmallSize)
	}
	return int64(probe.size)
}

// takeGroup moves whole stripes into p, up to the end of a group of adjacent parts, or until p has targetSize bytes.
func (c *rangeCursor) takeGroup(p *prefetch, initialSet, targetSize int) {
	set := c.seekExtent().ResolveSet(initialSet)
	targetSize = min(targetSize, c.seekExtent().DataShards*maxShardPrefetchSize)
	for {
		c.takeSpan(p, math.MaxInt, math.MaxInt)
		if c.remaining == 0 || p.size >= targetSize {
			return
		}
		next := c.seekExtent()
		changesSet := next.ResolveSet(initialSet) != set
		startsGroup := c.offset == 0 && next.StartsGroup
		if changesSet || startsGroup {
			return
		}
	}
}

// listPins returns the pins that protect the remaining bytes.
func (c *rangeCursor) listPins(initialSet int) []pinnedData {
	var pins []pinnedData
	var start int64
	for _, e := range c.extents[c.index:] {
		overlaps := start < c.offset+c.remaining && start+e.Size > c.offset
		data := pinnedData{set: e.ResolveSet(initialSet), dataID: extent.GetDataID(e.ID)}
		if overlaps && !slices.Contains(pins, data) {
			pins = append(pins, data)
		}
		start += e.Size
	}
	return pins
}
