package log

import (
	"bytes"
	"fmt"

	"skerry/internal/base/buffer"
	"skerry/internal/format"
)

// ScanWindowSize is the size of a sequential read: about the duration of a hard disk's seek.
const ScanWindowSize = 2 << 20

// Reader decodes the entries of a log.
type Reader struct {
	// Salt seeds the checksums of one disk.
	Salt uint64
	// Read fills b from position on, within one segment. It replaces unreadable bytes by any but zeros.
	Read func(b []byte, position uint64) error
	// FindBlockStart, if set, returns the start of the device block that holds position. Two direct
	// reads that shared a block would cost a hard disk a rotation.
	FindBlockStart func(position uint64) uint64
}

// scanner decodes consecutive entries of one segment.
type scanner struct {
	reader      Reader
	end         uint64
	window      []byte
	windowStart uint64
}

// Scan calls visit for each entry in bounds, which lie in one segment, until visit returns false.
// It reports each range of invalid bytes as one entry of KindDamaged or KindTruncated, and does not
// verify shards. The entry is valid only during visit.
func (r Reader) Scan(bounds Span, visit func(*Entry) bool) error {
	scanner := scanner{reader: r, end: bounds.End}
	defer func() { buffer.Put(scanner.window) }()
	var current Entry
	for position := bounds.Start; position < bounds.End; position = current.Location.GetEnd() {
		var err error
		if current, err = scanner.decodeAt(position); err != nil || !visit(&current) {
			return err
		}
	}
	return nil
}

// peek returns size bytes at position, or fewer at the end. position must not decrease.
func (c *scanner) peek(position uint64, size int) ([]byte, error) {
	remaining := int(c.end - position)
	size = min(size, remaining)
	if position+uint64(size) > c.windowStart+uint64(len(c.window)) {
		windowEnd := position + ScanWindowSize
		if windowEnd < c.end && c.reader.FindBlockStart != nil {
			windowEnd = max(position, c.reader.FindBlockStart(windowEnd))
		}
		window := buffer.Get(min(max(size, int(windowEnd-position)), remaining))
		copiedSize := copy(window, c.window[min(position-c.windowStart, uint64(len(c.window))):])
		buffer.Put(c.window)
		c.window = window
		c.windowStart = position
		if err := c.reader.Read(window[copiedSize:], position+uint64(copiedSize)); err != nil {
			return nil, err
		}
	}
	return c.window[position-c.windowStart:][:size], nil
}

func (c *scanner) decodeAt(position uint64) (Entry, error) {
	salt := c.reader.Salt
	data, err := c.peek(position, PrefixSize)
	if err != nil || len(data) < PrefixSize {
		return newInvalidEntry(KindTruncated, position, c.end), err
	}
	shardOffset, size, valid := decodePrefix(data, position, salt)
	if !valid {
		next, err := c.findPrefix(position + 1)
		return newInvalidEntry(KindDamaged, position, next), err
	}
	if data, err = c.peek(position, size); err != nil || len(data) < size {
		return newInvalidEntry(KindTruncated, position, c.end), err
	}
	decoded, valid := DecodeEntry(data, position, salt)
	switch {
	case valid:
		return decoded, nil
	case hasValidHeaderChecksum(data[:shardOffset]):
		// Skipping an intact entry of a later release would lose its data.
		return Entry{}, fmt.Errorf("log entry at position=%d has an unknown kind or table: %w", position, format.ErrUnsupported)
	default:
		return newInvalidEntry(KindDamaged, position, position+uint64(size)), nil
	}
}

// findPrefix returns the position of the next valid prefix, or c.end.
func (c *scanner) findPrefix(position uint64) (uint64, error) {
	for ; position+PrefixSize <= c.end; position++ {
		data, err := c.peek(position, PrefixSize)
		if err != nil {
			return position, err
		}
		if !decodeKind(data).IsValid() {
			// The unused end of a pre-written segment can be hundreds of megabytes of zeros.
			rest := c.window[position-c.windowStart+kindOffset+1:]
			position += uint64(len(rest) - len(bytes.TrimLeft(rest, "\x00")))
			continue
		}
		if _, _, valid := decodePrefix(data, position, c.reader.Salt); valid {
			return position, nil
		}
	}
	return c.end, nil
}

func newInvalidEntry(kind Kind, start, end uint64) Entry {
	invalid := Entry{Operation: Operation{Kind: kind}}
	invalid.setLocation(start, int(end-start))
	return invalid
}
