package container

import "time"

const (
	// BatchPeriod is the interval of batched flushes. It lets an upload have its shards flushed at one
	// tick, its record committed half a period later, and its successor received before the next tick.
	BatchPeriod = 160 * time.Millisecond
	// Batching starts at minBatchedArrivals extents in arrivalWindow. At that rate, separate flushes
	// would keep a hard disk seeking for a third of its time.
	minBatchedArrivals = 8
	arrivalWindow      = 2 * BatchPeriod
	// batchingDuration bridges the pause between two batches of large uploads.
	batchingDuration = 4 * BatchPeriod
	// Two arrivals within minSequentialInterval belong to concurrent uploads, because each
	// upload needs a flush of its shard and a commit of its record, each at least a seek.
	minSequentialInterval = 15 * time.Millisecond
)

// Cadence decides when a rotating disk flushes the shards and records of uploads.
//
// An upload waits for the slowest of its disks, so disks that batch independently add up their delays
// and split every batch. Ticks are therefore multiples of a period on the wall clock, which the disks
// of a set share without a message. A wrong clock costs only seeks, and no delay exceeds the period.
// journal/extent-write-seeks.md has the measurements.
//
// The zero value is ready. It is not safe for concurrent use.
type Cadence struct {
	// arrivalTimes holds the latest arrivals, oldest first.
	arrivalTimes [minBatchedArrivals]time.Time
	overlapTime  time.Time
	batchingEnd  time.Time
}

// ObserveArrival notes a new extent of the set, whether this disk gets a shard or a placeholder.
func (c *Cadence) ObserveArrival(now time.Time) {
	const newest = minBatchedArrivals - 1
	if now.Sub(c.arrivalTimes[newest]) < minSequentialInterval {
		c.overlapTime = now
	}
	copy(c.arrivalTimes[:], c.arrivalTimes[1:])
	c.arrivalTimes[newest] = now
	isFrequent := now.Sub(c.arrivalTimes[0]) < arrivalWindow
	// A lone client has nobody to share a flush with.
	isConcurrent := now.Sub(c.overlapTime) < arrivalWindow
	if isFrequent && isConcurrent {
		c.StartBatching(now)
	}
}

// StartBatching delays the flushes and commits of the next batchingDuration.
func (c *Cadence) StartBatching(now time.Time) { c.batchingEnd = now.Add(batchingDuration) }

// ComputeFlushDelay returns how long a shard that arrives at now waits for its flush, or 0.
func (c *Cadence) ComputeFlushDelay(now time.Time) time.Duration {
	return c.computeDelay(now, BatchPeriod)
}

// ComputeCommitDelay returns how long the record of an upload waits for its commit, or 0.
func (c *Cadence) ComputeCommitDelay(now time.Time) time.Duration {
	return c.computeDelay(now, BatchPeriod/2)
}

func (c *Cadence) computeDelay(now time.Time, period time.Duration) time.Duration {
	if !now.Before(c.batchingEnd) {
		return 0
	}
	return period - now.Sub(now.Truncate(period))
}
