package disk

import (
	"encoding/binary"
	"errors"
	"strings"

	"skerry/internal/storage/container"
)

// ownerTable also orders extents physically, in rows that start with orderPrefix, which no escaped
// owner does. The placement, the position and the extent ID follow. A shard that was placed by
// format version 1 has no such row.
const (
	orderPrefix = "\x00\x02"
	orderEnd    = "\x00\x03"
)

// deriveOrderKey returns "" if stored has no row.
func deriveOrderKey(stored *storedExtent, extentKey string) string {
	switch stored.placement {
	case placedInContainer:
		return encodeRangeKey(stored.containerRange) + extentKey
	case placedInLog:
		key := append([]byte(orderPrefix), byte(placedInLog))
		return string(binary.BigEndian.AppendUint64(key, stored.record.location.position)) + extentKey
	default:
		return ""
	}
}

// encodeRangeKey returns the prefix of the row of a shard that starts where r does.
func encodeRangeKey(r container.Range) string {
	return string(r.AppendStart(append([]byte(orderPrefix), byte(placedInContainer))))
}

// scanExtentOrder visits the shards whose rows are in [start, end).
func (s *Store) scanExtentOrder(start, end string, visit func(key string, stored *storedExtent) (more bool)) error {
	var lookupErr error
	scanErr := s.scanTable(ownerTable, start, end, func(key string, _ []Record) (string, bool) {
		extentKey := key[len(key)-len(ExtentID{}):]
		stored, err := s.getExtent(ExtentID([]byte(extentKey)))
		lookupErr = ignoreNotFound(err)
		// Obsolete rows remain until the next checkpoint.
		if err != nil || deriveOrderKey(&stored, extentKey) != key {
			return "", lookupErr == nil
		}
		return "", visit(key, &stored)
	})
	return errors.Join(scanErr, lookupErr)
}

// listShardRanges returns up to limit shards that start within r.
func (s *Store) listShardRanges(r container.Range, limit int) ([]container.Range, error) {
	var ranges []container.Range
	end := container.Range{Container: r.Container, Offset: r.End()}
	err := s.scanExtentOrder(encodeRangeKey(r), encodeRangeKey(end), func(_ string, stored *storedExtent) bool {
		ranges = append(ranges, stored.containerRange)
		return len(ranges) < limit
	})
	return ranges, err
}

// version1CursorPrefix starts a cursor of ListExtents that continues with an extent ID.
const version1CursorPrefix = "\x00\x01"

// ListExtents returns up to limit shards from cursor, which is "" or an earlier call's next. next is
// "" after the last page, and an earlier page may be empty.
//
// Unconverted shards of format version 1 come first, in the order of their IDs. The shards in
// containers and those in the log follow, each in physical order. Conversion and compaction thus move
// a shard only towards the end, so a shard that exists throughout a listing appears at least once.
func (s *Store) ListExtents(cursor string, limit int) (infos []ExtentInfo, next string, err error) {
	limit = max(limit, 1)
	if cursor < orderPrefix && !s.isConversionComplete() {
		return s.listVersion1Extents(strings.TrimPrefix(cursor, version1CursorPrefix), limit)
	}
	err = s.scanExtentOrder(max(cursor, orderPrefix), orderEnd, func(key string, stored *storedExtent) bool {
		if len(infos) == limit {
			next = key
			return false
		}
		infos = append(infos, stored.ExtentInfo)
		return true
	})
	return infos, next, err
}

func (s *Store) listVersion1Extents(startID string, limit int) (infos []ExtentInfo, next string, err error) {
	next = orderPrefix
	scannedCount := 0
	err = s.scanExtentsByID(startID, func(stored *storedExtent) bool {
		if scannedCount == limit {
			next = version1CursorPrefix + string(stored.ID[:])
			return false
		}
		scannedCount++
		if stored.placement == placedByVersion1 {
			infos = append(infos, stored.ExtentInfo)
		}
		return true
	})
	return infos, next, err
}
