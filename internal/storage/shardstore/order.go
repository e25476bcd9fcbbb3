package shardstore

import (
	"encoding/binary"
	"errors"
	"strings"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/container"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
)

// ParentTable also orders extents physically, in rows that start with orderPrefix, which no escaped
// parent does. The placement, the position and the extent ID follow. A shard that was placed by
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
		return string(binary.BigEndian.AppendUint64(key, stored.record.Location.Position)) + extentKey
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
	scanErr := s.tables.Scan(log.ParentTable, start, end, func(key string, _ []revisioned.Record) (string, bool) {
		extentKey := key[len(key)-len(ExtentID{}):]
		stored, err := s.getExtent(ExtentID([]byte(extentKey)))
		lookupErr = device.IgnoreNotFound(err)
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

// extentPage collects the result of ListExtents.
type extentPage struct {
	infos          []ExtentInfo
	remainingCount int
	remainingBytes int64
}

func (p *extentPage) isFull() bool { return p.remainingCount <= 0 || p.remainingBytes <= 0 }

func (p *extentPage) add(info ExtentInfo) {
	p.infos = append(p.infos, info)
	p.remainingBytes -= info.Size
}

// ListExtents returns shards from cursor, which is "" or an earlier call's next, until it has maxCount
// of them or maxBytes. next is "" after the last page, and an earlier page may be empty.
//
// Unconverted shards of format version 1 come first, in the order of their IDs. The shards in
// containers and those in the log follow, each in physical order. Conversion and compaction thus move
// a shard only towards the end, so a shard that exists throughout a listing appears at least once.
func (s *Store) ListExtents(cursor string, maxCount int, maxBytes int64) (infos []ExtentInfo, next string, err error) {
	page := &extentPage{remainingCount: max(maxCount, 1), remainingBytes: max(maxBytes, 1)}
	if cursor < orderPrefix && !NewConversion(s).IsComplete() {
		next, err = s.listVersion1Extents(strings.TrimPrefix(cursor, version1CursorPrefix), page)
		return page.infos, next, err
	}
	err = s.scanExtentOrder(max(cursor, orderPrefix), orderEnd, func(key string, stored *storedExtent) bool {
		if page.isFull() {
			next = key
			return false
		}
		page.remainingCount--
		page.add(stored.ExtentInfo)
		return true
	})
	return page.infos, next, err
}
