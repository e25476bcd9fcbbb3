package admission

import (
	"runtime"
	"sync/atomic"
	"time"

	"skerry/internal/base/fair"
)

// Go has no priorities: the goroutines that answer pings, refresh leases and vote wait in the same run queue
// as every admitted request. With hundreds of those for each processor, a server looks stalled to its peers,
// and the failovers and expired leases add to its load. So the excess must wait outside the run queue.
// See journal/overload-collapse.md.
const (
	// maxSchedulingDelay lets a ping, which waits about twice at each end, return before it counts as a stall.
	maxSchedulingDelay       = 20 * time.Millisecond
	schedulingSampleInterval = 10 * time.Millisecond
	// minRequestsPerProcessor keeps a gateway working when other work causes the delay. At the
	// design load of 210 requests/s for each processor, it suffices up to a latency of 150 ms.
	minRequestsPerProcessor = 32
	// listingWeight is the processor time of a full page of a listing, in small requests.
	listingWeight = 64
	// maxListingDelay is maxSchedulingDelay for listings. A listing computes for milliseconds at a time on several
	// servers, so listings alone delay another key's requests by over 100 ms before they endanger a ping.
	maxListingDelay = 5 * time.Millisecond
	// Each timely sample raises the limit by 1/limitGrowthDivisor.
	limitGrowthDivisor = 16
	// meanDelaySampleCount is the time constant of the delay that operators see.
	meanDelaySampleCount = 32
	// maxProcessorWait outlasts a failover, and leaves a write time to apply while it is fresh. Without
	// it, clients that choose their server at random accumulate at the slowest one.
	maxProcessorWait = 2 * time.Second
)

// processorLimiter has a slot for each executing request, and fewer slots while runnable goroutines wait too long
// for a processor. Requests that wait for disks or peers use no processor, and so never lower the limit.
type processorLimiter struct {
	slots              *fair.Semaphore
	batchSlots         *fair.Semaphore // the part of slots that batch steps may hold or wait for
	listings           *fair.Semaphore // has its own limit, so listings that wait for disks block no other request
	minLimit, maxLimit int64
	measureDelay       func() time.Duration
	meanDelay          atomic.Int64 // moving average of the samples, in nanoseconds
	isSampling         atomic.Bool
}

func newProcessorLimiter(minLimit, maxLimit int, measureDelay func() time.Duration) *processorLimiter {
	return &processorLimiter{
		slots: fair.NewSemaphore(fair.SemaphoreOptions{
			Limit: int64(maxLimit), IsLimitSoft: true, MaxWait: maxProcessorWait, MaxCredit: int64(minLimit),
		}),
		batchSlots: fair.NewSemaphore(fair.SemaphoreOptions{Limit: int64(maxLimit / batchSlotDivisor)}),
		listings:   fair.NewSemaphore(fair.SemaphoreOptions{Limit: int64(maxLimit) * listingWeight, IsLimitSoft: true, MaxWait: maxBulkWait}),
		minLimit:   int64(min(minLimit, maxLimit)), maxLimit: int64(maxLimit), measureDelay: measureDelay,
	}
}

// measureSchedulingDelay passes through the global run queue, as does a goroutine that the network wakes on a busy server.
func measureSchedulingDelay() time.Duration {
	startTime := time.Now()
	runtime.Gosched()
	return time.Since(startTime)
}

// scheduleSample adjusts the limit after schedulingSampleInterval, unless that is already due.
func (l *processorLimiter) scheduleSample() {
	if l.isSampling.CompareAndSwap(false, true) {
		time.AfterFunc(schedulingSampleInterval, func() { l.adjustLimit(l.measureDelay()) })
	}
}

func (l *processorLimiter) adjustLimit(schedulingDelay time.Duration) {
	l.meanDelay.Add((int64(schedulingDelay) - l.meanDelay.Load()) / meanDelaySampleCount)
	limit := computeLimit(l.slots.GetOccupancy(), schedulingDelay, maxSchedulingDelay)
	boundedLimit := min(max(limit, l.minLimit), l.maxLimit)
	l.slots.SetLimit(boundedLimit)
	l.batchSlots.SetLimit(boundedLimit / batchSlotDivisor)
	listingLimit := computeLimit(l.listings.GetOccupancy(), schedulingDelay, maxListingDelay)
	l.listings.SetLimit(min(max(listingLimit, l.minLimit, listingWeight), l.maxLimit*listingWeight))
	l.isSampling.Store(false)
	if min(limit, listingLimit/listingWeight) < l.maxLimit {
		l.scheduleSample()
	}
}

// computeLimit returns the next limit of a semaphore, without bounds.
func computeLimit(occupancy fair.Occupancy, schedulingDelay, maxDelay time.Duration) int64 {
	if schedulingDelay <= maxDelay {
		return occupancy.Limit + max(occupancy.Limit/limitGrowthDivisor, 1)
	}
	// A single late sample, as after a pause of the machine, leaves room for the present load.
	effectiveLimit := min(occupancy.Limit, 2*occupancy.HeldWeight)
	factor := max(float64(maxDelay)/float64(schedulingDelay), 0.5)
	return int64(factor * float64(effectiveLimit))
}
