package local

import (
	"context"
	"errors"
	"slices"

	"skerry/internal/base/worker"
	"skerry/internal/extent"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

// ExtentMapBatchSize is a number of records for ReadExtentMaps whose extent maps fit in memory at once.
const ExtentMapBatchSize = 128

// extentMapConcurrency overlaps index lookups, and the reads that a batch has left over.
const extentMapConcurrency = 8

// ExtentMap lists the extents in the disk's set that any local revision of a record references.
type ExtentMap struct {
	Extents []extent.Extent
	// PackNames has the records that own the extents of the packed revisions.
	PackNames []string
	// Err means that Extents lacks those of unreadable revisions.
	Err error
	// SizeErr is codec.ErrSizeMismatch for a revision whose extents are all listed, but lack bytes of the object.
	SizeErr error
}

// extentMapRevision is a revision that references extents.
type extentMapRevision struct {
	disk.ShardRef
	value record.Value
}

// ReadExtentMaps returns the ExtentMap of each record. That of a multipart object is stored like
// an inline object, and would cost a seek on several disks if it were read by itself.
func (d *Disk) ReadExtentMaps(ctx context.Context, names []string) []ExtentMap {
	extentMaps := make([]ExtentMap, len(names))
	revisions := make([][]*extentMapRevision, len(names))
	worker.RunConcurrently(names, extentMapConcurrency, func(index int, name string) {
		revisions[index], extentMaps[index].Err = d.listExtentMapRevisions(name)
	})
	d.prefetchData(ctx, revisions)
	worker.RunConcurrently(revisions, extentMapConcurrency, func(index int, recordRevisions []*extentMapRevision) {
		extentMap := &extentMaps[index]
		for _, revision := range recordRevisions {
			extents, err := d.listExtents(ctx, revision)
			extentMap.Extents = append(extentMap.Extents, extents...)
			extentMap.PackNames = append(extentMap.PackNames, d.listPackNames(&revision.value)...)
			extentMap.Err = errors.Join(extentMap.Err, err)
			if err == nil && extentMap.SizeErr == nil {
				extentMap.SizeErr = d.checkExtentSizes(revision.value)
			}
		}
		if len(recordRevisions) > 1 {
			extentMap.Extents = RemoveDuplicates(extentMap.Extents)
		}
	})
	return extentMaps
}

func (d *Disk) listPackNames(value *record.Value) (names []string) {
	for _, version := range value.ListVersions() {
		stored, _ := codec.DecodeObject(version) // listExtents reports the error.
		if packed := stored.FindPackRange(); packed != nil && packed.Pack.Set == d.Set.Index {
			names = append(names, packed.GetRef().FormatName())
		}
	}
	return names
}

// checkExtentSizes runs only on the first disk of a set. All disks have the same record, and status would
// count the object once for each, and each disk as damaged.
func (d *Disk) checkExtentSizes(value record.Value) error {
	if d.Set.Position != 0 {
		return nil
	}
	return codec.CheckExtentSizes(value)
}

func (d *Disk) listExtentMapRevisions(name string) (revisions []*extentMapRevision, err error) {
	if d.IsForeign(name) {
		return nil, nil // The record awaits its drop, and its extents may already be collected.
	}
	records, err := d.Store.Get(name)
	for _, stored := range records {
		if stored.Flags&revisioned.HasExtents == 0 {
			continue
		}
		value, parseErr := record.ParseValue(stored)
		if parseErr == nil {
			revisions = append(revisions, &extentMapRevision{ShardRef: disk.ShardRef{Key: name, Record: stored}, value: value})
		}
		err = errors.Join(err, parseErr)
	}
	return revisions, err
}

func (d *Disk) prefetchData(ctx context.Context, revisions [][]*extentMapRevision) {
	var refs []disk.ShardRef
	var values []*record.Value
	for _, recordRevisions := range revisions {
		for _, revision := range recordRevisions {
			if needsData(&revision.value) {
				refs = append(refs, revision.ShardRef)
				values = append(values, &revision.value)
			}
		}
	}
	for index, body := range d.Replicas.FetchBodies(ctx, d.Set.Index, refs) {
		if value := values[index]; len(body) >= value.GetStoredSize() {
			value.SetStoredData(body)
		}
	}
}

// needsData reports whether an extent map of value or of one of its entries is in the stored data.
func needsData(value *record.Value) bool {
	return slices.ContainsFunc(value.ListVersions(), codec.NeedsData)
}

// listExtents also adds its Data to revision.
func (d *Disk) listExtents(ctx context.Context, revision *extentMapRevision) (extents []extent.Extent, err error) {
	value := revision.value
	if needsData(&value) && !value.HasData() {
		// This read also uses the local shard, and reports why it fails.
		value, err = d.Records.ReadRevision(ctx, d.MakeKey(revision.Key), revision.Record)
	}
	if err != nil {
		return nil, err
	}
	revision.value = value
	for _, version := range value.ListVersions() {
		own, ownErr := codec.ListExtents(revision.Key, version)
		extents, err = append(extents, own...), errors.Join(err, ownErr)
	}
	// During a move, the former parent's records keep the extents that are still there healed.
	initialSet := d.References.LocateInitialSet(revision.Key)
	return slices.DeleteFunc(extents, func(e extent.Extent) bool { return e.ResolveSet(initialSet) != d.Set.Index }), err
}
