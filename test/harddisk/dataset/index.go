package dataset

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"skerry/internal/cli/bench/seeded"
	"skerry/internal/format"
	"skerry/internal/object/codec"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/tablestore"
)

// objectsPerTask is the number of objects whose rows of one kind share tables.
const objectsPerTask = 1_000_000

// The indexes of tablestore.DerivedKeys.
const (
	parentRow = iota
	orderRow
)

// rowKind is one contiguous range of the index.
type rowKind struct {
	// logIndexes has the objects with such rows, in the order of the rows.
	logIndexes []uint32
	addRows    func(w *tablestore.RowWriter, extents []entry, record *entry)
	taskSize   int
}

func selectObjects(logIndexes []uint32, set seeded.Set, classes ...seeded.Class) (selected []uint32) {
	for _, logIndex := range logIndexes {
		if slices.Contains(classes, seeded.GetClass(findObjectIndex(set, int(logIndex)))) {
			selected = append(selected, logIndex)
		}
	}
	return selected
}

func sortByDataID(logIndexes []uint32, set seeded.Set) []uint32 {
	type identified struct {
		dataID   uint64
		logIndex uint32
	}
	objects, sorted := make([]identified, len(logIndexes)), make([]uint32, len(logIndexes))
	for rank, logIndex := range logIndexes {
		dataID := computeDataID(set, findObjectIndex(set, int(logIndex)))
		objects[rank] = identified{binary.BigEndian.Uint64(dataID[:]), logIndex}
	}
	slices.SortFunc(objects, func(a, b identified) int { return cmp.Compare(a.dataID, b.dataID) })
	for rank := range objects {
		sorted[rank] = objects[rank].logIndex
	}
	return sorted
}

func (d *Disk) listRowKinds() []rowKind {
	inLogOrder, inKeyOrder := make([]uint32, d.Set.Count), make([]uint32, d.Set.Count)
	for logIndex := range d.Set.Count {
		inLogOrder[logIndex], inKeyOrder[findObjectIndex(d.Set, logIndex)] = uint32(logIndex), uint32(logIndex)
	}
	withExtents := selectObjects(inLogOrder, d.Set, seeded.Medium, seeded.Large)
	archived := inLogOrder[d.Set.Count-tablestore.CountArchivedChanges(d.Set.Count):]

	addExtents := func(w *tablestore.RowWriter, extents []entry, _ *entry) {
		slices.SortFunc(extents, func(a, b entry) int { return strings.Compare(a.Key, b.Key) })
		for index := range extents {
			w.AddEntry(&extents[index].Entry)
		}
	}
	addDerivedRows := func(keyIndex int, isSelected func(e *entry) bool) func(*tablestore.RowWriter, []entry, *entry) {
		return func(w *tablestore.RowWriter, extents []entry, _ *entry) {
			for index := range extents {
				if isSelected(&extents[index]) {
					w.AddDerivedRow(&extents[index].Entry, keyIndex)
				}
			}
		}
	}
	addParentRows := addDerivedRows(parentRow, func(*entry) bool { return true })
	return []rowKind{
		{selectObjects(inKeyOrder, d.Set, seeded.Large), addParentRows, objectsPerTask / seeded.PartCount},
		{sortByDataID(withExtents, d.Set), addExtents, objectsPerTask / 4},
		{withExtents, addDerivedRows(orderRow, func(e *entry) bool { return e.containerRange.Size > 0 }), objectsPerTask / 2},
		{withExtents, addDerivedRows(orderRow, func(e *entry) bool { return e.containerRange.Size == 0 }), objectsPerTask / 2},
		{selectObjects(inKeyOrder, d.Set, seeded.Medium), addParentRows, objectsPerTask},
		{inKeyOrder, func(w *tablestore.RowWriter, _ []entry, record *entry) { w.AddEntry(&record.Entry) }, objectsPerTask},
		{archived, func(w *tablestore.RowWriter, _ []entry, record *entry) { w.AddArchivedChange(&record.Entry) }, objectsPerTask},
	}
}

// NewIndexOptions returns the options of an index on a hard disk, or else on flash.
func NewIndexOptions(isRotating bool) *pebble.Options {
	options := index.NewTableOptions(func() bool { return isRotating })
	options.EnsureDefaults()
	return options
}

// WriteIndex adds the rows and the segments of d to the closed disk in directory, whose log begins at ComputeLogEnd.
func (d *Disk) WriteIndex(directory string, version format.Version, options *pebble.Options) error {
	var spans []log.Span
	for segment, end := range d.Ends {
		start := computeSegmentStart(segment)
		spans = append(spans, log.Span{Start: start, End: start + uint64(end.Log)})
	}
	loader, err := tablestore.NewBulkLoader(directory, options, spans, codec.MeasureRecord, shardstore.DescribeExtent)
	if err != nil {
		return err
	}
	loader.PacksRows = version >= format.Version5
	var tasks []func(*tablestore.RowWriter)
	for _, kind := range d.listRowKinds() {
		for logIndexes := range slices.Chunk(kind.logIndexes, kind.taskSize) {
			tasks = append(tasks, func(w *tablestore.RowWriter) {
				for _, logIndex := range logIndexes {
					entries := d.getEntries(newObject(d.Set, int(logIndex)))
					kind.addRows(w, entries[:len(entries)-1], &entries[len(entries)-1])
				}
			})
		}
	}
	if err := runConcurrently(len(tasks), func(number int) error { return loader.WriteRows(tasks[number]) }); err != nil {
		return err
	}
	return loader.Commit()
}
