package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"skerry/internal/base/wire"
)

const (
	// maxLoggedExtentSize is the largest shard that PutExtent stores in the log.
	maxLoggedExtentSize = 256 << 10
	// An extent is a marked record in extentTable. Its fence is a second version with this token,
	// which is never marked and therefore outlives a replacement of the shard.
	fenceToken = math.MaxUint64
)

// fileID makes the name of an extent file unique, so that a commit needs no rename.
type fileID struct{ run, nonce uint64 }

// storedExtent is the decoded record of an extent.
type storedExtent struct {
	ExtentInfo
	// file is zero if the shard is in the log.
	file   fileID
	record Record
}

func (x *storedExtent) hasFile() bool { return x.file != fileID{} }

func (x *storedExtent) encodeHeader() []byte {
	b := wire.AppendUint64(appendCounts(nil, x.Size), uint64(x.Created.UnixNano()))
	return wire.AppendBytes(wire.AppendUvarint(wire.AppendUvarint(b, x.file.run), x.file.nonce), x.Owner)
}

// decodeExtent decodes the records of one key, except for the ID. Owner aliases their header.
func decodeExtent(records []Record) (storedExtent, error) {
	if len(records) == 0 || records[0].Version.Token == fenceToken {
		return storedExtent{}, ErrNotFound
	}
	x := storedExtent{record: records[0]}
	decoder := wire.NewDecoder(x.record.Header)
	decodeCounts(decoder, &x.Size)
	x.Created = time.Unix(0, int64(decoder.Uint64()))
	x.file = fileID{run: decoder.Uvarint(), nonce: decoder.Uvarint()}
	x.Owner = decoder.Bytes()
	x.Fenced = len(records) > 1 && wire.NewDecoder(records[1].Header).Bool()
	return x, decoder.Err()
}

func (s *Store) getExtent(id ExtentID) (storedExtent, error) {
	records, err := s.getRecords(extentTable, string(id[:]))
	if err != nil {
		return storedExtent{}, err
	}
	stored, err := decodeExtent(records)
	stored.ID = id
	return stored, err
}

// updateExtent durably appends the entry that prepare returns, with s.mutex held. Unless that
// entry is a fence, updateExtent then deletes the file of the previous shard.
func (s *Store) updateExtent(id ExtentID, prepare func(key string, exists bool) (entry, error)) error {
	var previous storedExtent
	var isFence bool
	key := string(id[:])
	err := s.updateKey(extentTable, key, func(records []Record) (err error) {
		previous, err = decodeExtent(records)
		update, err := prepare(key, err == nil)
		if err != nil {
			return err
		}
		isFence = update.kind == kindPut && update.Version.Token == fenceToken
		return s.appendLocked(&update)
	})
	if err != nil {
		return err
	}
	if err := s.Sync(context.Background()); err != nil || isFence || !previous.hasFile() {
		return err
	}
	return s.removeFile(s.resolveExtentPath(id, previous.file))
}

func (s *Store) commitExtent(stored storedExtent, data []byte) error {
	stored.Created = time.Now()
	put := newPutEntry(extentTable, "", Record{Flags: Marked, Header: stored.encodeHeader()}, data)
	return s.updateExtent(stored.ID, func(key string, _ bool) (entry, error) {
		put.key, put.Version = key, s.getNextVersionLocked()
		return put, nil
	})
}

// PutExtent durably stores data as the shard of id, replacing an earlier one.
func (s *Store) PutExtent(id ExtentID, owner, data []byte, priority Priority) error {
	if len(data) <= maxLoggedExtentSize && len(owner) <= MaxOwnerSize {
		return s.commitExtent(storedExtent{ExtentInfo: ExtentInfo{ID: id, Size: int64(len(data)), Owner: owner}}, data)
	}
	writer, err := s.CreateExtent(id, owner, priority)
	if err != nil {
		return err
	}
	defer writer.Abort()
	if _, err := writer.WriteAt(data, 0); err != nil {
		return err
	}
	return writer.Commit()
}

// SetExtentFence durably sets ExtentInfo.Fenced, or returns ErrNotFound. Replacing the shard
// keeps the fence.
func (s *Store) SetExtentFence(id ExtentID, fenced bool) error {
	return s.updateExtent(id, func(key string, exists bool) (entry, error) {
		if !exists {
			return entry{}, ErrNotFound
		}
		// Tombstone permits the use of the reserve: a fence precedes every collection.
		fence := Record{Version: Version{Token: fenceToken}, Flags: Tombstone, Header: wire.AppendBool(nil, fenced)}
		return newPutEntry(extentTable, key, fence, nil), nil
	})
}

// RemoveExtent durably removes the shard of id and its fence. An absent shard is not an error.
func (s *Store) RemoveExtent(id ExtentID) error {
	return ignoreNotFound(s.updateExtent(id, func(key string, exists bool) (entry, error) {
		if !exists {
			return entry{}, ErrNotFound
		}
		return newVersionEntry(kindRemove, extentTable, key, Version{Token: fenceToken}), nil
	}))
}

// ReadExtent reads from the shard of id like io.ReaderAt. It verifies no checksum.
func (s *Store) ReadExtent(ctx context.Context, id ExtentID, b []byte, offset int64, priority Priority) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("offset=%d is negative", offset)
	}
	var size int
	_, err := s.accessExtent(id, func(stored *storedExtent) error {
		if size = int(min(int64(len(b)), max(0, stored.Size-offset))); size == 0 {
			return nil
		}
		if stored.hasFile() {
			return s.readFileAt(ctx, s.resolveExtentPath(id, stored.file), b[:size], offset, priority)
		}
		return s.followRelocation(extentTable, string(id[:]), stored.record, func(current location) error {
			return s.readLog(ctx, b[:size], current.getEnd()-uint64(stored.Size-offset), priority)
		})
	})
	switch {
	case err != nil:
		return 0, err
	case size < len(b):
		return size, io.EOF
	default:
		return size, nil
	}
}

// StatExtent describes the durable shard of id, or returns ErrNotFound. Unlike ScanExtents, it
// detects a deleted or truncated file.
func (s *Store) StatExtent(id ExtentID) (ExtentInfo, error) {
	return s.accessExtent(id, func(stored *storedExtent) error {
		if err := s.syncTo(context.Background(), stored.record.location.getEnd()); err != nil || !stored.hasFile() {
			return err
		}
		path := s.resolveExtentPath(id, stored.file)
		info, err := s.device.fs.Stat(path)
		if err != nil {
			return s.device.classifyReadError(path, err)
		}
		stored.Size = min(stored.Size, info.Size())
		return nil
	})
}

// accessExtent repeats access if it returns ErrNotFound because the shard was just replaced.
func (s *Store) accessExtent(id ExtentID, access func(*storedExtent) error) (ExtentInfo, error) {
	for previous := (location{}); ; {
		stored, err := s.getExtent(id)
		if err != nil {
			return ExtentInfo{}, err
		}
		if err = access(&stored); !errors.Is(err, ErrNotFound) || stored.record.location == previous {
			return stored.ExtentInfo, err
		}
		previous = stored.record.location
	}
}

// ScanExtents returns up to limit extents with IDs above after, in order.
func (s *Store) ScanExtents(after ExtentID, limit int) ([]ExtentInfo, error) {
	var infos []ExtentInfo
	err := s.scanTable(extentTable, string(after[:])+"\x00", "", func(key string, records []Record) (string, bool) {
		if stored, err := decodeExtent(records); err == nil && len(infos) < limit {
			copy(stored.ID[:], key)
			stored.Owner = bytes.Clone(stored.Owner)
			infos = append(infos, stored.ExtentInfo)
		}
		return "", len(infos) < limit
	})
	return infos, err
}
