package disk

import (
	"errors"
	"strings"

	"skerry/internal/storage/log"
)

// OwnerTable holds secondary indexes of ExtentTable, and is never logged. Each value is one empty
// Record. The key of a row that orders extents by owner is the escaped owner, ownerTerminator and
// the extent ID. extentorder.go describes the other rows.
const (
	escapedZero     = "\x00\x01"
	ownerTerminator = "\x00\x00"
)

// derivedKeys holds the keys of an extent's owner row and order row. An absent row has the key "".
type derivedKeys [2]string

// deriveKeys returns the OwnerTable keys for the records of extentKey.
func deriveKeys(t log.Table, extentKey string, records []Record) derivedKeys {
	if t != log.ExtentTable {
		return derivedKeys{}
	}
	stored, err := decodeExtent(records)
	if err != nil {
		return derivedKeys{}
	}
	return derivedKeys{deriveOwnerKey(&stored, extentKey), deriveOrderKey(&stored, extentKey)}
}

func deriveOwnerKey(stored *storedExtent, extentKey string) string {
	return escapeOwner(string(stored.Owner)) + ownerTerminator + extentKey
}

func escapeOwner(owner string) string { return strings.ReplaceAll(owner, "\x00", escapedZero) }

// ScanExtentOwners visits the extents whose owner is not below start, ordered by owner and ID.
func (s *Store) ScanExtentOwners(start string, visit func(owner string, id ExtentID) (more bool)) error {
	var lookupErr error
	scanErr := s.scanTable(log.OwnerTable, escapeOwner(start), "", func(key string, _ []Record) (string, bool) {
		if strings.HasPrefix(key, orderPrefix) {
			return orderEnd, true
		}
		extentKey := key[len(key)-len(ExtentID{}):]
		stored, err := s.getExtent(ExtentID([]byte(extentKey)))
		lookupErr = ignoreNotFound(err)
		// Obsolete rows remain until the next checkpoint.
		if err != nil || deriveOwnerKey(&stored, extentKey) != key {
			return "", lookupErr == nil
		}
		return "", visit(string(stored.Owner), stored.ID)
	})
	return errors.Join(scanErr, lookupErr)
}

func (o *overlay) addDerivedRows(e *log.Entry) {
	for _, key := range deriveKeys(e.Table, e.Key, []Record{e.Record}) {
		if key != "" {
			o.addOperation(log.OwnerTable, key, log.Operation{Kind: log.KindPut})
		}
	}
}

func (w *indexWriter) replaceDerivedRows(previous, current derivedKeys) error {
	for index := range current {
		if err := w.replaceDerivedRow(previous[index], current[index]); err != nil {
			return err
		}
	}
	return nil
}

func (w *indexWriter) replaceDerivedRow(previousKey, currentKey string) error {
	if previousKey != "" && previousKey != currentKey {
		if err := w.batch.Delete(appendIndexKey(nil, log.OwnerTable, previousKey), nil); err != nil {
			return err
		}
	}
	if currentKey == "" || currentKey == previousKey {
		return nil
	}
	return w.batch.Set(appendIndexKey(nil, log.OwnerTable, currentKey), appendIndexValue(nil, []Record{{}}), nil)
}
