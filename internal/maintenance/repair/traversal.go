package repair

import (
	"context"
	"errors"
	"strings"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

const (
	// traversalPageSize is the number of changes or index keys in one page.
	traversalPageSize = 2048
	// The cost of a traversal is in bytes of the log: about these for a key of the index and for a change.
	scannedKeyCost = 1 << 10
	changeCost     = 2 << 10
)

// traversal is a position in the sequence of a disk's records that have extents:
// an optional scan of the whole index, followed by the change log from the
// position at which that scan began. The zero value starts a scan.
type traversal struct {
	cursor     disk.Cursor
	isScanning bool
	nextName   string
}

func (t traversal) encode() []byte {
	b := wire.AppendUvarint(wire.AppendUint64(nil, t.cursor.Run), t.cursor.Position)
	return wire.AppendString(wire.AppendBool(b, t.isScanning), t.nextName)
}

func decodeTraversal(d *wire.Decoder) traversal {
	return traversal{cursor: disk.Cursor{Run: d.Uint64(), Position: d.Uvarint()}, isScanning: d.Bool(), nextName: d.Text()}
}

func (t traversal) computeLogCost(end disk.Cursor) int64 {
	return max(0, int64(end.Position)-int64(t.cursor.Position))
}

// hasReached reports whether t has passed every record that precedes end, a cursor of the current run.
func (t traversal) hasReached(end disk.Cursor) bool {
	return !t.isScanning && t.cursor.Run == end.Run && t.cursor.Position >= end.Position
}

func computeScanCost(store *disk.Store) int64 {
	return scannedKeyCost * int64(store.Stats().RecordCount)
}

// shorten returns a new scan if the index is much smaller than the log up to end, which also holds the inline shards.
func (t traversal) shorten(store *disk.Store, end disk.Cursor) traversal {
	const minScanSaving = 16 << 20
	if !t.isScanning && t.computeLogCost(end) > minScanSaving+computeScanCost(store) {
		return traversal{}
	}
	return t
}

// traversalPage is the result of one step of a traversal.
type traversalPage struct {
	names   []string            // of records with extents
	changes []revisioned.Change // of all records; empty during a scan
	next    traversal
	isLast  bool
	cost    int64
}

func (t traversal) readPage(ctx context.Context, store *disk.Store) (traversalPage, error) {
	if t.isScanning {
		return t.scanIndex(store)
	}
	head := store.Head()
	restart := traversalPage{next: traversal{cursor: head, isScanning: true}}
	position, isResolved := store.Resolve(t.cursor)
	if !isResolved {
		return restart, nil
	}
	changes, position, err := store.ReadChanges(ctx, position, traversalPageSize)
	if errors.Is(err, disk.ErrTrimmed) {
		return restart, nil
	}
	page := traversalPage{
		changes: changes,
		next:    traversal{cursor: disk.Cursor{Run: head.Run, Position: position}},
		isLast:  position >= head.Position,
		cost:    int64(len(changes)) * changeCost,
	}
	for _, change := range changes {
		if change.Flags&revisioned.HasExtents != 0 {
			page.names = append(page.names, change.Key)
		}
	}
	page.names = local.RemoveDuplicates(page.names)
	return page, err
}

func (t traversal) scanIndex(store *disk.Store) (traversalPage, error) {
	var names []string
	nextName, err := store.ScanPage(t.nextName, traversalPageSize, func(name string, revisions []revisioned.Record) bool {
		if local.HasExtents(revisions) {
			names = append(names, strings.Clone(name))
		}
		return true
	})
	page := traversalPage{names: names, next: traversal{cursor: t.cursor, isScanning: nextName != "", nextName: nextName}}
	if page.next.isScanning {
		page.cost = traversalPageSize * scannedKeyCost
	}
	return page, err
}
