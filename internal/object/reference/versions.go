package reference

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/storage/disk"
)

// listVersionsOfData iterates over the versions of key, with their Data, that may reference extents of dataIDs.
// It finds each one that did when head was read, unless that has changed since. An error is the last element.
func (w *Writer) listVersionsOfData(ctx context.Context, key record.Key, head *record.Value, dataIDs []extent.DataID) iter.Seq2[record.Value, error] {
	return func(yield func(record.Value, error) bool) {
		isVisited := map[record.VersionID]bool{{}: true}
		visit := func(id record.VersionID) (continues bool) {
			if isVisited[id] {
				return true
			}
			isVisited[id] = true
			value, err := w.records.GetVersion(ctx, key, id, false)
			if err == nil && codec.NeedsData(value) {
				value, err = w.records.GetVersion(ctx, key, id, true)
			}
			return errors.Is(err, record.ErrNotFound) || yield(value, err) && err == nil
		}
		for _, dataID := range dataIDs {
			for _, value := range head.ListVersions() {
				if record.ContainsDataID(value.Version.DataIDs, string(dataID[:])) && !visit(value.Version.ID) {
					return
				}
			}
			prefix := recordname.FormatRowPrefix(recordname.KindDataReference, key.Name) + string(dataID[:])
			for entry, err := range recordio.Scan(ctx, w.records, record.ScanRequest{IsSingleSlot: true, Prefix: prefix, Limit: codec.MaxPageEntries}) {
				if err != nil {
					yield(record.Value{}, err)
					return
				}
				if name, _ := recordname.Parse(entry.Key.Name); !visit(name.VersionID) {
					return
				}
			}
		}
		visit(head.Head.NullID) // It has no data references.
	}
}

// readVersionExtents returns extents of the versions of head, among them each of shards that one references.
func (t *Tracker) readVersionExtents(ctx context.Context, key record.Key, head *record.Value, shards []disk.ExtentInfo) (extents []extent.Extent, err error) {
	var dataIDs []extent.DataID
	unreferenced := map[disk.ExtentID]bool{}
	for _, shard := range shards {
		unreferenced[shard.ID] = true
		if dataID := extent.GetDataID(shard.ID); !slices.Contains(dataIDs, dataID) {
			dataIDs = append(dataIDs, dataID)
		}
	}
	for value, err := range t.writer.listVersionsOfData(ctx, key, head, dataIDs) {
		var own []extent.Extent
		if err == nil {
			own, err = codec.ListExtents(key.Name, value)
		}
		if err != nil {
			return nil, err
		}
		for _, e := range own {
			delete(unreferenced, e.ID)
		}
		if extents = append(extents, own...); len(unreferenced) == 0 {
			break
		}
	}
	return extents, nil
}

// FindCompletedUpload fences every earlier write of key that has not been applied, and returns the version that the upload with dataID has created.
func (w *Writer) FindCompletedUpload(ctx context.Context, key record.Key, dataID extent.DataID) (info codec.Info, isFound bool, err error) {
	head, err := w.rewriteRecord(ctx, key, record.KnownData{})
	versions := func(yield func(record.Value, error) bool) { _ = errors.Is(err, record.ErrNotFound) || yield(head, err) }
	if head.Head != nil {
		versions = w.listVersionsOfData(ctx, key, &head, []extent.DataID{dataID})
	}
	var oldest codec.ObjectRecord
	for value, err := range versions {
		var stored codec.ObjectRecord
		if err == nil {
			stored, err = codec.DecodeObject(value)
		}
		if err != nil {
			return info, false, err
		}
		// A later one is a copy.
		if stored.PartCount > 0 && stored.UploadDataID == dataID && (!isFound || stored.Version.ID.Compare(oldest.Version.ID) < 0) {
			oldest, isFound = stored, true
		}
	}
	return oldest.Info, isFound, nil
}

// visitVersionsUntilUnchanged calls visit with the ID of each version of key that has extents, or with zero for an unversioned record.
// It starts again if visit has changed any, because a copy may have inherited its extents meanwhile, or the key may have become versioned.
func (t *Tracker) visitVersionsUntilUnchanged(ctx context.Context, key record.Key, visit func(record.VersionID) (hasChanged bool, err error)) error {
	for wasUnversioned := false; ; {
		head, err := t.records.GetHead(ctx, key)
		if _, _, err := decodeExtents(record.Value{}, err); err != nil || head.Head == nil && wasUnversioned {
			return err
		}
		if wasUnversioned = head.Head == nil; wasUnversioned {
			if _, err := visit(record.VersionID{}); err != nil || recordname.GetKind(key.Name) != recordname.KindObject {
				return err
			}
			continue
		}
		if hasChanged, err := t.visitVersions(ctx, key, &head, visit); err != nil || !hasChanged {
			return err
		}
	}
}

// visitVersions continues after an error of visit, so that one unreadable version does not keep the others from moving.
func (t *Tracker) visitVersions(ctx context.Context, key record.Key, head *record.Value, visit func(record.VersionID) (bool, error)) (hasChanged bool, visitErr error) {
	visitValue := func(value *record.Value) {
		if value.HasExtents && ctx.Err() == nil {
			isChanged, err := visit(value.Version.ID)
			hasChanged, visitErr = hasChanged || isChanged, cmp.Or(visitErr, err)
		}
	}
	for _, value := range head.ListVersions() {
		visitValue(&value)
	}
	request := record.ScanRequest{IsSingleSlot: true, Prefix: recordname.FormatRowPrefix(recordname.KindVersion, key.Name), Limit: codec.MaxPageEntries}
	for entry, err := range recordio.Scan(ctx, t.records, request) {
		if err != nil {
			return hasChanged, err
		}
		visitValue(&entry.Value)
	}
	return hasChanged, cmp.Or(visitErr, ctx.Err())
}

// importRow is ImportRecord for a row.
func (t *Tracker) importRow(ctx context.Context, name string, known record.KnownData) error {
	err := t.records.ImportRow(ctx, name, known)
	if errors.Is(err, record.ErrUnavailable) && t.repairRow(ctx, name) == nil {
		return t.records.ImportRow(ctx, name, known)
	}
	return err
}

// repairRow is kv.Store.RepairRow, and opens the scope of the row's object if that is necessary.
func (t *Tracker) repairRow(ctx context.Context, name string) error {
	parsed, _ := recordname.Parse(name)
	return t.writer.buckets.RunInScope(ctx, parsed.Bucket, parsed.Key, func() error { return t.records.RepairRow(ctx, name) })
}
