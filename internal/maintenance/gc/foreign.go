package gc

import (
	"cmp"
	"context"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

// foreignPageSize is the number of shards that one step of a ForeignFinder examines.
const foreignPageSize = 4096

// ForeignFinder passes the collector the local shards of slots that have moved to other sets.
//
// A move removes no extent by itself. The collector's proof, which asks the new owner, also
// covers a failed write that the move did not see and that a reader has since made visible.
// After a restart, the Finder's slower scan finds what a pass has left.
type ForeignFinder struct {
	*local.Disk
	finder *Finder
	// layout is the one whose foreign slots the latest pass covers.
	layout    *topology.Topology
	nextOwner string // empty between passes
}

// NewForeignFinder returns a ForeignFinder for the slots that leave the set from now on.
func NewForeignFinder(f *Finder) *ForeignFinder {
	return &ForeignFinder{Disk: f.Disk, finder: f, layout: f.Replicas.Sets().Layout.Current()}
}

// isPassDue reports whether a slot has left since the latest pass. A retiring set must lose every extent, so its passes repeat.
func (f *ForeignFinder) isPassDue(layout *topology.Topology) bool {
	if layout.Sets[f.Set.Index].State == topology.Retiring {
		return true
	}
	for slot := 0; slot < topology.SlotCount && layout != f.layout; slot++ {
		previousRole, _ := protocol.FindRole(f.layout, f.Set.Index, topology.Slot(slot))
		if previousRole == protocol.Foreign {
			continue
		}
		if role, _ := protocol.FindRole(layout, f.Set.Index, topology.Slot(slot)); role == protocol.Foreign {
			return true
		}
	}
	return false
}

// RunStep looks for foreign shards in one page of the disk's shards.
func (f *ForeignFinder) RunStep(ctx context.Context) (time.Duration, error) {
	if f.nextOwner == "" {
		layout := f.Replicas.Sets().Layout.Current()
		isDue := f.isPassDue(layout)
		f.layout = layout
		if !isDue {
			return collectInterval, nil
		}
	}
	startTime := time.Now()
	shards, nextOwner, err := f.listForeignShards()
	if err != nil {
		return 0, err
	}
	garbage := f.finder.selectCandidates(ctx, shards)
	f.ThrottleSince(ctx, startTime)
	f.finder.collector.addCandidates(ctx, garbage)
	f.nextOwner = nextOwner
	if nextOwner == "" {
		return collectInterval, nil
	}
	return 0, nil
}

func (f *ForeignFinder) listForeignShards() (shards ownedShards, nextOwner string, err error) {
	shards = ownedShards{}
	shardCount := 0
	err = f.Store.ScanExtentOwners(f.nextOwner, func(owner string, id disk.ExtentID) bool {
		if shardCount >= foreignPageSize && owner != f.nextOwner {
			nextOwner = owner
			return false
		}
		shardCount++
		if objectName, canOwnExtents := f.FindObjectName(owner); canOwnExtents && f.IsForeign(owner) {
			shards.add(objectName, owner, id)
		}
		return true
	})
	return shards, nextOwner, err
}

// relocateReferenced copies extents that their new owner still references, and that nothing heals here any more.
func (b *batch) relocateReferenced(ctx context.Context, referenced []*candidate) error {
	var names []string
	for _, due := range referenced {
		if b.IsForeign(due.objectName) {
			names = append(names, b.ListReferrers(due.Owner)...)
		}
	}
	admitCopy := func(ctx context.Context, size int64) {
		b.Pacer.WaitForBytes(ctx, b.Set.Index, b.Pacer.DutyCycle(b.Set.Index), size)
	}
	var firstErr error
	for _, name := range local.RemoveDuplicates(names) {
		firstErr = cmp.Or(firstErr, b.References.RelocateRecord(ctx, name, admitCopy, nil))
	}
	return firstErr
}
