package erase

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/format/recordname"
	"skerry/internal/storage/disk"
)

// stepTimeout bounds the wait for a disk's catch-up, and for the holes in its containers.
const stepTimeout = time.Minute

// Phase is a step of a requested erasure. Each turns content into garbage for the next, also on
// other disks, so all disks finish one before any starts the next.
type Phase string

// The phases. Their progress counts records, packs, extent shards, and bytes of the log.
const (
	PhaseRecords Phase = "records"
	PhasePacks   Phase = "packs"
	PhaseExtents Phase = "extents"
	PhaseLogs    Phase = "logs"
)

// ListPhases returns the phases in their order.
func ListPhases() []Phase { return []Phase{PhaseRecords, PhasePacks, PhaseExtents, PhaseLogs} }

func (p Phase) precedes(other Phase) bool {
	return slices.Index(ListPhases(), p) < slices.Index(ListPhases(), other)
}

// listPrefixes returns the prefixes of the names of the records and extent parents that r selects. Any pack may have held one of its objects.
func (r Request) listPrefixes() []string {
	if r.Bucket == "" {
		return []string{""}
	}
	return append(recordname.ListPrefixes(r.Bucket, r.Prefix), recordname.KindPack.FormatPrefix())
}

func (e *Eraser) runPhase(ctx context.Context, j *job) error {
	ctx = fair.WithOwner(ctx, fair.Collection)
	switch j.Phase {
	case PhaseRecords:
		if j.Bucket == "" {
			j.totalCount.Store(int64(e.Store.Stats().RecordCount))
		}
		if err := e.awaitCatchUp(ctx); err != nil {
			return err
		}
		return e.settleRecords(ctx, j.listPrefixes(), j.addProgress)
	case PhasePacks:
		return e.compactPacks(ctx, j)
	case PhaseExtents:
		return e.finder.CollectGarbage(ctx, j.listPrefixes(), j.addProgress)
	case PhaseLogs:
		// The body cache stores no names, so even the request for a prefix empties it.
		cacheErr := e.BodyCache.Clear(ctx)
		// The pacer must see the I/O of compaction, which belongs to fair.System.
		return cmp.Or(e.eraseLog(fair.WithOwner(ctx, fair.System), j), e.awaitReclamation(ctx), cacheErr)
	default:
		return fmt.Errorf("phase=%q, expected one of %q", j.Phase, ListPhases())
	}
}

// awaitCatchUp returns nil once the disk has the deletions that were acknowledged before the call.
func (e *Eraser) awaitCatchUp(ctx context.Context) error {
	for deadline := time.Now().Add(stepTimeout); clock.Sleep(ctx, settleDelay); {
		if status := e.Replicas.Status(e.Set.Index); status.Voting && status.IsCaughtUp {
			return nil
		}
		if time.Now().After(deadline) {
			return errors.New("the disk has not caught up with its set, and may lack deletions")
		}
	}
	return ctx.Err()
}

// compactPacks tries again, because a pack can be written only while every disk of the set responds.
func (e *Eraser) compactPacks(ctx context.Context, j *job) (err error) {
	const maxAttemptCount, retryDelay = 4, 5 * time.Second
	for attemptCount := 1; ; attemptCount++ {
		err = e.packer.CompactNow(ctx, j.Bucket, j.Prefix, func(doneCount, totalCount int64) {
			j.doneCount.Store(doneCount)
			j.totalCount.Store(totalCount)
		})
		if err == nil || attemptCount == maxAttemptCount || !clock.Sleep(ctx, retryDelay) {
			break
		}
	}
	// The next phase relies on the local records, which the deletions of the pack records must reach on every disk.
	clock.Sleep(ctx, settleDelay)
	return cmp.Or(err, ctx.Err())
}

func (e *Eraser) awaitReclamation(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return e.Store.AwaitReclamation(ctx)
}

// eraseLog erases the segments that are dirty now. With a bucket, it reads them and erases those with its content.
func (e *Eraser) eraseLog(ctx context.Context, j *job) (firstErr error) {
	if err := e.Store.Checkpoint(); err != nil {
		return err
	}
	defer e.listDirtySegments()
	segments := e.Store.ListDirtySegments()
	for _, segment := range segments {
		j.totalCount.Add(segment.Size())
	}
	prefixes := j.listPrefixes()
	isSelected := func(name string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	for _, segment := range segments {
		step := e.BeginStep(ctx)
		if j.Bucket == "" || e.mayHoldContent(ctx, segment, isSelected) {
			firstErr = cmp.Or(firstErr, e.Store.EraseSegment(ctx, segment.Start))
		}
		j.addProgress(segment.Size())
		step.Throttle()
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	// An ordinary compaction may have dropped a segment from the list, and not yet have deleted its file.
	return cmp.Or(firstErr, e.Store.Checkpoint())
}

// mayHoldContent is true after an error, which the erasure of segment then meets and reports.
func (e *Eraser) mayHoldContent(ctx context.Context, segment disk.DirtySegment, isSelected func(name string) bool) bool {
	mayHold, err := e.Store.MayHoldDeadContent(ctx, segment, isSelected)
	return mayHold || err != nil
}
