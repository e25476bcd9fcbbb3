package rebalance

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unique"
	"unsafe"

	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
)

// scanPageSize is the number of a move's keys in one reply of the source's disks.
const scanPageSize = 128

// exportedEntry is what a pass keeps of a key between its scan and its import.
type exportedEntry struct {
	name    string
	modTime int64 // in Unix nanoseconds
	// account and accountSize are the results of codec.MeasureRecord.
	account                 unique.Handle[string]
	accountSize, inlineSize int64
}

func newExportedEntry(name string, value record.Value, newest revisioned.Record) exportedEntry {
	account, accountSize := codec.MeasureRecord(name, newest)
	return exportedEntry{
		name: strings.Clone(name), modTime: max(1, value.ModTime.UnixNano()),
		account: unique.Make(account), accountSize: accountSize, inlineSize: int64(value.DataSize),
	}
}

// compareEntries orders entries by the time of their writes.
func compareEntries(first, second exportedEntry) int {
	return cmp.Or(cmp.Compare(first.modTime, second.modTime), cmp.Compare(first.name, second.name))
}

// window holds the keys of a move in one range of names.
//
// A scan returns keys in name order, in which each small object would cost a seek. Objects that were
// written together are neighbours in the log of every disk, also after compaction or a rebuild, so a window
// is imported in the order of their writes. The more keys it has, the shorter are the gaps between them.
type window struct {
	// endName is where the scan continues, or "" after the last key.
	startName, endName string
	// entries lacks those that are imported. It is in the order of compareEntries once isScanned is set.
	entries     []exportedEntry
	memoryBytes int
	isScanned   bool
}

// scanPage adds one page of keys to the window.
func (p *importPass) scanPage(ctx context.Context) error {
	w := p.window
	step := p.BeginStep(ctx)
	entries, nextName, err := p.Records.ScanMove(ctx, p.move, w.endName, scanPageSize)
	if err != nil {
		return err
	}
	p.progress.recordActivity()
	p.throttleWork(ctx, step, p.getDutyCycle)
	for _, scanned := range entries {
		entry := newExportedEntry(scanned.Key.Name, scanned.Value, scanned.Newest)
		w.entries = append(w.entries, entry)
		w.memoryBytes += len(entry.name) + int(unsafe.Sizeof(entry))
	}
	w.endName = nextName
	w.isScanned = nextName == "" || w.memoryBytes > p.selectLimits().windowBytes
	if w.isScanned {
		slices.SortFunc(w.entries, compareEntries)
	}
	return nil
}
