package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/storage/disk"
)

const (
	// maxAwaitedShards bounds the memory of CollectGarbage.
	maxAwaitedShards = maxCandidates / 2
	// After adoptionDelay and the grace period without a removal, a disk collects the shards that it has left to
	// other disks, whose scans may be behind. After collectionTimeout and two grace periods, it reports a failure.
	adoptionDelay     = 30 * time.Second
	collectionTimeout = 3 * time.Minute
	// examinationTimeout is how long an unreadable extent map is read again. It outlasts an overwrite and a restart.
	examinationTimeout = time.Minute
)

// CollectGarbage scans the local shards whose parents start with one of prefixes, and returns once the
// unreferenced ones are removed from this disk. It passes the number of scanned shards to addProgress.
func (f *Finder) CollectGarbage(ctx context.Context, prefixes []string, addProgress func(shardCount int64)) error {
	unreferenced, unreferencedCount := ownedShards{}, 0
	unexamined := &unexaminedShards{shards: ownedShards{}}
	for _, prefix := range prefixes {
		for start, hasMore := prefix, true; hasMore; hasMore = start != "" && strings.HasPrefix(start, prefix) {
			step := f.BeginStep(ctx)
			page, nextParent, err := f.listShardPage(start, scanPageSize)
			if err != nil {
				return err
			}
			page.deleteIf(func(_ disk.ExtentID, parent string) bool { return !strings.HasPrefix(parent, prefix) })
			addProgress(int64(page.count()))
			maps.DeleteFunc(page, f.matchesPartCount)
			f.keepUnreferenced(ctx, page, unexamined)
			step.Throttle()
			if err := ctx.Err(); err != nil {
				return err
			}
			unreferenced.addAll(page)
			if unreferencedCount += page.count(); max(unreferencedCount, len(unexamined.shards)) >= maxAwaitedShards {
				if err := f.awaitDecisions(ctx, unreferenced, unexamined); err != nil {
					return err
				}
				unreferencedCount = 0
			}
			start = nextParent
		}
	}
	return f.awaitDecisions(ctx, unreferenced, unexamined)
}

// awaitDecisions returns nil once unreferenced and unexamined are empty, because each of their shards is removed or referenced.
func (f *Finder) awaitDecisions(ctx context.Context, unreferenced ownedShards, unexamined *unexaminedShards) error {
	err := f.awaitCollection(ctx, unreferenced, unexamined)
	for deadline := time.Now().Add(examinationTimeout); err == nil && len(unexamined.shards) > 0; {
		if time.Now().After(deadline) || !clock.Sleep(ctx, collectInterval) {
			return fmt.Errorf("objectCount=%d may have unreferenced extents: %w", len(unexamined.shards), cmp.Or(ctx.Err(), unexamined.lastError))
		}
		repeated := unexamined.shards
		unexamined.shards = ownedShards{}
		f.keepUnreferenced(ctx, repeated, unexamined)
		err = f.awaitCollection(ctx, repeated, unexamined)
	}
	return err
}

// awaitCollection returns nil once shards is empty, because each of them is removed, referenced or added to unexamined.
func (f *Finder) awaitCollection(ctx context.Context, shards ownedShards, unexamined *unexaminedShards) error {
	f.collector.addCandidates(ctx, f.selectCandidates(ctx, shards))
	remainingCount, progressTime := shards.count(), time.Now()
	for remainingCount > 0 {
		if !clock.Sleep(ctx, collectInterval) {
			return ctx.Err()
		}
		shards.deleteIf(func(id disk.ExtentID, _ string) bool {
			info, err := f.Store.StatExtent(id)
			return len(info.Parent) == 0 && !errors.Is(err, disk.ErrBusy)
		})
		f.keepUnreferenced(ctx, shards, unexamined)
		// A failed store reports no parent for any shard.
		if err := cmp.Or(ctx.Err(), f.Store.Err()); err != nil {
			return err
		}
		switch stallTime, gracePeriod := time.Since(progressTime), f.collector.gracePeriod; {
		case shards.count() < remainingCount:
			remainingCount, progressTime = shards.count(), time.Now()
		case stallTime > collectionTimeout+2*gracePeriod:
			return fmt.Errorf("extentCount=%d are unreferenced, but a running transfer pins them or their set has no quorum", remainingCount)
		case stallTime > adoptionDelay+gracePeriod:
			f.collector.addCandidates(ctx, f.newCandidates(shards))
		}
	}
	return nil
}

func (o ownedShards) count() (shardCount int) {
	for _, parents := range o {
		shardCount += len(parents)
	}
	return shardCount
}

func (o ownedShards) addAll(other ownedShards) {
	for objectName, parents := range other {
		for id, parent := range parents {
			o.add(objectName, parent, id)
		}
	}
}

func (o ownedShards) deleteIf(isDeleted func(id disk.ExtentID, parent string) bool) {
	for objectName, parents := range o {
		if maps.DeleteFunc(parents, isDeleted); len(parents) == 0 {
			delete(o, objectName)
		}
	}
}
