package reference

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

// partCheckConcurrency lets the rewrites of many parts share a commit, which costs a seek on every disk.
const partCheckConcurrency = 256

// Tracker checks, recovers and relocates the references of existing records, without changing what
// clients read. It has no state and no background goroutines.
type Tracker struct {
	layout  *topology.Tracker
	records *kv.Store
	writer  *Writer
	// recoverCompletion decides the outcome of a stalled completion.
	recoverCompletion func(context.Context, *codec.UploadRecord) error
}

// NewTracker returns a Tracker that commits through writer and is safe for concurrent use.
func NewTracker(writer *Writer, recoverCompletion func(context.Context, *codec.UploadRecord) error) *Tracker {
	return &Tracker{layout: writer.layout, records: writer.records, writer: writer, recoverCompletion: recoverCompletion}
}

// LocateObject returns the key of an object's record in the current layout.
func (t *Tracker) LocateObject(bucket, key string) record.Key {
	return codec.LocateObject(t.layout.Current(), bucket, key)
}

// LocateInitialSet returns the argument of extent.Extent.ResolveSet for the extents of a record.
func (t *Tracker) LocateInitialSet(recordName string) int {
	name, _ := recordname.Parse(recordName)
	return t.layout.Current().LocateInitialSet(name.Bucket, name.Key)
}

// CheckReferences reports whether a record references each of shards, whose
// parents must be one object or its parts, or one pack. Without rewrite, false is only a hint.
// With rewrite, false is final for a shard that was quarantined before the call. The records are those
// of the set that owns the key now, wherever the shards are.
func (t *Tracker) CheckReferences(ctx context.Context, shards []disk.ExtentInfo, rewrite bool) ([]bool, error) {
	if len(shards) == 0 {
		return nil, nil
	}
	parent, _ := recordname.Parse(string(shards[0].Parent))
	objectKey := t.LocateObject(parent.Bucket, parent.Key)
	if parent.Kind == recordname.KindPack {
		objectKey = codec.LocatePack(parent.Pack)
	}
	var partNames []string
	for _, shard := range shards {
		name, isValid := recordname.Parse(string(shard.Parent))
		if !isValid || !name.Kind.GetProperties().HoldsData || name.Bucket != parent.Bucket || name.Key != parent.Key || name.Pack != parent.Pack {
			return nil, fmt.Errorf("parent %q is not record %q or one of its parts: %w", shard.Parent, objectKey.Name, wire.ErrMalformed)
		}
		if name.Kind == recordname.KindPart {
			partNames = append(partNames, string(shard.Parent))
		}
	}
	slices.Sort(partNames)
	partNames = slices.Compact(partNames)

	var mutex sync.Mutex
	referencedIDs := map[disk.ExtentID]bool{}
	addReferences := func(recordName string) error {
		extents, err := t.readExtents(ctx, record.Key{Set: objectKey.Set, Name: recordName}, shards, rewrite)
		if err != nil {
			return fmt.Errorf("read the references of record %q: %w", recordName, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, e := range extents {
			referencedIDs[e.ID] = true
		}
		return nil
	}
	// A completion writes the object before it deletes the parts. Reading the parts
	// first therefore finds the reference in at least one of them.
	partErrors := make([]error, len(partNames))
	worker.RunConcurrently(partNames, partCheckConcurrency, func(index int, name string) { partErrors[index] = addReferences(name) })
	if err := cmp.Or(partErrors...); err != nil {
		return nil, err
	}
	if err := addReferences(objectKey.Name); err != nil {
		return nil, err
	}
	isReferenced := make([]bool, len(shards))
	for index, shard := range shards {
		isReferenced[index] = referencedIDs[shard.ID]
	}
	return isReferenced, nil
}

// readExtents returns the extents of an object or part record, and of those of its versions that may reference shards.
func (t *Tracker) readExtents(ctx context.Context, key record.Key, shards []disk.ExtentInfo, rewrite bool) (extents []extent.Extent, err error) {
	var value record.Value
	if rewrite {
		value, err = t.writer.rewriteRecord(ctx, key, record.KnownData{})
	} else if value, err = t.records.GetHead(ctx, key); err == nil && value.Head == nil && codec.NeedsData(value) {
		if value, err = t.records.Get(ctx, key, true); !value.Version.ID.IsZero() {
			return t.readExtents(ctx, key, shards, rewrite) // The key has become versioned.
		}
	}
	switch {
	case err != nil && !errors.Is(err, record.ErrNotFound):
		return nil, err
	case value.Head != nil:
		return t.readVersionExtents(ctx, key, &value, shards)
	}
	return codec.ListExtents(key.Name, value)
}

// RecoverRecord commits or supersedes the unmarked revisions of key. If an interrupted
// DeleteBucket has left their scope closed, it first ends that deletion, as a client's write would.
func (t *Tracker) RecoverRecord(ctx context.Context, key record.Key) error {
	if recordname.IsRow(key.Name) {
		return t.repairRow(ctx, key.Name)
	}
	_, err := t.writer.rewriteRecord(ctx, key, record.KnownData{})
	return err
}
