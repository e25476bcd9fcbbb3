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

	"skerry/internal/base/fair"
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

func acquireSlot(ctx context.Context, limiter *processorLimiter) (*Ticket, error) {
	ticket := (&Controller{processors: limiter}).NewTicket()
	_, err := ticket.AdmitRequest(ctx)
	return &ticket, err
}

// closedLoop is a fixed number of clients, whose requests use a fifoProcessor and then wait for I/O.
type closedLoop struct {
	processor    fifoProcessor
	limiter      *processorLimiter
	servedCount  atomic.Int64
	refusedCount atomic.Int64
}

// startClosedLoop runs defaultMaxRequests clients until the test ends.
func startClosedLoop(t *testing.T, cpuTime, ioTime time.Duration) *closedLoop {
	loop := &closedLoop{}
	loop.limiter = newProcessorLimiter(minRequestsPerProcessor, defaultMaxRequests, loop.processor.measureDelay)
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for range defaultMaxRequests {
		clients.Go(func() {
			for t.Context().Err() == nil {
				slot, err := acquireSlot(t.Context(), loop.limiter)
				if err != nil {
					loop.refusedCount.Add(1)
					continue
				}
				time.Sleep(loop.processor.reserveTime(cpuTime) + ioTime)
				slot.Release()
				loop.servedCount.Add(1)
			}
		})
	}
	return loop
}

func TestProcessorLimiterKeepsTheRunQueueShortAtFullThroughput(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		// Without the limiter, the run queue holds 410 ms.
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

func TestProcessorLimiterDoesNotLimitRequestsThatWaitForDisks(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		loop := startClosedLoop(t, 10*time.Microsecond, time.Second)
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			require.Zero(t, loop.limiter.slots.GetOccupancy().QueuedCount)
		}
	})
}

func TestProcessorLimiterRecoversWhileItsSlotsAreHeld(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		delay.Store(int64(time.Second))
		limiter := newProcessorLimiter(1, defaultMaxRequests, func() time.Duration { return time.Duration(delay.Load()) })
		_, err := acquireSlot(t.Context(), limiter)
		require.NoError(t, err)
		time.Sleep(time.Second)
		startTime := time.Now()
		_, err = acquireSlot(t.Context(), limiter)
		require.ErrorIs(t, err, fair.ErrOverloaded)
		assert.Equal(t, maxProcessorWait, time.Since(startTime))

		var waiters sync.WaitGroup
		for range defaultMaxRequests - 1 {
			waiters.Go(func() {
				_, err := acquireSlot(t.Context(), limiter)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		require.EqualValues(t, defaultMaxRequests-1, limiter.slots.GetOccupancy().QueuedCount)
		delay.Store(0)
		waiters.Wait()
	})
}
