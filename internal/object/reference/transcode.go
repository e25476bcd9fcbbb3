package reference

import (
	"context"
	"slices"

	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/storage/disk"
)

// transcoding describes the copies of one call of TranscodeObject.
type transcoding struct {
	originals map[disk.ExtentID]bool
	newDataID extent.DataID
}

// planTranscoding selects the extents that extentclient.CanShrink. The copies get a new DataID, and it adds the extents
// that share the DataID of one, so that later downloads do not pin the originals.
func (w *Writer) planTranscoding(extents []extent.Extent) *transcoding {
	plan := &transcoding{originals: map[disk.ExtentID]bool{}, newDataID: extent.NewDataID()}
	geometry, objectSize := w.layout.Current().Geometry, extent.SumSizes(extents)
	replacedDataIDs := map[extent.DataID]bool{}
	for _, e := range extents {
		if extentclient.CanShrink(geometry, e, objectSize) {
			replacedDataIDs[extent.GetDataID(e.ID)] = true
		}
	}
	for _, e := range extents {
		plan.originals[e.ID] = replacedDataIDs[extent.GetDataID(e.ID)]
	}
	return plan
}

// TranscodeObject replaces the extents of an object that can shrink by copies in the same
// set. Clients see no change. It calls admitCopy before each piece of a copy.
//
// Each batch is one conditional write of the record, so after a crash the record lists either the
// originals or the copies, and garbage collection removes the others.
func (t *Tracker) TranscodeObject(ctx context.Context, recordName string, admitCopy AdmitCopy) error {
	r := t.writer.beginRelocation(t.describeRecord(recordName), admitCopy)
	defer r.end()
	return recordio.RetryOnConflict(ctx, func() error {
		for {
			stored, extents, err := decodeExtents(t.records.Get(ctx, r.target.Key, true))
			if err != nil || len(extents) == 0 {
				return err
			}
			if r.transcoding == nil {
				r.transcoding = t.writer.planTranscoding(extents)
			}
			// After an overwrite, no extent is among the originals.
			if !slices.ContainsFunc(extents, r.isObsolete) {
				return nil
			}
			if err := r.swapBatch(ctx, stored, extents); err != nil {
				return recordio.ConvertToConflict(err)
			}
		}
	})
}
