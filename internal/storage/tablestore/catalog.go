package tablestore

import (
	"fmt"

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
}

// catalog states what the disk held at the last checkpoint. Open detects missing segments and a
// rolled-back index by comparing them with it.
type catalog struct {
	history
	// spans lists the segments. It is never empty, and the last one ends at the checkpoint.
	spans []log.Span
	// lossDetected and rebuildingIndex carry decisions across a crash during Open.
	lossDetected, rebuildingIndex bool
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
	b = wire.AppendInt(b, len(c.spans))
	for _, s := range c.spans {
		b = appendSpan(b, s)
	}
	// The field is optional: a release that drops it only deletes more values.
	return wire.AppendUvarint(b, c.retainedStateFloor)
}

func decodeCatalog(body []byte) (catalog, error) {
	var c catalog
	decoder := wire.NewDecoder(body)
	for range decoder.Count() {
		c.runs = append(c.runs, run{id: decoder.Uint64(), start: decoder.Uvarint()})
	}
	c.recordFloor, c.stateFloor, c.changeFloor = decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint()
	c.logIncomplete, c.lossDetected, c.rebuildingIndex = decoder.Bool(), decoder.Bool(), decoder.Bool()
	for range decoder.Count() {
		c.spans = append(c.spans, decodeSpan(decoder))
	}
	c.retainedStateFloor = c.stateFloor
	if decoder.Len() > 0 {
		c.retainedStateFloor = decoder.Uvarint()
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

// isDiscarded reports whether DiscardRecords has invalidated e.
func (h *history) isDiscarded(e *log.Entry) bool {
	return e.Table == log.RecordTable && e.Location.Position < h.recordFloor
}
