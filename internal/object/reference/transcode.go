package reference

import (
	"context"
	"slices"

	"skerry/internal/extent"
	"skerry/internal/object/internal/recordio"
)

// TranscodeObject replaces each extent of an object that extentclient.CanShrink by a copy in the same
// set. Clients see no change. It calls admitCopy before each piece of a copy.
//
// Each batch is one conditional write of the record, so after a crash the record lists either the
// originals or the copies, and garbage collection removes the others.
func (t *Tracker) TranscodeObject(ctx context.Context, recordName string, admitCopy AdmitCopy) error {
	r := t.writer.beginRelocation(t.describeRecord(recordName), admitCopy)
	defer r.end()
	var dataID extent.DataID
	return recordio.RetryOnConflict(ctx, func() error {
		for {
			stored, extents, err := decodeExtents(t.records.Get(ctx, r.target.Key, true))
			if err != nil || len(extents) == 0 {
				return err
			}
			if r.transcodedSize == 0 {
				r.transcodedSize = stored.Size
				dataID = extent.GetDataID(extents[0].ID)
			}
			wasOverwritten := extent.GetDataID(extents[0].ID) != dataID
			if wasOverwritten || !slices.ContainsFunc(extents, r.isObsolete) {
				return nil
			}
			if err := r.swapBatch(ctx, stored, extents); err != nil {
				return recordio.ConvertToConflict(err)
			}
		}
	})
}
