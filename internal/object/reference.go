package object

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/disk"
	"skerry/internal/extent"
	"skerry/internal/record"
	"skerry/internal/wire"
)

// NeedsData reports whether ListExtents needs value to be read with its Data.
func NeedsData(value record.Value) bool { return value.HasExtents && value.DataSize > 0 }

// ListExtents returns the extents that a record references. The record's name is valid as their owner bytes.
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

// CheckReferences reports, for each extent ID with the same owner bytes, whether
// a record references it. Without rewrite, false is only a hint. With rewrite,
// false is final for an extent that was fenced before the call.
func (s *Service) CheckReferences(ctx context.Context, set int, owner []byte, ids []disk.ExtentID, rewrite bool) ([]bool, error) {
	name, isValid := ParseName(string(owner))
	objectKey := s.LocateObject(name.Bucket, name.Key)
	if !isValid || name.Kind != KindObject && name.Kind != KindPart || objectKey.Set != set {
		return nil, fmt.Errorf("owner %q is not an object or part of set=%d: %w", owner, set, wire.ErrMalformed)
	}
	keys := []record.Key{objectKey}
	if name.Kind == KindPart {
		// A completion writes the object before it deletes the parts. Checking in
		// the opposite order finds the reference in at least one of them.
		keys = []record.Key{{Set: set, Name: string(owner)}, objectKey}
	}
	referenced := make([]bool, len(ids))
	for _, key := range keys {
		if !slices.Contains(referenced, false) {
			break
		}
		extents, err := s.readExtents(ctx, name.Bucket, key, rewrite)
		if err != nil && !errors.Is(err, record.ErrNotFound) {
			return nil, fmt.Errorf("check references of %v: %w", name, err)
		}
		for index, id := range ids {
			referenced[index] = referenced[index] || slices.ContainsFunc(extents, func(e extent.Extent) bool { return e.ID == id })
		}
	}
	return referenced, nil
}

// readExtents returns the extents of the current version of an object or part record.
func (s *Service) readExtents(ctx context.Context, bucket string, key record.Key, rewrite bool) ([]extent.Extent, error) {
	if rewrite {
		stored, err := s.rewriteObject(ctx, bucket, key)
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
func (s *Service) rewriteObject(ctx context.Context, bucket string, key record.Key) (storedObject, error) {
	var value record.Value
	err := s.runInScope(ctx, bucket, key.Set, func() (err error) {
		value, err = s.records.Rewrite(ctx, key)
		return err
	})
	if err != nil {
		return storedObject{}, err
	}
	return decodeObject(value)
}
