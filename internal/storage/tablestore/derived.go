package tablestore

import (
	"math"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
)

// ExtentID names an extent. It is the key of log.ExtentTable.
type ExtentID [16]byte

// QuarantineToken is the revision of an extent's quarantine. The extent itself is a marked record with a lower one.
// The quarantine is never marked, and therefore outlives a replacement of the shard.
const QuarantineToken = math.MaxUint64

// NewQuarantineEntry returns the entry that sets or clears the quarantine of the extent at key.
func NewQuarantineEntry(key string, isQuarantined bool) log.Entry {
	// Tombstone permits the use of the reserve: a quarantine precedes every collection.
	quarantine := revisioned.Record{Revision: revisioned.Revision{Token: QuarantineToken}, Flags: revisioned.Tombstone, Header: wire.AppendBool(nil, isQuarantined)}
	return log.NewPutEntry(log.ExtentTable, key, quarantine, nil)
}

// DerivedKeys holds the keys of an extent's rows in log.ParentTable, or "" for an absent row. That table holds
// secondary indexes of log.ExtentTable, and is never logged. Each of its values is one empty record.
type DerivedKeys [2]string

// ExtentDescription is what the Store maintains for an extent, without knowing the encoding of its records.
type ExtentDescription struct {
	DerivedKeys DerivedKeys
	// FileBytes is the size of its shard if that is outside the log.
	FileBytes int64
}

// DescribeFunc describes the records, which may be none, of a key of log.ExtentTable.
type DescribeFunc func(key string, records []revisioned.Record) ExtentDescription

// accountExtent adds (sign = 1) or subtracts (sign = -1) the extent in w.records, and returns its derived keys.
func (w *indexWriter) accountExtent(t log.Table, key string, sign int64) DerivedKeys {
	if t != log.ExtentTable {
		return DerivedKeys{}
	}
	description := w.describeExtent(key, w.records)
	w.summary.extentFileBytes += sign * description.FileBytes
	return description.DerivedKeys
}

func (o *overlay) addDerivedRows(e *log.Entry, describeExtent DescribeFunc) {
	for _, key := range describeExtent(e.Key, []revisioned.Record{e.Record}).DerivedKeys {
		if key != "" {
			o.addOperation(log.ParentTable, key, log.Operation{Kind: log.KindPut})
		}
	}
}

func (w *indexWriter) replaceDerivedRows(previous, current DerivedKeys) error {
	for index := range current {
		if err := w.replaceDerivedRow(previous[index], current[index]); err != nil {
			return err
		}
	}
	return nil
}

func (w *indexWriter) replaceDerivedRow(previousKey, currentKey string) error {
	if previousKey != "" && previousKey != currentKey {
		if err := w.batch.Delete(appendIndexKey(nil, log.ParentTable, previousKey), nil); err != nil {
			return err
		}
	}
	if currentKey == "" || currentKey == previousKey {
		return nil
	}
	return w.batch.Set(appendIndexKey(nil, log.ParentTable, currentKey), appendIndexValue(nil, []revisioned.Record{{}}), nil)
}
