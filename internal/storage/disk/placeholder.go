package disk

import (
	"errors"
	"time"

	"skerry/internal/format"
	"skerry/internal/storage/log"
)

// PutPlaceholder is PutExtent for an empty shard of an upload, but never blocks: it does not look for
// an earlier shard whose space it would have to free. So id must never have had a nonempty shard on
// this disk. The entry shares a later commit. At format version 1 it returns errors.ErrUnsupported.
func (s *Store) PutPlaceholder(id ExtentID, owner []byte) error {
	if s.FormatVersion() == format.Version1 {
		return errors.ErrUnsupported
	}
	if len(owner) > MaxOwnerSize {
		return newSizeError("ownerSize", len(owner), MaxOwnerSize)
	}
	s.observeUpload(Bulk)
	stored := storedExtent{ExtentInfo: ExtentInfo{Owner: owner, Created: time.Now()}, placement: placedInLog}
	put := log.NewPutEntry(log.ExtentTable, string(id[:]), Record{Flags: Marked, Header: stored.encodeHeader()}, nil)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	put.Version = s.getNextVersionLocked()
	return s.appendLocked(&put)
}
