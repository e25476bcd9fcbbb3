package tablestore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
)

// Format version 4 has only plain rows. Once a disk has version 5, each checkpoint packs a part of them, in key order.

// repackingKey is the index key of the repacking.
var repackingKey = []byte{summaryPrefix, 1}

// repacking is the progress of that pass. The rows below nextKey are packed where possible.
type repacking struct {
	isComplete bool
	nextKey    string
}

func readRepacking(db *pebble.DB) (repacking, error) {
	value, err := index.GetValue(db, repackingKey)
	if value == nil {
		return repacking{}, err
	}
	d := wire.NewDecoder(value)
	return repacking{isComplete: d.Bool(), nextKey: d.Text()}, d.Err()
}

func (s *Store) packsRows() bool { return s.volume.FormatVersion() >= format.Version5 }

// mayRepack reports whether a checkpoint packs earlier rows. They take space twice until a compaction drops the plain ones.
func (s *Store) mayRepack(current *summary) bool {
	return !current.repacking.isComplete && s.packsRows() && !s.volume.GetIndexSpace().IsLow()
}

// repackRows examines up to maxCountedKeys rows. It must precede the batch's changes to records, because it reads the index without them.
func (w *indexWriter) repackRows() error {
	progress := &w.summary.repacking
	iterator, err := w.db.NewIter(&pebble.IterOptions{
		LowerBound: appendIndexKey(nil, log.RecordTable, progress.nextKey),
		UpperBound: appendIndexKey(nil, log.RecordTable+1, ""),
	})
	if err != nil {
		return err
	}
	hasKey := iterator.First()
	for count := 0; hasKey && count < w.maxCountedKeys; count++ {
		if err := w.repackRow(iterator.Key(), iterator.Value()); err != nil {
			return errors.Join(err, iterator.Close())
		}
		hasKey = iterator.Next()
	}
	*progress = repacking{isComplete: !hasKey}
	if hasKey {
		progress.nextKey = string(iterator.Key()[1:])
	}
	value := wire.AppendString(wire.AppendBool(nil, progress.isComplete), progress.nextKey)
	return errors.Join(iterator.Close(), w.batch.Set(repackingKey, value, nil))
}

func (w *indexWriter) repackRow(indexKey, row []byte) (err error) {
	if isPackedRow(row) {
		return nil
	}
	if w.records, err = decodeIndexValue(w.records[:0], row); err != nil || len(w.records) == 0 {
		return err
	}
	if w.value = appendPackedValue(w.value[:0], w.records); !isPackedRow(w.value) {
		return nil
	}
	w.summary.replacedRowBytes += int64(len(indexKey) + len(row))
	return w.batch.Set(indexKey, w.value, nil)
}
