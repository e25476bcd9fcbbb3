package tablestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
)

// This file lets test/harddisk write the index of millions of records in minutes. No server uses it.
// Its functions need a closed, unencrypted disk, and are not safe against crashes.

// bottomLevel is the level of Pebble's tree that receives loaded tables.
const bottomLevel = 6

// ReserveLogPositions makes the log of a disk that was never opened begin at end.
func ReserveLogPositions(directory string, end uint64) error {
	empty := catalog{spans: []log.Span{{Start: end, End: end}}}
	return volume.WriteMetafile(vfs.Default, filepath.Join(directory, volume.CatalogFile), empty.encode())
}

// BulkLoader adds segments at reserved positions, and their rows. They precede every cursor into the
// change log, so the disk's peers and healer do not examine them. It is safe for concurrent use.
type BulkLoader struct {
	// PacksRows requires format version 5.
	PacksRows bool

	directory, indexDirectory string
	options                   *pebble.Options
	spans                     []log.Span
	measure                   MeasureFunc
	describe                  DescribeFunc

	mutex      sync.Mutex // protects the following fields
	tablePaths []string
	summaries  []*summary
}

// NewBulkLoader returns a loader for the segments at the sorted spans. Its caller creates their files.
func NewBulkLoader(directory string, options *pebble.Options, spans []log.Span, measure MeasureFunc, describe DescribeFunc) (*BulkLoader, error) {
	indexDirectory, err := FindIndexDirectory(directory)
	return &BulkLoader{directory: directory, indexDirectory: indexDirectory, options: options, spans: spans, measure: measure, describe: describe}, err
}

// FindIndexDirectory returns the path of the index of the disk in directory, which may be on flash.
func FindIndexDirectory(directory string) (string, error) {
	flashDirectory, err := volume.ReadFlashDirectory(vfs.Default, directory)
	return filepath.Join(cmp.Or(flashDirectory, directory), volume.IndexDirectory), err
}

func (l *BulkLoader) newSummary() *summary {
	created := &summary{accounts: accounts{byName: map[string]Totals{}}}
	for _, bounds := range l.spans {
		created.usage = append(created.usage, segmentUsage{Span: bounds})
	}
	return created
}

// RowWriter writes rows of one kind in ascending order. The ranges of different writers must not overlap.
type RowWriter struct {
	loader     *BulkLoader
	summary    *summary
	table      *sstable.Writer
	key, value []byte
	err        error
}

// WriteRows calls addRows, and returns the first error of its RowWriter.
func (l *BulkLoader) WriteRows(addRows func(*RowWriter)) error {
	w := &RowWriter{loader: l, summary: l.newSummary()}
	addRows(w)
	w.closeTable()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.summaries = append(l.summaries, w.summary)
	return w.err
}

func (l *BulkLoader) assignTablePath() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A filesystem places a file near its directory.
	path := filepath.Join(l.indexDirectory, fmt.Sprintf("%d.loaded", len(l.tablePaths)))
	l.tablePaths = append(l.tablePaths, path)
	return path
}

func (w *RowWriter) closeTable() {
	if w.table != nil {
		w.err = errors.Join(w.err, w.table.Close())
		w.table = nil
	}
}

func (w *RowWriter) writeRow() {
	options := w.loader.options
	if w.table == nil && w.err == nil {
		var file vfs.File
		if file, w.err = vfs.Default.Create(w.loader.assignTablePath(), vfs.WriteCategoryUnspecified); w.err == nil {
			w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(bottomLevel, options.FormatMajorVersion.MaxTableFormat()))
		}
	}
	if w.err != nil {
		return
	}
	w.err = w.table.Set(w.key, w.value)
	if int64(w.table.Raw().EstimatedSize()) >= options.TargetFileSizes[bottomLevel] {
		w.closeTable()
	}
}

// AddEntry adds the row of a put whose Location is set.
func (w *RowWriter) AddEntry(e *log.Entry) {
	records := []revisioned.Record{e.Record}
	w.summary.accountRecords(e.Table, records, 1)
	if e.Table == log.RecordTable {
		w.summary.accounts.addKey(w.loader.measure, e.Key, records, 1)
	} else {
		w.summary.extentFileBytes += w.loader.describe(e.Key, records).FileBytes
	}
	appendValue := appendIndexValue
	if e.Table == log.RecordTable && w.loader.PacksRows {
		appendValue = appendPackedValue
	}
	w.key, w.value = appendIndexKey(w.key[:0], e.Table, e.Key), appendValue(w.value[:0], records)
	w.writeRow()
}

// AddDerivedRow adds the row at keyIndex of the DerivedKeys of an extent's entry, if it has that row.
func (w *RowWriter) AddDerivedRow(e *log.Entry, keyIndex int) {
	if key := w.loader.describe(e.Key, []revisioned.Record{e.Record}).DerivedKeys[keyIndex]; key != "" {
		w.key, w.value = appendIndexKey(w.key[:0], log.ParentTable, key), appendIndexValue(w.value[:0], []revisioned.Record{{}})
		w.writeRow()
	}
}

// CountArchivedChanges returns the number of archived changes that an aged index of recordCount records has.
func CountArchivedChanges(recordCount int) int { return recordCount / recordsPerArchivedChange }

// AddArchivedChange adds the row that the put of a record leaves when its segment is compacted.
func (w *RowWriter) AddArchivedChange(e *log.Entry) {
	change := newLoggedChange(e)
	w.summary.archivedChangeCount++
	w.key, w.value = encodeChangeKey(change.end), appendChange(w.value[:0], change)
	w.writeRow()
}

// Commit puts the written rows into the bottom level of the index, and its earlier rows above them.
func (l *BulkLoader) Commit() error {
	err := updateIndex(l.directory, l.options, func(db *pebble.DB, stored *summary) error {
		earlierRows, err := copyRows(db)
		if err != nil {
			return err
		}
		// A table that overlaps an existing one would enter a higher level, and then be compacted.
		if err := excisePrefixes(db, changePrefix, firstTablePrefix+byte(log.TableCount)); err != nil {
			return err
		}
		if err := db.Ingest(context.Background(), l.tablePaths); err != nil {
			return err
		}
		l.extendSummary(stored)
		return earlierRows.Commit(pebble.NoSync)
	})
	if err != nil {
		return err
	}
	path := filepath.Join(l.directory, volume.CatalogFile)
	body, err := volume.ReadMetafile(vfs.Default, path)
	if err != nil {
		return err
	}
	stored, err := decodeCatalog(body)
	if err != nil {
		return err
	}
	stored.spans = slices.Concat(l.spans, stored.spans)
	return volume.WriteMetafile(vfs.Default, path, stored.encode())
}

func (l *BulkLoader) extendSummary(stored *summary) {
	stored.usage = append(l.newSummary().usage, stored.usage...)
	stored.accounts = stored.accounts.clone()
	stored.changeFloor = 0 // The trimming of archived changes continues there.
	for _, added := range l.summaries {
		stored.recordCount += added.recordCount
		stored.archivedChangeCount += added.archivedChangeCount
		stored.extentFileBytes += added.extentFileBytes
		for segment, usage := range added.usage {
			for t, size := range usage.liveBytes {
				stored.usage[segment].liveBytes[t] += size
			}
		}
		for name, totals := range added.accounts.byName {
			sum := stored.accounts.byName[name]
			stored.accounts.byName[name] = Totals{KeyCount: sum.KeyCount + totals.KeyCount, Bytes: sum.Bytes + totals.Bytes}
		}
	}
}

// DropExtentRows removes all extents from the index, as in a replaced disk that has only received its records.
// Their log entries still count as live, so that compaction does not start. Its caller deletes the containers.
func DropExtentRows(directory string, options *pebble.Options) error {
	return updateIndex(directory, options, func(db *pebble.DB, stored *summary) error {
		stored.extentFileBytes = 0
		return excisePrefixes(db, firstTablePrefix+byte(log.ExtentTable), firstTablePrefix+byte(log.RecordTable))
	})
}

func excisePrefixes(db *pebble.DB, first, end byte) error {
	return db.Excise(context.Background(), pebble.KeyRange{Start: []byte{first}, End: []byte{end}})
}

// copyRows returns a batch that sets every row of db.
func copyRows(db *pebble.DB) (*pebble.Batch, error) {
	iterator, err := db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	batch := db.NewBatch()
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		err = batch.Set(iterator.Key(), iterator.Value(), nil)
	}
	return batch, errors.Join(err, iterator.Close())
}

// updateIndex opens the index of a closed disk, and stores the summary that update has changed.
func updateIndex(directory string, options *pebble.Options, update func(*pebble.DB, *summary) error) (err error) {
	path, err := FindIndexDirectory(directory)
	if err != nil {
		return err
	}
	db, err := pebble.Open(path, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close(), os.Remove(filepath.Join(path, "LOCK"))) }()
	value, err := index.GetValue(db, []byte{summaryPrefix})
	if err != nil {
		return err
	}
	stored, err := decodeSummary(value)
	if err != nil {
		return err
	}
	if err := update(db, &stored); err != nil {
		return err
	}
	return errors.Join(db.Set([]byte{summaryPrefix}, stored.encode(), pebble.NoSync), db.Flush())
}
