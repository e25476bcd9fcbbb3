package disk

import (
	"strings"
)

// ownerTable orders extents by owner. It is derived from extentTable and never logged. A key is
// the escaped owner, ownerTerminator and the extent ID; its value is one empty Record.
const (
	escapedZero     = "\x00\x01"
	ownerTerminator = "\x00\x00"
)

// deriveOwnerKey returns the ownerTable key for the records of extentKey, or "" if there is none.
func deriveOwnerKey(t table, extentKey string, records []Record) string {
	if t != extentTable {
		return ""
	}
	stored, err := decodeExtent(records)
	if err != nil {
		return ""
	}
	return escapeOwner(string(stored.Owner)) + ownerTerminator + extentKey
}

func escapeOwner(owner string) string { return strings.ReplaceAll(owner, "\x00", escapedZero) }

// ScanExtentOwners visits the extents whose owner is not below start, ordered by owner and ID.
func (s *Store) ScanExtentOwners(start string, visit func(owner string, id ExtentID) (more bool)) error {
	return s.scanTable(ownerTable, escapeOwner(start), "", func(key string, _ []Record) (string, bool) {
		var id ExtentID
		extentKey := key[len(key)-len(id):]
		// Obsolete rows remain until the next checkpoint. A lookup error also ends the scan.
		records, err := s.getRecords(extentTable, extentKey)
		if deriveOwnerKey(extentTable, extentKey, records) != key {
			return "", err == nil
		}
		copy(id[:], extentKey)
		escaped, _, _ := strings.Cut(key, ownerTerminator)
		return "", visit(strings.ReplaceAll(escaped, escapedZero, "\x00"), id)
	})
}

func (w *indexWriter) replaceOwnerRow(previousKey, currentKey string) error {
	if previousKey != "" && previousKey != currentKey {
		if err := w.batch.Delete(appendIndexKey(nil, ownerTable, previousKey), nil); err != nil {
			return err
		}
	}
	if currentKey == "" || currentKey == previousKey {
		return nil
	}
	return w.batch.Set(appendIndexKey(nil, ownerTable, currentKey), appendIndexValue(nil, []Record{{}}), nil)
}
