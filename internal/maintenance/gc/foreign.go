package gc

import (
	"cmp"
	"context"
	"maps"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

const foreignStateName = "heal/foreign"

// foreignPageSize is the number of shards that one step of a ForeignFinder examines.
const foreignPageSize = 4096

// ForeignFinder passes the collector the local shards of slots that have moved to other sets.
//
// A move removes no extent by itself. The collector's proof, which asks the new parent, also
// covers a failed write that the move did not see and that a reader has since made visible.
// The Finder's slower scan finds the shards of slots that left while the disk was away.
type ForeignFinder struct {
	*local.Disk
	finder *Finder
	// layout is the one whose foreign slots the latest pass covers.
	layout *topology.Topology
	scan   *local.Traversal
}

// NewForeignFinder returns a ForeignFinder for the slots that leave the set from now on.
func NewForeignFinder(f *Finder) *ForeignFinder {
	return &ForeignFinder{Disk: f.Disk, finder: f, layout: f.Replicas.Sets().Layout.Current(), scan: f.ResumeTraversal(foreignStateName)}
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
	if f.scan.IsBetweenPasses() {
		layout := f.Replicas.Sets().Layout.Current()
		isDue := f.isPassDue(layout)
		f.layout = layout
		if !isDue {
			return collectInterval, nil
		}
	}
	var garbage []*candidate
	err := f.scan.VisitPage(ctx, func(startParent string) (string, error) {
		shards, nextParent, err := f.finder.listShardPage(startParent, foreignPageSize)
		// The extent of a pack whose record was never committed would delay a retirement until the next scan.
		packs := maps.Clone(shards)
		maps.DeleteFunc(packs, func(name string, _ map[disk.ExtentID]string) bool {
			return recordname.GetKind(name) != recordname.KindPack || f.layout.Sets[f.Set.Index].State != topology.Retiring
		})
		maps.DeleteFunc(shards, func(objectName string, _ map[disk.ExtentID]string) bool { return !f.IsForeign(objectName) })
		garbage = append(f.finder.selectCandidates(ctx, shards), f.finder.findGarbage(ctx, packs)...)
		return nextParent, err
	})
	f.finder.collector.addCandidates(ctx, garbage)
	if f.scan.IsBetweenPasses() {
		return collectInterval, err
	}
	return 0, err
}

// relocateReferenced copies extents that their new parent still references, and that nothing heals here any more.
func (b *batch) relocateReferenced(ctx context.Context, referenced []*candidate) error {
	var names []string
	for _, due := range referenced {
		if b.IsForeign(due.objectName) {
			names = append(names, b.ListReferrers(due.ExtentInfo)...)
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
