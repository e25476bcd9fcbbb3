// Package local holds what the background tasks of one of this server's disks share.
package local

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/extent/localshard"
	extentrepair "skerry/internal/extent/repair"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/pace"
	"skerry/internal/object/pack"
	"skerry/internal/object/reference"
	"skerry/internal/storage/bodycache"
	"skerry/internal/storage/disk"
)

const stateFormatVersion = 1

// Services are the parts of a server that background tasks use.
type Services struct {
	Replicas      *replica.Registry
	Records       *kv.Store
	Extents       *extentclient.Client
	Reconstructor *extentrepair.Reconstructor
	References    *reference.Tracker
	Packs         *pack.Store
	// ExpireUploads aborts the uploads of set that have received no part for maxIdle.
	ExpireUploads func(ctx context.Context, set int, maxIdle time.Duration) (expiredCount int, err error)
	// ResolveReceipts decides the interrupted completions of set.
	ResolveReceipts func(ctx context.Context, set int) error
	// BodyCache is nil if the server has no flash.
	BodyCache *bodycache.Cache
	Pacer     *pace.Pacer
	Logger    *slog.Logger
}

// Disk is an open disk of this server.
type Disk struct {
	Services
	Store *disk.Store
	Set   *quorum.Set
	Queue *repairqueue.Queue

	attachTime time.Time
}

// Shards returns the extent shards of d.
func (d *Disk) Shards() localshard.Disk { return localshard.Disk{Store: d.Store, Set: d.Set} }

// NewDisk requires store to be attached to services.Replicas.
func NewDisk(services Services, store *disk.Store) *Disk {
	set := store.Identity().Set
	services.Logger = services.Logger.With("set", set)
	return &Disk{
		Services: services, Store: store, Set: services.Replicas.Sets().Get(set),
		Queue: services.Replicas.RepairQueue(set), attachTime: time.Now(),
	}
}

// IsVoting reports whether the disk has caught up with the records of its set.
func (d *Disk) IsVoting() bool { return d.Replicas.Status(d.Set.Index).Voting }

// BeginStep starts a step of the task that owns ctx.
func (d *Disk) BeginStep(ctx context.Context) pace.Step { return d.Pacer.BeginStep(ctx, d.Set.Index) }

// MakeKey returns the key of a record in the disk's set.
func (d *Disk) MakeKey(name string) record.Key { return record.Key{Set: d.Set.Index, Name: name} }

// IsForeign reports whether the slot of a record has left the disk's set, so that the record means nothing here.
func (d *Disk) IsForeign(name string) bool {
	layout := d.Replicas.Sets().Layout.Current()
	role, _ := d.MakeKey(name).FindRole(layout)
	return role == protocol.Foreign && protocol.IsLayoutCurrent(layout, d.Set.View.State())
}

// LoadState decodes a value written by SaveState. It returns the zero T for an
// absent or unreadable value, which makes every task start from the beginning.
func LoadState[T any](store *disk.Store, name string, decode func(*wire.Decoder) T) (value T) {
	d := wire.NewDecoder(store.State(name))
	if d.Byte() != stateFormatVersion {
		return value
	}
	if decoded := decode(d); d.Err() == nil {
		value = decoded
	}
	return value
}

// SaveState stores a task's position behind the repair queue, which holds the failures before that
// position, and behind all earlier writes. It thus never survives a crash or rollback that they do not.
func (d *Disk) SaveState(name string, value []byte) error {
	if err := d.Queue.Save(); err != nil {
		return err
	}
	return d.Store.SetState(name, append([]byte{stateFormatVersion}, value...))
}

// FindObjectName returns the name of the object record that a part record, a version's row or an
// extent's parent belongs to. That record inherits the extents of completed parts.
func (d *Disk) FindObjectName(name string) (objectName string, canOwnExtents bool) {
	parsed, isValid := recordname.Parse(name)
	if isValid && (parsed.Kind == recordname.KindPart || parsed.Kind == recordname.KindVersion) {
		return d.References.LocateObject(parsed.Bucket, parsed.Key).Name, true
	}
	return name, isValid && parsed.Kind.GetProperties().HoldsData
}

// HasExtents reports whether any of a record's revisions references extents.
func HasExtents(revisions []revisioned.Record) bool {
	return slices.ContainsFunc(revisions, func(r revisioned.Record) bool { return r.Flags&revisioned.HasExtents != 0 })
}

// RemoveDuplicates keeps the first occurrence of each value, in place.
func RemoveDuplicates[T comparable](values []T) []T {
	seen := make(map[T]bool, len(values))
	return slices.DeleteFunc(values, func(value T) bool {
		isDuplicate := seen[value]
		seen[value] = true
		return isDuplicate
	})
}

// ResolveCompletions precedes each rise of the absence token of set, which makes the interrupted completions of its absent
// keys undecidable. A failure costs a client one upload, so it does not stop the purge or move.
func (s *Services) ResolveCompletions(ctx context.Context, set int) {
	if err := s.ResolveReceipts(ctx, set); err != nil && ctx.Err() == nil {
		s.Logger.Warn("an interrupted multipart completion was not resolved", "set", set, "error", err)
	}
}
