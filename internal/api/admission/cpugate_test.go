package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

// fifoProcessor models one processor and its run queue, in virtual time.
type fifoProcessor struct {
	mutex     sync.Mutex
	busyUntil time.Time
}

func (p *fifoProcessor) reserveTime(cpuTime time.Duration) (completionDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	completionDelay = max(time.Until(p.busyUntil), 0) + cpuTime
	p.busyUntil = time.Now().Add(completionDelay)
	return completionDelay
}

func (p *fifoProcessor) measureDelay() time.Duration {
	delay := p.reserveTime(0)
	time.Sleep(delay)
	return delay
}

// closedLoop is a fixed number of clients, whose requests use a fifoProcessor and then wait for I/O.
type closedLoop struct {
	processor    fifoProcessor
	gate         *cpuGate
	servedCount  atomic.Int64
	refusedCount atomic.Int64
}

// startClosedLoop runs defaultMaxRequests clients until the test ends.
func startClosedLoop(t *testing.T, cpuTime, ioTime time.Duration) *closedLoop {
	loop := &closedLoop{}
	loop.gate = newCPUGate(minRequestsPerProcessor, defaultMaxRequests, loop.processor.measureDelay)
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for range defaultMaxRequests {
		clients.Go(func() {
			for t.Context().Err() == nil {
				if loop.gate.acquire(t.Context()) != nil {
					loop.refusedCount.Add(1)
					continue
				}
				time.Sleep(loop.processor.reserveTime(cpuTime) + ioTime)
				loop.gate.release()
				loop.servedCount.Add(1)
			}
		})
	}
	return loop
}

func TestCPUGateKeepsTheRunQueueShortAtFullThroughput(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		// Without the gate, the run queue holds 410 ms.
		const cpuTime = 400 * time.Microsecond
		loop := startClosedLoop(t, cpuTime, 5*time.Millisecond)
		time.Sleep(2 * time.Second)
		loop.servedCount.Store(0)
		for range 1000 {
			require.Less(t, loop.processor.reserveTime(0), 2*maxSchedulingDelay)
			time.Sleep(time.Millisecond)
		}
		assert.InEpsilon(t, int64(time.Second/cpuTime), loop.servedCount.Load(), 0.02)
		assert.Zero(t, loop.refusedCount.Load())
	})
}

func TestCPUGateDoesNotLimitRequestsThatWaitForDisks(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		loop := startClosedLoop(t, 10*time.Microsecond, time.Second)
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			require.Zero(t, loop.gate.countWaiters())
		}
	})
}

// newSaturatedCPUGate returns a gate whose only slot is taken, and the scheduling delay that it measures.
func newSaturatedCPUGate(t *testing.T) (*cpuGate, *atomic.Int64) {
	var delay atomic.Int64
	delay.Store(int64(time.Second))
	g := newCPUGate(1, defaultMaxRequests, func() time.Duration { return time.Duration(delay.Load()) })
	require.NoError(t, g.acquire(t.Context()))
	require.NoError(t, g.acquire(t.Context()))
	g.release()
	time.Sleep(time.Second)
	return g, &delay
}

func TestCPUGateRefusesWaitersWithoutLosingSlots(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		g, _ := newSaturatedCPUGate(t)
		startTime := time.Now()
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, g.acquire(canceled), ErrSlowDown)
		require.ErrorIs(t, g.acquire(t.Context()), ErrSlowDown)
		g.release()
		require.NoError(t, g.acquire(t.Context()))
		assert.Equal(t, cpuQueueTimeout, time.Since(startTime))
	})
}

func TestCPUGateRecoversWhileItsSlotsAreHeld(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		g, delay := newSaturatedCPUGate(t)
		var waiters sync.WaitGroup
		for range defaultMaxRequests - 1 {
			waiters.Go(func() { assert.NoError(t, g.acquire(t.Context())) })
		}
		synctest.Wait()
		require.Equal(t, defaultMaxRequests-1, g.countWaiters())
		delay.Store(0)
		waiters.Wait()
	})
}

func TestSmallRequestHoldsACPUSlot(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		controller := NewController(Options{})
		controller.cpu, _ = newSaturatedCPUGate(t)
		admitAndRelease := func() error {
			ticket := controller.NewTicket()
			defer ticket.Release()
			return ticket.AdmitRequest(t.Context())
		}
		require.ErrorIs(t, admitAndRelease(), ErrSlowDown)
		controller.cpu.release()
		require.NoError(t, admitAndRelease())
		require.NoError(t, admitAndRelease())
		assert.Zero(t, controller.Stats())
	})
}
