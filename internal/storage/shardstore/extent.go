package shardstore

import (
	"bytes"
	"context"
	"errors"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/container"
	"skerry/internal/storage/log"
	"skerry/internal/storage/tablestore"
)

const (
	// MaxLoggedExtentSize is the largest shard that is stored in the log, where it shares the seek
	// of a commit. A hard disk transfers it in a sixth of a seek.
	MaxLoggedExtentSize = 256 << 10
	// minBatchedExtentSize is the smallest shard in a container, and so the smallest hole.
	minBatchedExtentSize = 64 << 10
	// maxBusyRetries makes a change of an extent fail after about 5 s of errcode.DiskBusy. Checkpoints can be
	// impossible for longer, such as without descriptors, and a request must not wait for ever.
	maxBusyRetries = 1000
)

// placement states where the bytes of a shard are. The values are stored.
type placement uint8

const (
	// placedByVersion1 denotes a shard in its own file, or in the log if it has none.
	placedByVersion1 placement = iota
	placedInContainer
	placedInLog
)

// storedExtent is the decoded record of an extent.
type storedExtent struct {
	ExtentInfo
	placement placement
	// file is set only for placedByVersion1, and containerRange only for placedInContainer.
	file           fileID
	containerRange container.Range
	record         revisioned.Record
}

func (x *storedExtent) hasFile() bool { return x.file != fileID{} }

func (x *storedExtent) isLogged() bool { return x.placement != placedInContainer && !x.hasFile() }

func (x *storedExtent) encodeHeader() []byte {
	b := log.AppendCounts(make([]byte, 0, 40+len(x.Parent)), x.Size)
	b = wire.AppendUint64(b, uint64(x.Created.UnixNano()))
	b = wire.AppendUvarint(wire.AppendUvarint(b, x.file.run), x.file.nonce)
	b = wire.AppendBytes(b, x.Parent)
	b = append(b, byte(x.placement))
	if x.placement == placedInContainer {
		b = log.AppendCounts(wire.AppendUvarint(b, uint64(x.containerRange.Container)), x.containerRange.Offset)
	}
	return b
}

// decodeExtent decodes the records of one key, except for the ID. Parent aliases their header.
func decodeExtent(records []revisioned.Record) (storedExtent, error) {
	if len(records) == 0 || records[0].Revision.Token == tablestore.QuarantineToken {
		return storedExtent{}, errcode.ShardNotFound
	}
	x := storedExtent{record: records[0]}
	decoder := wire.NewDecoder(x.record.Header)
	log.DecodeCounts(decoder, &x.Size)
	x.Created = time.Unix(0, int64(decoder.Uint64()))
	x.file = fileID{run: decoder.Uvarint(), nonce: decoder.Uvarint()}
	x.Parent = decoder.Bytes()
	if decoder.Len() > 0 {
		x.placement = placement(decoder.Int(int(placedInLog)))
	}
	if x.placement == placedInContainer {
		x.containerRange = container.Range{Container: container.ID(decoder.Uvarint()), Size: x.Size}
		log.DecodeCounts(decoder, &x.containerRange.Offset)
	}
	x.Quarantined = len(records) > 1 && wire.NewDecoder(records[1].Header).Bool()
	return x, decoder.Err()
}

func (s *Store) getExtent(id ExtentID) (storedExtent, error) {
	records, err := s.tables.Get(log.ExtentTable, string(id[:]))
	if err != nil {
		return storedExtent{}, err
	}
	stored, err := decodeExtent(records)
	stored.ID = id
	return stored, err
}

// locateExtentFile returns the file and offset of a shard that is not in the log.
func (s *Store) locateExtentFile(stored *storedExtent) (path string, offset int64) {
	if stored.hasFile() {
		return s.resolveExtentPath(stored.ID, stored.file), 0
	}
	return s.resolveContainerPath(stored.containerRange.Container), stored.containerRange.Offset
}

// extentBatch changes the records of several extents with one log commit. Each change is visible
// at once, and durable after commit.
type extentBatch struct {
	store         *Store
	obsoletePaths []string
}

// update calls change with the current shard of id, which may be nil.
func (b *extentBatch) update(id ExtentID, change func(mutation tablestore.Mutation, current *storedExtent) error) error {
	apply := func(mutation tablestore.Mutation, records []revisioned.Record) error {
		current, err := decodeExtent(records)
		if err != nil {
			return change(mutation, nil)
		}
		current.ID = id
		return change(mutation, &current)
	}
	return repeatWhileBusy(func() error { return b.store.tables.UpdateKey(log.ExtentTable, string(id[:]), apply) })
}

// repeatWhileBusy repeats mutate after errcode.DiskBusy, up to maxBusyRetries times.
func repeatWhileBusy(mutate func() error) error {
	for retryCount := 0; ; retryCount++ {
		err := mutate()
		if !errors.Is(err, errcode.DiskBusy) || retryCount == maxBusyRetries {
			return err
		}
		time.Sleep(tablestore.BusyRetryDelay)
	}
}

// supersede appends an entry that drops previous, if any, and schedules the release of its space.
func (b *extentBatch) supersede(mutation tablestore.Mutation, previous *storedExtent, e *log.Entry) error {
	s := b.store
	if previous != nil && previous.placement == placedInContainer {
		// If the append below fails, the reclaimer finds the shard still present and keeps it.
		if err := s.releaseRange(mutation, previous.containerRange); err != nil {
			return err
		}
	}
	if err := mutation.Append(e); err != nil {
		return err
	}
	if previous != nil && previous.hasFile() {
		b.obsoletePaths = append(b.obsoletePaths, s.resolveExtentPath(previous.ID, previous.file))
	}
	return nil
}

func (b *extentBatch) commit() error {
	if err := b.store.log.Sync(context.Background()); err != nil {
		return err
	}
	for _, path := range b.obsoletePaths {
		if err := b.store.device.RemoveFile(path); err != nil {
			return err
		}
	}
	return nil
}

// updateExtents durably applies change to those of ids that have a shard.
func (s *Store) updateExtents(ids []ExtentID, change func(batch *extentBatch, mutation tablestore.Mutation, current *storedExtent) error) error {
	batch := &extentBatch{store: s}
	for _, id := range ids {
		err := batch.update(id, func(mutation tablestore.Mutation, current *storedExtent) error {
			if current == nil {
				return nil
			}
			return change(batch, mutation, current)
		})
		if err != nil {
			return errors.Join(err, batch.commit())
		}
	}
	return batch.commit()
}

// SetQuarantine durably sets ExtentInfo.Quarantined for those of ids that have a shard, with one
// flush. Replacing a shard keeps its quarantine.
func (s *Store) SetQuarantine(quarantined bool, ids ...ExtentID) error {
	if quarantined {
		defer s.expectRewrites(len(ids))
	}
	return s.updateExtents(ids, func(_ *extentBatch, mutation tablestore.Mutation, current *storedExtent) error {
		if current.Quarantined == quarantined {
			return nil
		}
		return mutation.Append(new(tablestore.NewQuarantineEntry(string(current.ID[:]), quarantined)))
	})
}

// RemoveExtents durably removes the shards of ids and their quarantines, with one flush. An absent shard
// is not an error. The space returns to the filesystem within seconds.
func (s *Store) RemoveExtents(ids ...ExtentID) error {
	return s.updateExtents(ids, (*extentBatch).remove)
}

// RemoveQuarantined is RemoveExtents for those of ids that are quarantined.
func (s *Store) RemoveQuarantined(ids ...ExtentID) error {
	return s.updateExtents(ids, func(batch *extentBatch, mutation tablestore.Mutation, current *storedExtent) error {
		if !current.Quarantined {
			return nil
		}
		return batch.remove(mutation, current)
	})
}

func (b *extentBatch) remove(mutation tablestore.Mutation, current *storedExtent) error {
	return b.supersede(mutation, current, new(newRemoval(current.ID)))
}

// newRemoval returns the entry that drops the shard of id and its quarantine.
func newRemoval(id ExtentID) log.Entry {
	return log.NewRevisionEntry(log.KindRemove, log.ExtentTable, string(id[:]), revisioned.Revision{Token: tablestore.QuarantineToken})
}

// StatExtent describes the durable shard of id, or returns errcode.ShardNotFound. Unlike ScanExtents, it
// detects a deleted or truncated file. An empty shard need not be durable yet.
func (s *Store) StatExtent(id ExtentID) (ExtentInfo, error) {
	return s.accessExtent(id, func(stored *storedExtent) error {
		if stored.Size == 0 {
			return nil
		}
		if err := s.log.SyncTo(context.Background(), stored.record.Location.GetEnd()); err != nil {
			return err
		}
		if stored.isLogged() {
			return nil
		}
		path, offset := s.locateExtentFile(stored)
		info, err := s.device.FS.Stat(path)
		if err != nil {
			return s.device.ClassifyReadError(path, err)
		}
		stored.Size = min(stored.Size, max(0, info.Size()-offset))
		return nil
	})
}

// accessExtent repeats access if it returns errcode.ShardNotFound because the shard was just replaced.
func (s *Store) accessExtent(id ExtentID, access func(*storedExtent) error) (ExtentInfo, error) {
	for previous := (revisioned.Location{}); ; {
		stored, err := s.getExtent(id)
		if err != nil {
			return ExtentInfo{}, err
		}
		err = access(&stored)
		if !errors.Is(err, errcode.ShardNotFound) || stored.record.Location == previous {
			return stored.ExtentInfo, err
		}
		previous = stored.record.Location
	}
}

// ScanExtents returns up to limit extents with IDs above after, in order.
func (s *Store) ScanExtents(after ExtentID, limit int) ([]ExtentInfo, error) {
	var infos []ExtentInfo
	err := s.scanExtentsByID(string(after[:])+"\x00", func(stored *storedExtent) bool {
		if len(infos) < limit {
			infos = append(infos, stored.ExtentInfo)
		}
		return len(infos) < limit
	})
	return infos, err
}

// scanExtentsByID visits the extents whose ID is not below start.
func (s *Store) scanExtentsByID(start string, visit func(*storedExtent) (more bool)) error {
	return s.tables.Scan(log.ExtentTable, start, "", func(key string, records []revisioned.Record) (string, bool) {
		stored, err := decodeExtent(records)
		if err != nil {
			return "", true
		}
		copy(stored.ID[:], key)
		stored.Parent = bytes.Clone(stored.Parent)
		return "", visit(&stored)
	})
}
