package shardstore

import (
	"skerry/internal/format"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/device"
	"skerry/internal/storage/volume"
)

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

// CanStart reports whether no further shard of format version 1 can appear.
func (c Conversion) CanStart() bool {
	return c.store.volume.FormatVersion() > format.Version1 && c.store.version1WriterCount.Load() == 0
}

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
