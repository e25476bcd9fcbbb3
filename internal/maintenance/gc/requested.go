package gc

import (
	"cmp"
	"context"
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
)

// CollectGarbage scans the local shards whose parents start with one of prefixes, and returns once the
// unreferenced ones are removed from this disk. It passes the number of scanned shards to addProgress.
func (f *Finder) CollectGarbage(ctx context.Context, prefixes []string, addProgress func(shardCount int64)) error {
	unreferenced, unreferencedCount := ownedShards{}, 0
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
			f.keepUnreferenced(ctx, page)
			step.Throttle()
			if err := ctx.Err(); err != nil {
				return err
			}
			unreferenced.addAll(page)
			if unreferencedCount += page.count(); unreferencedCount >= maxAwaitedShards {
				if err := f.awaitCollection(ctx, unreferenced); err != nil {
					return err
				}
				unreferencedCount = 0
			}
			start = nextParent
		}
	}
	return f.awaitCollection(ctx, unreferenced)
}

// awaitCollection returns nil once shards is empty, because each of them is removed or referenced.
func (f *Finder) awaitCollection(ctx context.Context, shards ownedShards) error {
	f.collector.addCandidates(ctx, f.selectCandidates(ctx, shards))
	remainingCount, progressTime := shards.count(), time.Now()
	for remainingCount > 0 {
		if !clock.Sleep(ctx, collectInterval) {
			return ctx.Err()
		}
		shards.deleteIf(func(id disk.ExtentID, _ string) bool {
			info, _ := f.Store.StatExtent(id)
			return len(info.Parent) == 0
		})
		f.keepUnreferenced(ctx, shards)
		// Both checks delete the shards that they cannot examine.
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
