package shardstore

import (
	"errors"
	"strings"

	"skerry/internal/format/versioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/tablestore"
)

// OwnerTable holds secondary indexes of ExtentTable, and is never logged. Each value is one empty
// Record. The key of a row that orders extents by owner is the escaped owner, ownerTerminator and
// the extent ID. order.go describes the other rows.
const (
	escapedZero     = "\x00\x01"
	ownerTerminator = "\x00\x00"
)

// DescribeExtent is a tablestore.DescribeFunc. It derives an extent's owner row and order row.
func DescribeExtent(extentKey string, records []versioned.Record) tablestore.ExtentDescription {
	var description tablestore.ExtentDescription
	stored, err := decodeExtent(records)
	if err != nil {
		return description
	}
	description.DerivedKeys = tablestore.DerivedKeys{deriveOwnerKey(&stored, extentKey), deriveOrderKey(&stored, extentKey)}
	if !stored.isLogged() {
		description.FileBytes = stored.Size
	}
	return description
}

func deriveOwnerKey(stored *storedExtent, extentKey string) string {
	return escapeOwner(string(stored.Owner)) + ownerTerminator + extentKey
}

func escapeOwner(owner string) string { return strings.ReplaceAll(owner, "\x00", escapedZero) }

// ScanExtentOwners visits the extents whose owner is not below start, ordered by owner and ID.
func (s *Store) ScanExtentOwners(start string, visit func(owner string, id ExtentID) (more bool)) error {
	var lookupErr error
	scanErr := s.tables.Scan(log.OwnerTable, escapeOwner(start), "", func(key string, _ []versioned.Record) (string, bool) {
		if strings.HasPrefix(key, orderPrefix) {
			return orderEnd, true
		}
		extentKey := key[len(key)-len(ExtentID{}):]
		stored, err := s.getExtent(ExtentID([]byte(extentKey)))
		lookupErr = device.IgnoreNotFound(err)
		// Obsolete rows remain until the next checkpoint.
		if err != nil || deriveOwnerKey(&stored, extentKey) != key {
			return "", lookupErr == nil
		}
		return "", visit(string(stored.Owner), stored.ID)
	})
	return errors.Join(scanErr, lookupErr)
}
