package shardstore

import (
	"time"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/tablestore"
)

// PutPlaceholder is PutExtent for an empty shard of an upload, but never blocks: it does not look for
// an earlier shard whose space it would have to free. So id must never have had a nonempty shard on
// this disk. The entry shares a later commit.
func (s *Store) PutPlaceholder(id ExtentID, parent []byte) error {
	if len(parent) > MaxParentSize {
		return log.NewSizeError("parentSize", len(parent), MaxParentSize)
	}
	s.observeUpload(scheduler.Bulk)
	stored := storedExtent{ExtentInfo: ExtentInfo{Parent: parent, Created: time.Now()}, placement: placedInLog}
	put := log.NewPutEntry(log.ExtentTable, string(id[:]), revisioned.Record{Flags: revisioned.Marked, Header: stored.encodeHeader()}, nil)
	return s.tables.Mutate(func(mutation tablestore.Mutation) error {
		put.Revision = mutation.GetNextRevision()
		return mutation.Append(&put)
	})
}
