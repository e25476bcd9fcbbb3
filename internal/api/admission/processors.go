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
	occupancy := l.slots.GetOccupancy()
	limit := occupancy.Limit
	if schedulingDelay <= maxSchedulingDelay {
		limit += max(limit/limitGrowthDivisor, 1)
	} else {
		// A single late sample, as after a pause of the machine, leaves room for the present load.
		effectiveLimit := min(limit, 2*occupancy.HeldWeight)
		factor := max(float64(maxSchedulingDelay)/float64(schedulingDelay), 0.5)
		limit = int64(factor * float64(effectiveLimit))
	}
	boundedLimit := min(max(limit, l.minLimit), l.maxLimit)
	l.slots.SetLimit(boundedLimit)
	l.batchSlots.SetLimit(boundedLimit / batchSlotDivisor)
	l.isSampling.Store(false)
	if limit < l.maxLimit {
		l.scheduleSample()
	}
}
