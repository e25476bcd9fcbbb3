package shardstore

import (
	"context"
	"fmt"
	"slices"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/volume"
)

// Format version 1 stores each large shard in its own file.

const extentNameFormat = "%x-%016x-%016x"

// fileID makes the name of an extent file unique.
type fileID struct{ run, nonce uint64 }

func (s *Store) resolveExtentPath(id ExtentID, file fileID) string {
	name := fmt.Sprintf(extentNameFormat, id[:], file.run, file.nonce)
	return s.volume.ResolvePath(volume.FormatExtentDirectory(int(file.nonce%volume.ExtentDirectoryCount)) + "/" + name)
}

func parseExtentName(name string) (id ExtentID, file fileID, valid bool) {
	var decodedID []byte
	_, err := fmt.Sscanf(name, extentNameFormat, &decodedID, &file.run, &file.nonce)
	copy(id[:], decodedID)
	return id, file, err == nil && len(decodedID) == len(id)
}

// removeOrphanedFiles frees the extent files and container space of earlier runs to which no entry
// refers. It reads only directories and the index.
func (s *Store) removeOrphanedFiles() error {
	for index := range volume.ExtentDirectoryCount {
		directory := s.volume.ResolvePath(volume.FormatExtentDirectory(index))
		names, err := s.volume.ListLargeDirectory(directory)
		if err != nil {
			return err
		}
		slices.Sort(names)
		for _, name := range names {
			if err := s.removeFileIfOrphaned(directory, name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) removeFileIfOrphaned(directory, name string) error {
	if id, isContainer := parseContainerName(name); isContainer {
		return s.releaseUnreferenced(id)
	}
	id, file, valid := parseExtentName(name)
	if !valid {
		return nil
	}
	stored, err := s.getExtent(id)
	if device.IgnoreNotFound(err) != nil || stored.file == file {
		return err
	}
	// The entry that dropped the reference must be durable first.
	if err := s.log.Sync(context.Background()); err != nil {
		return err
	}
	return s.device.RemoveFile(s.device.FS.PathJoin(directory, name))
}

// version1CursorPrefix starts a cursor of ListExtents that continues with an extent ID.
const version1CursorPrefix = "\x00\x01"

func (s *Store) listVersion1Extents(startID string, page *extentPage) (next string, err error) {
	next = orderPrefix
	err = s.scanExtentsByID(startID, func(stored *storedExtent) bool {
		if page.isFull() {
			next = version1CursorPrefix + string(stored.ID[:])
			return false
		}
		page.remainingCount--
		if stored.placement == placedByVersion1 {
			page.add(stored.ExtentInfo)
		}
		return true
	})
	return next, err
}

// conversionCompleteState exists once no shard and no file of format version 1 remains. A start
// deletes it after log damage, so the directories are then searched for orphans again.
const conversionCompleteState = "extents/converted"

// Conversion gives package migrate access to the shards of format version 1.
type Conversion struct{ store *Store }

// NewConversion returns the Conversion of store.
func NewConversion(store *Store) Conversion { return Conversion{store: store} }

// IsComplete reports whether Complete has been called on this disk.
func (c Conversion) IsComplete() bool { return c.store.tables.GetState(conversionCompleteState) != nil }

// Complete makes the deletion of the files durable, because no later start looks for them.
func (c Conversion) Complete() error {
	s := c.store
	for index := range volume.ExtentDirectoryCount {
		if err := device.SyncDirectory(s.device.MaintenanceFS, s.volume.ResolvePath(volume.FormatExtentDirectory(index))); err != nil {
			return err
		}
	}
	return s.tables.SetState(conversionCompleteState, []byte{1})
}

// RemoveOrphanedFiles frees the extent files and container space of earlier runs to which no entry refers.
func (c Conversion) RemoveOrphanedFiles() error { return c.store.removeOrphanedFiles() }

// PrepareCopy describes a shard that replaces that of id, unless that is replaced or removed first. It
// returns errcode.ShardNotFound unless id has a shard of format version 1.
func (c Conversion) PrepareCopy(id ExtentID) (shard NewShard, size int64, err error) {
	source, err := c.store.getExtent(id)
	if err == nil && source.placement != placedByVersion1 {
		err = errcode.ShardNotFound
	}
	return NewShard{ID: id, Parent: source.Parent, source: &source}, source.Size, err
}

// IsServingClients reports whether long transfers would delay small requests.
func (c Conversion) IsServingClients() bool { return c.store.isServingClients() }
