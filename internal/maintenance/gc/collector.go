// Package gc reclaims the space of unreferenced extents, abandoned uploads and tombstones.
package gc

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/diskset"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

const (
	// An upload must have time to commit or to pin its data, or the collector would fail it. The age
	// of a shard comes from a wall clock, which may step, so minCandidateAge is measured as well.
	minExtentAge    = 10 * time.Second
	minCandidateAge = 3 * time.Second

	collectInterval = 2 * time.Second
	// retryDelay applies to a candidate that is pinned or has failed.
	retryDelay = 15 * time.Second
	// maxRetryJitter shortens retryDelay at random. Collectors that request the same write pin at
	// once can all fail, and would conflict again after equal delays.
	maxRetryJitter = 4 * collectInterval
	// maxCandidates bounds memory to about 40 MB; the Finder waits while it is reached. A candidate stays for
	// minExtentAge and the grace period, about 45 s, so this also bounds the garbage of one key to 2,900 extents a second.
	maxCandidates = 1 << 17
	// maxAttemptsWhenFull lets new candidates replace those that make no progress.
	maxAttemptsWhenFull = 4

	// A batch shares one flush per disk for its quarantines, and one for its removals.
	maxBatchExtents = 1024
	maxBatchObjects = 128
	// Above maxDueCandidates, only the disks' time limits the collection, so that it keeps up with the writes that cause the garbage.
	maxDueCandidates = 4 * maxBatchExtents
)

// candidate is an extent on its way through the collection protocol.
type candidate struct {
	disk.ExtentInfo
	objectName   string
	dueTime      time.Time
	attemptCount int
	// removable is set once the extent is proven unreferenced. It names the shards that
	// were quarantined before the proof, which are the only ones that may be removed.
	removable diskset.Mask
}

func listIDs(candidates []*candidate) []disk.ExtentID {
	ids := make([]disk.ExtentID, len(candidates))
	for index, c := range candidates {
		ids[index] = c.ID
	}
	return ids
}

// Collector removes unreferenced extents from all disks of a set.
// Candidates live in memory. After a crash the Finder's scan finds them again.
type Collector struct {
	*local.Disk
	gracePeriod  time.Duration
	removedCount atomic.Uint64

	mutex sync.Mutex
	// Only RunStep modifies the values of pending.
	pending map[disk.ExtentID]*candidate
}

// NewCollector returns a Collector that leaves an unreferenced extent readable for gracePeriod.
func NewCollector(d *local.Disk, gracePeriod time.Duration) *Collector {
	return &Collector{Disk: d, gracePeriod: gracePeriod, pending: map[disk.ExtentID]*candidate{}}
}

// CountPending returns the number of extents that wait for a reference check or for their grace period.
func (c *Collector) CountPending() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending)
}

// CountRemoved returns the number of extents that c has removed.
func (c *Collector) CountRemoved() uint64 { return c.removedCount.Load() }

func (c *Collector) isPending(id disk.ExtentID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pending[id] != nil
}

// addCandidates blocks while the Collector is full.
func (c *Collector) addCandidates(ctx context.Context, candidates []*candidate) {
	now := time.Now()
	// The extents of an object are due together, so that they share the commits of each phase.
	delays := map[string]time.Duration{}
	for _, added := range candidates {
		age := max(0, now.Sub(added.Created))
		delays[added.objectName] = max(delays[added.objectName], minCandidateAge, minExtentAge-age)
	}
	for _, added := range candidates {
		added.dueTime = now.Add(delays[added.objectName])
		for !c.tryAddCandidate(added) {
			if !clock.Sleep(ctx, collectInterval) {
				return
			}
		}
	}
}

func (c *Collector) tryAddCandidate(added *candidate) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) >= maxCandidates {
		return false
	}
	if c.pending[added.ID] == nil {
		c.pending[added.ID] = added
	}
	return true
}

func (c *Collector) removeCandidates(candidates []*candidate) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, removed := range candidates {
		delete(c.pending, removed.ID)
	}
}

// takeBatch returns due candidates and postpones them, so that those that fail or are pinned are retried later.
// remainingCount further ones are due.
func (c *Collector) takeBatch() (objects []*objectCandidates, remainingCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) >= maxCandidates {
		maps.DeleteFunc(c.pending, func(_ disk.ExtentID, stuck *candidate) bool { return stuck.attemptCount >= maxAttemptsWhenFull })
	}
	now := time.Now()
	dueByObject := map[string][]*candidate{}
	for _, pending := range c.pending {
		if !now.Before(pending.dueTime) {
			dueByObject[pending.objectName] = append(dueByObject[pending.objectName], pending)
			remainingCount++
		}
	}
	retryTime := now.Add(retryDelay - rand.N(maxRetryJitter))
	takenCount := 0
	for _, due := range dueByObject {
		if takenCount == maxBatchExtents || len(objects) == maxBatchObjects {
			break
		}
		taken := slices.Clip(due[:min(len(due), maxBatchExtents-takenCount)])
		for _, postponed := range taken {
			postponed.dueTime = retryTime
			postponed.attemptCount++
		}
		objects = append(objects, &objectCandidates{candidates: taken})
		takenCount += len(taken)
	}
	return objects, remainingCount - takenCount
}

// RunStep takes one batch of candidates through their next phase.
func (c *Collector) RunStep(ctx context.Context) (delay time.Duration, err error) {
	objects, remainingCount := c.takeBatch()
	if len(objects) == 0 {
		return collectInterval, nil
	}
	step := c.BeginStep(ctx)
	err = (&batch{Collector: c, objects: objects}).collect(ctx)
	if remainingCount > maxDueCandidates {
		step.ThrottleDiskTime()
	} else {
		step.Throttle()
	}
	if remainingCount == 0 {
		delay = collectInterval
	}
	return delay, err
}
