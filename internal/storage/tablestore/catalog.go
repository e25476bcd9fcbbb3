package tablestore

import (
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/wire"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
)

func appendSpan(b []byte, s log.Span) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, s.Start), s.End-s.Start)
}

func decodeSpan(decoder *wire.Decoder) log.Span {
	start := decoder.Uvarint()
	return log.Span{Start: start, End: start + decoder.Uvarint()}
}

func appendSpans(b []byte, spans []log.Span) []byte {
	b = wire.AppendInt(b, len(spans))
	for _, s := range spans {
		b = appendSpan(b, s)
	}
	return b
}

func decodeSpans(decoder *wire.Decoder) (spans []log.Span) {
	for range decoder.Count() {
		spans = append(spans, decodeSpan(decoder))
	}
	return spans
}

// run is one Open of the Store. It ends where the next run starts.
type run struct{ id, start uint64 }

// history is the metadata that neither the log nor the index can reconstruct.
type history struct {
	runs []run
	// recordFloor and stateFloor invalidate the records and state values written below them.
	recordFloor, stateFloor uint64
	// retainedStateFloor replaces stateFloor for the values of SetRetainedState.
	retainedStateFloor uint64
	// changeFloor is the lowest position that ReadChanges accepts.
	changeFloor uint64
	// logIncomplete is set when replaying the whole log might not reproduce the index.
	logIncomplete bool
	// skippedEntries are the entries of interrupted groups that a replay has left out of the index, in log
	// order. A rebuild of the index omits them too, and loses nothing by that.
	skippedEntries []log.Span
}

// catalog states what the disk held at the last checkpoint. Open detects missing segments and a
// rolled-back index by comparing them with it.
type catalog struct {
	history
	// spans lists the segments. It is never empty, and the last one ends at the checkpoint.
	spans []log.Span
	// lossDetected and rebuildingIndex carry decisions across a crash during Open.
	lossDetected, rebuildingIndex bool
	// intactLogEnd, if not 0, limits lossDetected: the log reproduces the index up to this position.
	intactLogEnd uint64
	// damagedSegmentNames are the file names of the segments that compaction must replace.
	damagedSegmentNames []string
}

func (c *catalog) getEnd() uint64 { return c.spans[len(c.spans)-1].End }

func (c *catalog) encode() []byte {
	b := wire.AppendInt(nil, len(c.runs))
	for _, r := range c.runs {
		b = wire.AppendUvarint(wire.AppendUint64(b, r.id), r.start)
	}
	for _, floor := range []uint64{c.recordFloor, c.stateFloor, c.changeFloor} {
		b = wire.AppendUvarint(b, floor)
	}
	for _, flag := range []bool{c.logIncomplete, c.lossDetected, c.rebuildingIndex} {
		b = wire.AppendBool(b, flag)
	}
	b = appendSpans(b, c.spans)
	// The field is optional: a release that drops it only deletes more values.
	b = wire.AppendUvarint(b, c.retainedStateFloor)
	if len(c.skippedEntries) == 0 && len(c.damagedSegmentNames) == 0 && c.intactLogEnd == 0 {
		return b
	}
	b = appendSpans(b, c.skippedEntries)
	b = wire.AppendInt(b, len(c.damagedSegmentNames))
	for _, name := range c.damagedSegmentNames {
		b = wire.AppendString(b, name)
	}
	return wire.AppendUvarint(b, c.intactLogEnd)
}

func decodeCatalog(body []byte) (catalog, error) {
	var c catalog
	decoder := wire.NewDecoder(body)
	for range decoder.Count() {
		c.runs = append(c.runs, run{id: decoder.Uint64(), start: decoder.Uvarint()})
	}
	c.recordFloor, c.stateFloor, c.changeFloor = decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint()
	c.logIncomplete, c.lossDetected, c.rebuildingIndex = decoder.Bool(), decoder.Bool(), decoder.Bool()
	c.spans = decodeSpans(decoder)
	c.retainedStateFloor = c.stateFloor
	if decoder.Len() > 0 {
		c.retainedStateFloor = decoder.Uvarint()
	}
	if decoder.Len() > 0 {
		c.skippedEntries = decodeSpans(decoder)
	}
	if decoder.Len() > 0 {
		for range decoder.Count() {
			c.damagedSegmentNames = append(c.damagedSegmentNames, decoder.Text())
		}
	}
	if decoder.Len() > 0 {
		c.intactLogEnd = decoder.Uvarint()
	}
	if decoder.Err() != nil || len(c.spans) == 0 {
		return catalog{}, fmt.Errorf("decode catalog: %w", device.ErrDamaged)
	}
	return c, nil
}

// CreateCatalog writes the catalog of an empty disk in directory.
func CreateCatalog(fs vfs.FS, directory string) error {
	empty := catalog{spans: []log.Span{{}}}
	return volume.WriteMetafile(fs, fs.PathJoin(directory, volume.CatalogFile), empty.encode())
}

func (s *Store) writeCatalog(c *catalog) error {
	return s.device.RunCritical("write catalog", func() error {
		if err := volume.WriteMetafile(s.device.MaintenanceFS, s.volume.ResolvePath(volume.CatalogFile), c.encode()); err != nil {
			return err
		}
		return s.volume.RecordCatalogEnd(c.getEnd())
	})
}

// findSkippedEntry returns the index of the first skipped entry that ends after position.
func (h *history) findSkippedEntry(position uint64) int {
	return sort.Search(len(h.skippedEntries), func(index int) bool { return h.skippedEntries[index].End > position })
}

func (h *history) addSkippedEntry(e *log.Entry) {
	skipped := log.Span{Start: e.Location.Position, End: e.Location.GetEnd()}
	h.skippedEntries = slices.Insert(h.skippedEntries, h.findSkippedEntry(skipped.End), skipped)
}

// isSkipped reports whether e lies within one of skippedEntries.
func (h *history) isSkipped(e *log.Entry) bool {
	index := h.findSkippedEntry(e.Location.GetEnd() - 1)
	return index < len(h.skippedEntries) && h.skippedEntries[index].Start <= e.Location.Position
}

// isDiscarded reports whether DiscardRecords has invalidated e.
func (h *history) isDiscarded(e *log.Entry) bool {
	return e.Table == log.RecordTable && e.Location.Position < h.recordFloor
}
