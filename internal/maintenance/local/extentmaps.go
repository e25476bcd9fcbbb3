package local

import (
	"context"
	"errors"
	"slices"

	"skerry/internal/base/worker"
	"skerry/internal/extent"
	"skerry/internal/format/versioned"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

// ExtentMapBatchSize is a number of records for ReadExtentMaps whose extent maps fit in memory at once.
const ExtentMapBatchSize = 128

// extentMapConcurrency overlaps index lookups, and the reads that a batch has left over.
const extentMapConcurrency = 8

// ExtentMap lists the extents in the disk's set that any local version of a record references.
type ExtentMap struct {
	Extents []extent.Extent
	// Err means that Extents lacks those of unreadable versions.
	Err error
	// SizeErr is codec.ErrSizeMismatch for a version whose extents are all listed, but lack bytes of the object.
	SizeErr error
}

// extentMapVersion is a version that references extents.
type extentMapVersion struct {
	disk.ShardRef
	value record.Value
}

// ReadExtentMaps returns the ExtentMap of each record. That of a multipart object is stored like
// an inline object, and would cost a seek on several disks if it were read by itself.
func (d *Disk) ReadExtentMaps(ctx context.Context, names []string) []ExtentMap {
	extentMaps := make([]ExtentMap, len(names))
	versions := make([][]*extentMapVersion, len(names))
	worker.RunConcurrently(names, extentMapConcurrency, func(index int, name string) {
		versions[index], extentMaps[index].Err = d.listExtentMapVersions(name)
	})
	d.prefetchData(ctx, versions)
	worker.RunConcurrently(versions, extentMapConcurrency, func(index int, recordVersions []*extentMapVersion) {
		extentMap := &extentMaps[index]
		for _, version := range recordVersions {
			extents, err := d.listExtents(ctx, version)
			extentMap.Extents = append(extentMap.Extents, extents...)
			extentMap.Err = errors.Join(extentMap.Err, err)
			if err == nil && extentMap.SizeErr == nil {
				extentMap.SizeErr = d.checkExtentSizes(version.value)
			}
		}
		if len(recordVersions) > 1 {
			extentMap.Extents = RemoveDuplicates(extentMap.Extents)
		}
	})
	return extentMaps
}

// checkExtentSizes runs only on the first disk of a set. All disks have the same record, and status would
// count the object once for each, and each disk as damaged.
func (d *Disk) checkExtentSizes(value record.Value) error {
	if d.Set.Position != 0 {
		return nil
	}
	return codec.CheckExtentSizes(value)
}

func (d *Disk) listExtentMapVersions(name string) (versions []*extentMapVersion, err error) {
	if d.IsForeign(name) {
		return nil, nil // The record awaits its drop, and its extents may already be collected.
	}
	records, err := d.Store.Get(name)
	for _, stored := range records {
		if stored.Flags&versioned.HasExtents == 0 {
			continue
		}
		value, parseErr := record.ParseValue(stored)
		if parseErr == nil {
			versions = append(versions, &extentMapVersion{ShardRef: disk.ShardRef{Key: name, Record: stored}, value: value})
		}
		err = errors.Join(err, parseErr)
	}
	return versions, err
}

func (d *Disk) prefetchData(ctx context.Context, versions [][]*extentMapVersion) {
	var refs []disk.ShardRef
	var values []*record.Value
	for _, recordVersions := range versions {
		for _, version := range recordVersions {
			if codec.NeedsData(version.value) {
				refs = append(refs, version.ShardRef)
				values = append(values, &version.value)
			}
		}
	}
	for index, body := range d.Replicas.FetchBodies(ctx, d.Set.Index, refs) {
		if value := values[index]; len(body) >= value.DataSize {
			value.Data = body[:value.DataSize]
		}
	}
}

// listExtents also adds its Data to version.
func (d *Disk) listExtents(ctx context.Context, version *extentMapVersion) (extents []extent.Extent, err error) {
	value := version.value
	if codec.NeedsData(value) && value.Data == nil {
		// This read also uses the local shard, and reports why it fails.
		value, err = d.Records.ReadVersion(ctx, d.MakeKey(version.Key), version.Record)
	}
	if err != nil {
		return nil, err
	}
	version.value = value
	extents, err = codec.ListExtents(version.Key, value)
	// During a move, the former parent's records keep the extents that are still there healed.
	initialSet := d.References.LocateInitialSet(version.Key)
	return slices.DeleteFunc(extents, func(e extent.Extent) bool { return e.ResolveSet(initialSet) != d.Set.Index }), err
}
