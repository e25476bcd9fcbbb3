package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

// partCheckConcurrency lets the rewrites of many parts share a commit, which costs a seek on every disk.
const partCheckConcurrency = 256

// NeedsData reports whether ListExtents needs value to be read with its Data.
func NeedsData(value record.Value) bool { return value.HasExtents && value.DataSize > 0 }

// ListExtents returns the extents that a record references.
func ListExtents(name string, value record.Value) (extents []extent.Extent, err error) {
	if !value.HasExtents {
		return nil, nil
	}
	stored, err := decodeObject(value)
	if err == nil {
		extents, err = stored.listExtents()
	}
	if err != nil {
		return nil, fmt.Errorf("list extents of record %q: %w", name, err)
	}
	return extents, nil
}

// LocateInitialSet returns the argument of extent.Extent.ResolveSet for the extents of a record.
func (s *Service) LocateInitialSet(recordName string) int {
	name, _ := recordname.Parse(recordName)
	return s.layout.Current().LocateInitialSet(name.Bucket, name.Key)
}

// CheckReferences reports whether a record references each of shards, whose
// owners must be one object or its parts. Without rewrite, false is only a hint.
// With rewrite, false is final for a shard that was fenced before the call. The records are those
// of the set that owns the key now, wherever the shards are.
func (s *Service) CheckReferences(ctx context.Context, shards []disk.ExtentInfo, rewrite bool) ([]bool, error) {
	if len(shards) == 0 {
		return nil, nil
	}
	owner, _ := recordname.Parse(string(shards[0].Owner))
	objectKey := s.LocateObject(owner.Bucket, owner.Key)
	var partNames []string
	for _, shard := range shards {
		name, isValid := recordname.Parse(string(shard.Owner))
		if !isValid || name.Kind != recordname.KindObject && name.Kind != recordname.KindPart || name.Bucket != owner.Bucket || name.Key != owner.Key {
			return nil, fmt.Errorf("owner %q is not record %q or one of its parts: %w", shard.Owner, objectKey.Name, wire.ErrMalformed)
		}
		if name.Kind == recordname.KindPart {
			partNames = append(partNames, string(shard.Owner))
		}
	}
	slices.Sort(partNames)
	partNames = slices.Compact(partNames)

	var mutex sync.Mutex
	referencedIDs := map[disk.ExtentID]bool{}
	addReferences := func(recordName string) error {
		extents, err := s.readExtents(ctx, record.Key{Set: objectKey.Set, Name: recordName}, rewrite)
		if err != nil && !errors.Is(err, record.ErrNotFound) {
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

// readExtents returns the extents of the current version of an object or part record.
func (s *Service) readExtents(ctx context.Context, key record.Key, rewrite bool) ([]extent.Extent, error) {
	if rewrite {
		stored, err := s.rewriteObject(ctx, key)
		if err != nil {
			return nil, err
		}
		return stored.listExtents()
	}
	value, err := s.records.Get(ctx, key, false)
	if err == nil && NeedsData(value) {
		value, err = s.records.Get(ctx, key, true)
	}
	if err != nil {
		return nil, err
	}
	return ListExtents(key.Name, value)
}

// rewriteObject fences every earlier write of key that has not been applied, and returns the record.
func (s *Service) rewriteObject(ctx context.Context, key record.Key) (storedObject, error) {
	value, err := s.rewriteRecord(ctx, key)
	if err != nil {
		return storedObject{}, err
	}
	return decodeObject(value)
}
