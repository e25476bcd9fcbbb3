package shardstore

import (
	"errors"
	"strings"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/tablestore"
)

// ParentTable holds secondary indexes of ExtentTable, and is never logged. Each value is one empty
// Record. The key of a row that orders extents by parent is the escaped parent, parentTerminator and
// the extent ID. order.go describes the other rows.
const (
	escapedZero      = "\x00\x01"
	parentTerminator = "\x00\x00"
)

// DescribeExtent is a tablestore.DescribeFunc. It derives an extent's parent row and order row.
func DescribeExtent(extentKey string, records []revisioned.Record) tablestore.ExtentDescription {
	var description tablestore.ExtentDescription
	stored, err := decodeExtent(records)
	if err != nil {
		return description
	}
	description.DerivedKeys = tablestore.DerivedKeys{deriveParentKey(&stored, extentKey), deriveOrderKey(&stored, extentKey)}
	if !stored.isLogged() {
		description.FileBytes = stored.Size
	}
	return description
}

// DecodeParent returns the parent in the record of an extent's log entry.
func DecodeParent(record revisioned.Record) (parent string, err error) {
	stored, err := decodeExtent([]revisioned.Record{record})
	return string(stored.Parent), err
}

func deriveParentKey(stored *storedExtent, extentKey string) string {
	return escapeParent(string(stored.Parent)) + parentTerminator + extentKey
}

func escapeParent(parent string) string { return strings.ReplaceAll(parent, "\x00", escapedZero) }

// ScanExtentParents visits the extents whose parent is not below start, ordered by parent and ID.
func (s *Store) ScanExtentParents(start string, visit func(parent string, id ExtentID) (more bool)) error {
	var lookupErr error
	scanErr := s.tables.ScanDerived(escapeParent(start), func(key string, mayBeObsolete bool) (string, bool) {
		if strings.HasPrefix(key, orderPrefix) {
			return orderEnd, true
		}
		extentKey := key[len(key)-len(ExtentID{}):]
		id := ExtentID([]byte(extentKey))
		if mayBeObsolete {
			stored, err := s.getExtent(id)
			if lookupErr = device.IgnoreNotFound(err); err != nil || deriveParentKey(&stored, extentKey) != key {
				return "", lookupErr == nil
			}
		}
		return "", visit(strings.ReplaceAll(strings.TrimSuffix(key, parentTerminator+extentKey), escapedZero, "\x00"), id)
	})
	return errors.Join(scanErr, lookupErr)
}
