package disk

import (
	"bytes"
	"context"
	"fmt"

	"skerry/internal/base/buffer"
	"skerry/internal/format"
)

// scanWindowSize is the size of a sequential read: about the duration of a hard disk's seek.
const scanWindowSize = 2 << 20

// logScanner decodes consecutive entries of one segment.
type logScanner struct {
	ctx         context.Context
	store       *Store
	priority    Priority
	end         uint64
	window      []byte
	windowStart uint64
}

// scanEntries calls visit for each entry in bounds, which lie in one segment, until visit returns
// false. It reports each range of invalid or unreadable bytes as one entry of kindDamaged or
// kindTruncated. An unreadable shard only fails its checksum. The entry is valid only during visit.
func (s *Store) scanEntries(ctx context.Context, bounds span, priority Priority, visit func(*entry) bool) error {
	scanner := logScanner{ctx: ctx, store: s, priority: priority, end: bounds.end}
	defer func() { buffer.Put(scanner.window) }()
	var current entry
	for position := bounds.start; position < bounds.end; position = current.location.getEnd() {
		var err error
		if current, err = scanner.decodeAt(position); err != nil || !visit(&current) {
			return err
		}
	}
	return nil
}

// peek returns size bytes at position, or fewer at the end. position must not decrease.
func (c *logScanner) peek(position uint64, size int) ([]byte, error) {
	remaining := int(c.end - position)
	size = min(size, remaining)
	if position+uint64(size) > c.windowStart+uint64(len(c.window)) {
		window := buffer.Get(min(max(size, scanWindowSize), remaining))
		copiedSize := copy(window, c.window[min(position-c.windowStart, uint64(len(c.window))):])
		buffer.Put(c.window)
		c.window = window
		c.windowStart = position
		if err := c.store.readLogAroundBadBlocks(c.ctx, window[copiedSize:], position+uint64(copiedSize), c.priority); err != nil {
			return nil, err
		}
	}
	return c.window[position-c.windowStart:][:size], nil
}

func (c *logScanner) decodeAt(position uint64) (entry, error) {
	salt := c.store.label.salt
	data, err := c.peek(position, prefixSize)
	if err != nil || len(data) < prefixSize {
		return newInvalidEntry(kindTruncated, position, c.end), err
	}
	shardOffset, size, valid := decodePrefix(data, position, salt)
	if !valid {
		next, err := c.findPrefix(position + 1)
		return newInvalidEntry(kindDamaged, position, next), err
	}
	if data, err = c.peek(position, size); err != nil || len(data) < size {
		return newInvalidEntry(kindTruncated, position, c.end), err
	}
	decoded, valid := decodeEntry(data, position, salt)
	switch {
	case valid:
		return decoded, nil
	case hasValidHeaderChecksum(data[:shardOffset]):
		// Skipping an intact entry of a later release would lose its data.
		return entry{}, fmt.Errorf("log entry at position=%d has an unknown kind or table: %w", position, format.ErrUnsupported)
	default:
		return newInvalidEntry(kindDamaged, position, position+uint64(size)), nil
	}
}

// findPrefix returns the position of the next valid prefix, or c.end.
func (c *logScanner) findPrefix(position uint64) (uint64, error) {
	for ; position+prefixSize <= c.end; position++ {
		data, err := c.peek(position, prefixSize)
		if err != nil {
			return position, err
		}
		if !decodeKind(data).isValid() {
			// The unused end of a pre-written segment can be hundreds of megabytes of zeros.
			rest := c.window[position-c.windowStart+kindOffset+1:]
			position += uint64(len(rest) - len(bytes.TrimLeft(rest, "\x00")))
			continue
		}
		if _, _, valid := decodePrefix(data, position, c.store.label.salt); valid {
			return position, nil
		}
	}
	return c.end, nil
}

func newInvalidEntry(kind entryKind, start, end uint64) entry {
	invalid := entry{operation: operation{kind: kind}}
	invalid.setLocation(start, int(end-start))
	return invalid
}
