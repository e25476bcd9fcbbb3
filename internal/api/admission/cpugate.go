package admission

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"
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
	// cpuQueueTimeout leaves a write time to apply within record.ReorderingLimit. Without it,
	// clients that choose their server at random accumulate at the slowest one.
	cpuQueueTimeout = 2 * time.Second
)

// cpuGate is a FIFO semaphore whose limit falls while runnable goroutines wait too long for a processor.
// Requests that wait for disks or peers use no processor, and so never lower it.
type cpuGate struct {
	minLimit, maxLimit int
	measureDelay       func() time.Duration

	mutex      sync.Mutex
	limit      int
	usedCount  int
	waiters    []chan struct{} // oldest first; each is closed when it gets a slot
	isSampling bool
}

func newCPUGate(minLimit, maxLimit int, measureDelay func() time.Duration) *cpuGate {
	return &cpuGate{minLimit: min(minLimit, maxLimit), maxLimit: maxLimit, measureDelay: measureDelay, limit: maxLimit}
}

// measureSchedulingDelay passes through the global run queue, as does a goroutine that the network wakes on a busy server.
func measureSchedulingDelay() time.Duration {
	startTime := time.Now()
	runtime.Gosched()
	return time.Since(startTime)
}

// acquire returns nil once the caller has a slot, and otherwise ErrSlowDown.
func (g *cpuGate) acquire(ctx context.Context) error {
	admitted := g.takeSlotOrEnqueue()
	if admitted == nil {
		return nil
	}
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	case <-time.After(cpuQueueTimeout):
	}
	if g.removeWaiter(admitted) {
		return ErrSlowDown
	}
	return nil
}

// takeSlotOrEnqueue returns nil if a slot was free.
func (g *cpuGate) takeSlotOrEnqueue() (admitted chan struct{}) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.scheduleSampleLocked()
	if g.usedCount < g.limit {
		g.usedCount++
		return nil
	}
	admitted = make(chan struct{})
	g.waiters = append(g.waiters, admitted)
	return admitted
}

// removeWaiter reports false if the waiter has got a slot meanwhile.
func (g *cpuGate) removeWaiter(admitted chan struct{}) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := slices.Index(g.waiters, admitted)
	if index < 0 {
		return false
	}
	g.waiters = slices.Delete(g.waiters, index, index+1)
	return true
}

func (g *cpuGate) release() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.usedCount--
	g.admitWaitersLocked()
}

func (g *cpuGate) admitWaitersLocked() {
	for len(g.waiters) > 0 && g.usedCount < g.limit {
		close(g.waiters[0])
		g.waiters = g.waiters[1:]
		g.usedCount++
	}
}

func (g *cpuGate) countWaiters() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.waiters)
}

// scheduleSampleLocked does nothing while the limit cannot matter, so light load costs no samples.
func (g *cpuGate) scheduleSampleLocked() {
	needsSample := g.usedCount >= g.minLimit || g.limit < g.maxLimit
	if needsSample && !g.isSampling {
		g.isSampling = true
		time.AfterFunc(schedulingSampleInterval, func() { g.adjustLimit(g.measureDelay()) })
	}
}

func (g *cpuGate) adjustLimit(schedulingDelay time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if schedulingDelay <= maxSchedulingDelay {
		g.limit += max(g.limit/limitGrowthDivisor, 1)
	} else {
		// A single late sample, as after a pause of the machine, leaves room for the present load.
		effectiveLimit := min(g.limit, 2*g.usedCount)
		factor := max(float64(maxSchedulingDelay)/float64(schedulingDelay), 0.5)
		g.limit = int(factor * float64(effectiveLimit))
	}
	g.limit = min(max(g.limit, g.minLimit), g.maxLimit)
	g.admitWaitersLocked()
	g.isSampling = false
	g.scheduleSampleLocked()
}
