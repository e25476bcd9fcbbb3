package gc

import (
	"context"
	"maps"
	"slices"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/extent"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/format/diskset"
	"skerry/internal/storage/disk"
)

const (
	// objectConcurrency lets the rewrites of many objects share their commits.
	objectConcurrency = 64
	// objectTimeout bounds one phase of one object, so that a stuck key hardly delays the others.
	objectTimeout = 30 * time.Second
)

// objectCandidates holds the extents of one object that are still part of a batch.
type objectCandidates struct {
	candidates []*candidate
	err        error
}

// batch runs the collection protocol for the extents of several objects.
//
// It takes the write pin of the data, quarantines the shards, and rewrites the records that could
// reference the extent. A commit with an older token is then refused, and one with a newer token
// sees the quarantine, so an extent that is unreferenced at this point stays so. After the grace period,
// in a later batch and under the pin again, it is removed. No clock enters this argument: a grace
// period that is too short can only fail a read of a revision that is already deleted.
//
// An object that fails a phase leaves the batch, and the others continue.
type batch struct {
	*Collector
	objects []*objectCandidates
}

// collect fails only if the set is unavailable or every object has failed.
func (b *batch) collect(ctx context.Context) error {
	releasePins, err := b.pinData(ctx)
	if err != nil {
		return err
	}
	defer releasePins()
	// This read keeps a stale local record from causing a quarantine on live data.
	b.dropReferenced(ctx, false)
	if err := b.removeShards(ctx, b.takeProven()); err != nil {
		return err
	}
	if err := b.proveUnreferenced(ctx); err != nil {
		return err
	}
	if slices.ContainsFunc(b.objects, func(object *objectCandidates) bool { return object.err == nil }) {
		return nil
	}
	return b.objects[0].err
}

func (b *batch) forEachObject(ctx context.Context, phase func(context.Context, *objectCandidates) error) {
	worker.RunConcurrently(b.objects, objectConcurrency, func(_ int, object *objectCandidates) {
		if len(object.candidates) == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, objectTimeout)
		defer cancel()
		object.err = phase(ctx, object)
		if object.err != nil {
			object.candidates = nil
		}
	})
}

func (b *batch) listCandidates() (candidates []*candidate) {
	for _, object := range b.objects {
		candidates = append(candidates, object.candidates...)
	}
	return candidates
}

// pinData leaves out the candidates whose data an upload or a download has pinned.
func (b *batch) pinData(ctx context.Context) (release func(), err error) {
	dataIDs := map[extent.DataID]bool{}
	for _, due := range b.listCandidates() {
		dataIDs[extent.GetDataID(due.ID)] = true
	}
	ctx, cancel := context.WithTimeout(ctx, objectTimeout)
	defer cancel()
	isLocked, release, err := b.Extents.LockData(ctx, b.Set.Index, slices.Collect(maps.Keys(dataIDs)))
	for _, object := range b.objects {
		object.candidates = slices.DeleteFunc(object.candidates, func(due *candidate) bool { return !isLocked[extent.GetDataID(due.ID)] })
	}
	return release, err
}

// dropReferenced unquarantines and forgets the candidates that a record references.
func (b *batch) dropReferenced(ctx context.Context, rewrite bool) {
	b.forEachObject(ctx, func(ctx context.Context, object *objectCandidates) error {
		infos := make([]disk.ExtentInfo, len(object.candidates))
		for index, due := range object.candidates {
			infos[index] = due.ExtentInfo
		}
		isReferenced, err := b.References.CheckReferences(ctx, infos, rewrite)
		if err != nil {
			return err
		}
		var referenced, unreferenced []*candidate
		for index, due := range object.candidates {
			if isReferenced[index] {
				referenced = append(referenced, due)
			} else {
				unreferenced = append(unreferenced, due)
			}
		}
		if slices.ContainsFunc(referenced, func(due *candidate) bool { return due.Quarantined }) {
			if err := b.Extents.Unquarantine(ctx, b.Set.Index, listIDs(referenced)); err != nil {
				return err
			}
		}
		b.removeCandidates(referenced)
		object.candidates = unreferenced
		return b.relocateReferenced(ctx, referenced)
	})
}

// takeProven removes from the batch, and returns, the candidates whose grace period has ended.
func (b *batch) takeProven() (proven []*candidate) {
	for _, object := range b.objects {
		var unproven []*candidate
		for _, due := range object.candidates {
			if due.removable == 0 {
				unproven = append(unproven, due)
			} else {
				proven = append(proven, due)
			}
		}
		object.candidates = unproven
	}
	return proven
}

// proveUnreferenced quarantines the candidates, rewrites their records, and starts the grace period.
func (b *batch) proveUnreferenced(ctx context.Context) error {
	candidates := b.listCandidates()
	for _, due := range candidates {
		due.Quarantined = true // A failed call may quarantine some shards.
	}
	quarantines, err := b.Extents.Quarantine(ctx, b.Set.Index, listIDs(candidates))
	if err != nil {
		return err
	}
	positions := make(map[disk.ExtentID]diskset.Mask, len(quarantines))
	for _, quarantine := range quarantines {
		positions[quarantine.ID] = quarantine.Positions
	}
	b.dropReferenced(ctx, true)
	proven := b.listCandidates()
	graceEnd := time.Now().Add(b.gracePeriod)
	for _, due := range proven {
		due.removable = positions[due.ID]
		due.dueTime = graceEnd
		due.attemptCount = 0
	}
	// Another collector has removed the extents of which no shard was quarantined.
	b.removeCandidates(slices.DeleteFunc(proven, func(due *candidate) bool { return due.removable != 0 }))
	return nil
}

func (b *batch) removeShards(ctx context.Context, proven []*candidate) error {
	quarantines := make([]extentclient.Quarantined, len(proven))
	for index, due := range proven {
		quarantines[index] = extentclient.Quarantined{ID: due.ID, Positions: due.removable}
	}
	if err := b.Extents.Remove(ctx, b.Set.Index, quarantines); err != nil {
		return err
	}
	b.removedCount.Add(uint64(len(proven)))
	b.removeCandidates(proven)
	return nil
}
