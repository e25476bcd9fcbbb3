package disk

import (
	"context"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/tablestore"
)

// MaxLoggedExtentSize is described in package shardstore.
const MaxLoggedExtentSize = shardstore.MaxLoggedExtentSize

// DirtySegment is described in package tablestore.
type DirtySegment = tablestore.DirtySegment

// MayHoldDeadContent is MayHoldDeadShard for the records whose keys, and the extents whose parents, are selected.
func (s *Store) MayHoldDeadContent(ctx context.Context, segment DirtySegment, isSelected func(name string) bool) (bool, error) {
	return s.MayHoldDeadShard(ctx, segment.Span, func(t log.Table, key string, record revisioned.Record) bool {
		if t != log.ExtentTable {
			return isSelected(key)
		}
		parent, err := shardstore.DecodeParent(record)
		return err != nil || isSelected(parent)
	})
}
