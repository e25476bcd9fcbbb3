package tablestore

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
)

// The index retains one archived change per recordsPerArchivedChange records, and at least
// Options.MinArchivedChanges. They spare a disk the comparison after a reboot; a longer outage costs more
// to copy than to compare.
const (
	recordsPerArchivedChange = 64
	// maxTrimmedCount spreads the trimming of a much larger archive over many checkpoints.
	maxTrimmedCount     = 1 << 18
	typicalIndexRowSize = 192
)

// indexWriter builds the batch of one checkpoint.
type indexWriter struct {
	db                 *pebble.DB
	minArchivedChanges int64
	batch              *pebble.Batch
	summary            summary
	measure            MeasureFunc
	describeExtent     DescribeFunc
	// maxCountedKeys bounds the work of countIndexedKeys and repackRows.
	maxCountedKeys int
	// dropsChanges is set if the index has no space for archived changes.
	dropsChanges bool
	// packsRows is set from format version 5, and repacksRows while the index may have rows from before it.
	packsRows, repacksRows bool
	// takePrefetchedRow is nil if the Store had none after the overlay was frozen. It adds none for that overlay's keys.
	takePrefetchedRow func(indexKey []byte) (row []byte, found bool)
	// key, value and records are reused between rows.
	key, value []byte
	records    []revisioned.Record
}

// applyOverlay writes changes as one atomic, sorted batch and flushes it. spans describes the log
// up to the last entry of changes.
func (s *Store) applyOverlay(changes *overlay, previous summary, spans []log.Span, recordFloor uint64) (summary, error) {
	s.index.WaitForCompactions()
	w := indexWriter{
		dropsChanges: s.volume.GetIndexSpace().IsCritical(),
		db:           s.index.DB, minArchivedChanges: s.options.MinArchivedChanges,
		batch: s.index.DB.NewBatchWithSize(changes.keyCount * typicalIndexRowSize), summary: previous,
		measure: s.options.MeasureRecord, describeExtent: s.options.DescribeExtent, maxCountedKeys: s.options.CheckpointKeyCount,
	}
	w.repacksRows = s.mayRepack(&previous)
	w.packsRows = s.packsRows() // The version may have risen since the line above, but not the reverse.
	if s.hasPrefetchedRows() {
		w.takePrefetchedRow = s.takePrefetchedRow
	}
	w.summary.position = spans[len(spans)-1].End
	w.summary.recordFloor = recordFloor
	w.summary.usage = make([]segmentUsage, len(spans))
	for index, bounds := range spans {
		if usage := previous.findUsage(bounds.Start); usage != nil {
			w.summary.usage[index] = *usage
			w.summary.usage[index].setEnd(bounds.End)
		}
		w.summary.usage[index].Span = bounds
	}
	for _, removal := range changes.removals {
		w.summary.findUsage(removal.Position).removalBytes += int64(removal.Size)
	}
	w.summary.accountAppendedShards(changes.shards)
	err := w.commitBatch(changes, recordFloor > previous.recordFloor)
	s.index.AddObsoleteBytes(w.summary.replacedRowBytes - previous.replacedRowBytes)
	return w.summary, errors.Join(err, w.batch.Close())
}

func (w *indexWriter) commitBatch(changes *overlay, discardsRecords bool) error {
	if err := w.trimArchivedChanges(); err != nil {
		return err
	}
	if err := w.archiveChanges(changes.archivedChanges); err != nil {
		return err
	}
	if err := w.countIndexedKeys(); err != nil {
		return err
	}
	if w.repacksRows {
		if err := w.repackRows(); err != nil {
			return err
		}
	}
	if discardsRecords {
		if err := w.discardRecords(); err != nil {
			return err
		}
	}
	if err := w.mergeTables(changes); err != nil {
		return err
	}
	w.summary.stampDeadShards(changes.isRebuild)
	if w.packsRows {
		if err := w.batch.Set(deadShardsKey, w.summary.encodeDeadShards(), nil); err != nil {
			return err
		}
	}
	if err := w.batch.Set([]byte{summaryPrefix}, w.summary.encode(), nil); err != nil {
		return err
	}
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return w.db.Flush()
}

// discardRecords requires that the overlay has no records.
func (w *indexWriter) discardRecords() error {
	w.summary.recordCount = 0
	clear(w.summary.accounts.byName)
	for index := range w.summary.usage {
		usage := &w.summary.usage[index]
		usage.dead.size += usage.liveBytes[log.RecordTable]
		usage.liveBytes[log.RecordTable] = 0
	}
	return w.batch.DeleteRange(appendIndexKey(nil, log.RecordTable, ""), appendIndexKey(nil, log.RecordTable+1, ""), nil)
}

func (w *indexWriter) mergeTables(changes *overlay) error {
	iterator, err := w.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	for t := log.Table(0); t < log.TableCount && err == nil; t++ {
		if t == log.ParentTable {
			continue // mergeKey derives its rows
		}
		changes.tables[t].sorted.Scan(func(key string, change *delta) bool {
			err = w.mergeKey(iterator, t, key, change.operations)
			return err == nil
		})
	}
	return errors.Join(err, iterator.Close())
}

// readRow returns the value of w.key, or nil. It is valid until the next use of iterator.
func (w *indexWriter) readRow(iterator *pebble.Iterator) ([]byte, error) {
	if w.takePrefetchedRow != nil {
		if row, found := w.takePrefetchedRow(w.key); found {
			return row, nil
		}
	}
	if !iterator.SeekPrefixGE(w.key) {
		return nil, iterator.Error()
	}
	return iterator.ValueAndErr()
}

// mergeKey reads the previous row, because it names the log entries that become garbage.
func (w *indexWriter) mergeKey(iterator *pebble.Iterator, t log.Table, key string, operations []log.Operation) error {
	w.key = appendIndexKey(w.key[:0], t, key)
	w.records = w.records[:0]
	row, err := w.readRow(iterator)
	existed := len(row) > 0
	if existed {
		w.summary.replacedRowBytes += int64(len(w.key) + len(row))
		w.records, err = decodeIndexValue(w.records, row)
	}
	if err != nil {
		return err
	}
	previousKeys := w.accountExtent(t, key, -1)
	w.summary.accountRecords(t, w.records, -1)
	w.updateAccounts(t, key, -1)
	w.records = applyOperations(w.records, operations)
	w.summary.accountRecords(t, w.records, 1)
	w.updateAccounts(t, key, 1)
	currentKeys := w.accountExtent(t, key, 1)
	if err := w.replaceDerivedRows(previousKeys, currentKeys); err != nil {
		return err
	}
	switch {
	case len(w.records) > 0 && t == log.RecordTable && w.packsRows:
		w.value = appendPackedValue(w.value[:0], w.records)
		return w.batch.Set(w.key, w.value, nil)
	case len(w.records) > 0:
		w.value = appendIndexValue(w.value[:0], w.records)
		return w.batch.Set(w.key, w.value, nil)
	case existed:
		return w.batch.Delete(w.key, nil)
	default:
		return nil
	}
}

func (w *indexWriter) archiveChanges(changes []loggedChange) error {
	for _, change := range changes {
		if w.dropsChanges {
			w.summary.changeFloor = max(w.summary.changeFloor, change.end)
		}
		if change.end <= w.summary.changeFloor {
			continue
		}
		w.summary.archivedChangeCount++
		w.value = appendChange(w.value[:0], change)
		if err := w.batch.Set(encodeChangeKey(change.end), w.value, nil); err != nil {
			return err
		}
	}
	return nil
}

func (w *indexWriter) trimArchivedChanges() error {
	limit := max(w.minArchivedChanges, w.summary.recordCount/recordsPerArchivedChange)
	limit = max(limit, w.summary.archivedChangeCount-maxTrimmedCount)
	if w.dropsChanges {
		limit = 0
	}
	excessCount := w.summary.archivedChangeCount - limit
	if excessCount <= 0 {
		return nil
	}
	w.summary.archivedChangeCount = limit
	err := scanArchivedChanges(w.db, log.Span{Start: w.summary.changeFloor, End: w.summary.position}, func(change loggedChange) bool {
		w.summary.changeFloor = change.end
		w.summary.replacedRowBytes += int64(len(change.Key)) + indexRowOverhead
		excessCount--
		return excessCount > 0
	})
	if err != nil {
		return err
	}
	if excessCount > 0 {
		// Repeating an interrupted compaction counts its changes twice.
		w.summary.archivedChangeCount = 0
	}
	return w.batch.DeleteRange(encodeChangeKey(0), encodeChangeKey(w.summary.changeFloor+1), nil)
}
