package extent

import (
	"slices"

	"skerry/internal/storage/container"
)

// maxWindowSize is a group of 8 MiB parts. Each hard disk reads its 2 MiB of them with one seek.
const maxWindowSize = container.GroupLength * maxEagerSize

// window is a run of consecutive object bytes that one gatherer obtains.
type window struct {
	gatherer
	size          int
	reservedBytes int64         // charged to Service.readMemory
	fetched       chan struct{} // closed once the gatherer has finished
	err           error
}

// rangeCursor is a range of the bytes of a list of extents.
type rangeCursor struct {
	extents []Extent
	// offset is relative to the extent at index, and may exceed its size.
	index             int
	offset, remaining int64
}

func (c *rangeCursor) advance(size int) {
	c.offset += int64(size)
	c.remaining -= int64(size)
}

// seekExtent returns the extent of the next byte, which must exist.
func (c *rangeCursor) seekExtent() Extent {
	for c.offset >= c.extents[c.index].Size {
		c.offset -= c.extents[c.index].Size
		c.index++
	}
	return c.extents[c.index]
}

// takeSpan moves the next bytes of one stripe into w. It stops at the first unit boundary at which w
// has targetSize bytes, and at the latest when w has maxSize.
func (c *rangeCursor) takeSpan(w *window, targetSize, maxSize int) {
	next := &span{extent: c.seekExtent()}
	for w.size < min(targetSize, maxSize) && c.remaining > 0 && c.offset < next.extent.Size {
		r := next.extent.locateBytes(int(c.offset))
		if r.index == 0 && len(next.ranges) > 0 {
			break
		}
		r.length = int(min(int64(r.length), c.remaining, int64(maxSize-w.size)))
		next.ranges = append(next.ranges, r)
		w.size += r.length
		c.advance(r.length)
	}
	w.spans = append(w.spans, next)
}

// takeGroup moves whole stripes into w, up to the end of a group of adjacent parts.
func (c *rangeCursor) takeGroup(w *window, initialSet int) {
	set := c.seekExtent().ResolveSet(initialSet)
	for {
		c.takeSpan(w, maxReadSize, maxReadSize)
		if c.remaining == 0 || w.size >= maxWindowSize {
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
		data := pinnedData{set: e.ResolveSet(initialSet), dataID: GetDataID(e.ID)}
		if overlaps && !slices.Contains(pins, data) {
			pins = append(pins, data)
		}
		start += e.Size
	}
	return pins
}
