package heal

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/extent"
	"skerry/internal/kv/lock"
	"skerry/internal/storage/disk"
)

const (
	// minExtentAge gives an upload time to commit or to pin its data.
	minExtentAge    = 10 * time.Second
	collectInterval = 2 * time.Second
	// maxCandidates bounds memory; the garbage finder waits while it is reached.
	maxCandidates = 1 << 15
	// maxCollectBatch is the number of one object's extents that share a rewrite.
	maxCollectBatch    = 1024
	collectConcurrency = 16
	collectTimeout     = time.Minute
)

// candidate is an extent on its way through the collection protocol.
type candidate struct {
	disk.ExtentInfo
	objectName string
	dueTime    time.Time
	// removable is set once the extent is proven unreferenced. It names the shards that
	// were fenced before the proof, which are the only ones that may be removed.
	removable quorum.Mask
}

func listIDs(candidates []*candidate) []disk.ExtentID {
	ids := make([]disk.ExtentID, len(candidates))
	for index, c := range candidates {
		ids[index] = c.ID
	}
	return ids
}

// collector removes unreferenced extents from all disks of a set.
//
// It takes the write pin of the data, fences the shards, and rewrites the records
// that could reference the extent. A commit with an older token is then refused,
// and one with a newer token sees the fence, so an extent that is unreferenced at
// this point stays so. After the grace period, under the pin again, it is removed.
//
// Candidates live in memory. After a crash the garbage scan finds them again.
type collector struct {
	*localDisk
	removedCount atomic.Uint64

	mutex sync.Mutex
	// Only runStep modifies the values of pending.
	pending map[disk.ExtentID]*candidate
}

func newCollector(local *localDisk) *collector {
	return &collector{localDisk: local, pending: map[disk.ExtentID]*candidate{}}
}

func (c *collector) countPending() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending)
}

func (c *collector) isPending(id disk.ExtentID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending[id] != nil
}

// addCandidates blocks while the collector is full.
func (c *collector) addCandidates(ctx context.Context, candidates []*candidate) {
	for _, added := range candidates {
		for c.countPending() >= maxCandidates {
			if !clock.Sleep(ctx, collectInterval) {
				return
			}
		}
		added.dueTime = time.Now().Add(minExtentAge - max(0, time.Since(added.Created)))
		c.mutex.Lock()
		if c.pending[added.ID] == nil {
			c.pending[added.ID] = added
		}
		c.mutex.Unlock()
	}
}

func (c *collector) removeCandidates(candidates []*candidate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, removed := range candidates {
		delete(c.pending, removed.ID)
	}
}

// takeDueBatches returns at most one batch per object, and postpones the returned
// candidates, so that those that fail or are pinned are retried later.
func (c *collector) takeDueBatches() (batches [][]*candidate, hasMore bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, byObject := time.Now(), map[string][]*candidate{}
	for _, due := range c.pending {
		switch batch := byObject[due.objectName]; {
		case now.Before(due.dueTime):
		case len(batch) == maxCollectBatch:
			hasMore = true
		default:
			byObject[due.objectName], due.dueTime = append(batch, due), now.Add(maxRetryDelay)
		}
	}
	return slices.Collect(maps.Values(byObject)), hasMore
}

func (c *collector) runStep(ctx context.Context) (delay time.Duration, err error) {
	batches, hasMore := c.takeDueBatches()
	var group errgroup.Group
	group.SetLimit(collectConcurrency)
	for _, batch := range batches {
		group.Go(func() error {
			defer c.throttleSince(ctx, time.Now())
			return c.collectBatch(ctx, batch)
		})
	}
	if !hasMore {
		delay = collectInterval
	}
	return delay, group.Wait()
}

// collectBatch takes each of one object's candidates through its next phase.
func (c *collector) collectBatch(ctx context.Context, batch []*candidate) error {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	isPinned := map[extent.DataID]bool{}
	for _, id := range listIDs(batch) {
		dataID := extent.GetDataID(id)
		if _, isKnown := isPinned[dataID]; isKnown {
			continue
		}
		release, err := c.Extents.LockData(ctx, c.set, dataID)
		if isPinned[dataID] = err == nil; err == nil {
			defer release()
		} else if !errors.Is(err, lock.ErrConflict) {
			return err
		}
	}
	batch = slices.DeleteFunc(batch, func(due *candidate) bool { return !isPinned[extent.GetDataID(due.ID)] })

	// This read keeps a stale local record from causing a fence on live data.
	batch, err := c.dropReferenced(ctx, batch, false)
	if err != nil {
		return err
	}
	var unproven, proven []*candidate
	for _, due := range batch {
		if due.removable == 0 {
			unproven = append(unproven, due)
		} else {
			proven = append(proven, due)
		}
	}
	return errors.Join(c.removeShards(ctx, proven), c.proveUnreferenced(ctx, unproven))
}

// dropReferenced returns the unreferenced candidates, and unfences and forgets the others.
func (c *collector) dropReferenced(ctx context.Context, batch []*candidate, rewrite bool) (unreferenced []*candidate, err error) {
	if len(batch) == 0 {
		return nil, nil
	}
	infos := make([]disk.ExtentInfo, len(batch))
	for index, due := range batch {
		infos[index] = due.ExtentInfo
	}
	isReferenced, err := c.Objects.CheckReferences(ctx, c.set, infos, rewrite)
	if err != nil {
		return nil, err
	}
	var referenced []*candidate
	for index, due := range batch {
		if isReferenced[index] {
			referenced = append(referenced, due)
		} else {
			unreferenced = append(unreferenced, due)
		}
	}
	if slices.ContainsFunc(referenced, func(due *candidate) bool { return due.Fenced }) {
		if err := c.Extents.Unfence(ctx, c.set, listIDs(referenced)); err != nil {
			return nil, err
		}
	}
	c.removeCandidates(referenced)
	return unreferenced, nil
}

// proveUnreferenced fences batch, rewrites its records, and starts the grace period.
func (c *collector) proveUnreferenced(ctx context.Context, batch []*candidate) error {
	for _, due := range batch {
		due.Fenced = true // A failed call may fence some shards.
	}
	fences, err := c.Extents.Fence(ctx, c.set, listIDs(batch))
	if err != nil {
		return err
	}
	positions := make(map[disk.ExtentID]quorum.Mask, len(fences))
	for _, fence := range fences {
		positions[fence.ID] = fence.Positions
	}
	batch, err = c.dropReferenced(ctx, batch, true)
	for _, due := range batch {
		due.removable, due.dueTime = positions[due.ID], time.Now().Add(c.Settings.GarbageGrace)
	}
	// Another collector has removed the extents of which no shard was fenced.
	c.removeCandidates(slices.DeleteFunc(batch, func(due *candidate) bool { return due.removable != 0 }))
	return err
}

func (c *collector) removeShards(ctx context.Context, batch []*candidate) error {
	fences := make([]extent.Fenced, len(batch))
	for index, due := range batch {
		fences[index] = extent.Fenced{ID: due.ID, Positions: due.removable}
	}
	if err := c.Extents.Remove(ctx, c.set, fences); err != nil {
		return err
	}
	c.removedCount.Add(uint64(len(batch)))
	c.removeCandidates(batch)
	return nil
}
