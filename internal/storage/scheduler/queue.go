package scheduler

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/fair"
)

const (
	// maxQueuedCalls bounds the waiting calls of one Class.
	maxQueuedCalls = 4096
	// maxReadWait is the fair.Queue.MaxWait of Client reads. It leaves a client time for its retries.
	maxReadWait = time.Second
	// creditCallCount is the number of calls with which an owner below its share overtakes the others.
	creditCallCount = 10
)

// ErrQueueFull reports that too many calls of a Class are waiting. The call did not run.
var ErrQueueFull = errors.New("disk queue is full")

// waiter is a queued call. Its channel receives nil when the call may run, or else the reason why it may not.
type waiter = fair.Entry[chan error]

// slot is the permission to run one call.
type slot struct {
	class     Class
	owner     fair.Owner
	startTime time.Time
	// estimate is the disk time that owner has been charged in advance.
	estimate         time.Duration
	hasSeveralSlices bool
}

// classState holds the calls of one Class. Scheduler.mutex protects it.
type classState struct {
	queue        fair.Queue[chan error]
	runningCount int
	// endTime is the time at which the latest call returned.
	endTime time.Time
	// meanDiskTime is a moving average of the time for which a call occupies the device.
	meanDiskTime time.Duration
}

func (c *classState) isWaiting() bool { return c.queue.Len() > 0 }

func (c *classState) hasRunSince(startTime time.Time) bool {
	return c.runningCount > 0 || c.endTime.After(startTime)
}

func (c *classState) recordCall(call *slot, diskTime time.Duration, now time.Time) {
	const sampleCount = 16
	c.endTime = now
	c.queue.CorrectCost(call.owner, int64(diskTime-call.estimate), now)
	// Without a bound, one call during a stall of the process would postpone the next ones for seconds.
	maxSample := 4*c.meanDiskTime + slowReadTime
	c.meanDiskTime += (min(diskTime, maxSample) - c.meanDiskTime) / sampleCount
}

// Stop makes waiting and later calls return cause.
func (s *Scheduler) Stop(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopCause = cause
	for class := range ClassCount {
		for s.classes[class].queue.Len() > 0 {
			s.classes[class].queue.Pop(time.Now()).Value <- cause
		}
	}
}

// acquireSlot takes isResumed for the rest of a read that has yielded.
func (s *Scheduler) acquireSlot(ctx context.Context, class Class, mayRefuse, isResumed bool) (slot, error) {
	if err := ctx.Err(); err != nil {
		return slot{}, err
	}
	acquired := slot{class: class, owner: fair.GetOwner(ctx), startTime: time.Now()}
	waiting, err := s.startOrEnqueue(&acquired, mayRefuse, isResumed)
	if waiting == nil {
		return acquired, err
	}
	if mayRefuse {
		defer time.AfterFunc(maxReadWait, func() { s.expireWaiter(class, waiting) }).Stop()
	}
	select {
	case err = <-waiting.Value:
	case <-ctx.Done():
		if err = ctx.Err(); !s.removeWaiter(class, waiting) {
			err = <-waiting.Value
		}
	}
	if err != nil {
		s.abandonSlot(&acquired)
		return slot{}, err
	}
	acquired.startTime = time.Now()
	return acquired, nil
}

// startOrEnqueue returns neither a waiter nor an error if call may run at once.
func (s *Scheduler) startOrEnqueue(call *slot, mayRefuse, isResumed bool) (*waiter, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := call.startTime
	queue := &s.classes[call.class].queue
	call.estimate = max(s.classes[call.class].meanDiskTime, time.Microsecond)
	queue.MaxWait = maxReadWait
	queue.MaxCredit = creditCallCount * int64(call.estimate)
	switch {
	case s.stopCause != nil:
		return nil, s.stopCause
	case !s.IsRotating() && s.hasRoomLocked(call.class, now):
		s.countRunningLocked(call.class, 1)
		queue.RecordStart(call.owner, int64(call.estimate), now)
		return nil, nil
	case mayRefuse && s.isProgressingLocked(now) && queue.CheckBacklog(call.owner, now) != nil:
		return nil, fair.ErrOverloaded
	case queue.Len() >= maxQueuedCalls:
		return nil, ErrQueueFull
	}
	s.countReadsLocked(call, 1, now)
	waiting := queue.Push(call.owner, int64(call.estimate), make(chan error, 1), now)
	if isResumed {
		// The owner's next read often begins where this one ends, and then needs no seek.
		queue.MoveToFront(waiting)
	}
	s.dispatchLocked(now)
	return waiting, nil
}

// isProgressingLocked reports whether a backlog is due to demand, and not to a hung device. A refusal
// reaches the client, whereas other disks replace a read that is late.
func (s *Scheduler) isProgressingLocked(now time.Time) bool {
	return now.Sub(s.lastEndTime) < maxReadWait/4
}

func (s *Scheduler) expireWaiter(class Class, waiting *waiter) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isProgressingLocked(now) && s.classes[class].queue.Expire(waiting, now) {
		waiting.Value <- fair.ErrOverloaded
	}
}

// removeWaiter returns false if waiting has already received its result.
func (s *Scheduler) removeWaiter(class Class, waiting *waiter) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.classes[class].queue.Remove(waiting)
}

func (s *Scheduler) startNextLocked(class Class, now time.Time) {
	s.countRunningLocked(class, 1)
	s.lastClass = class
	s.classes[class].queue.Pop(now).Value <- nil
}

func (s *Scheduler) countRunningLocked(class Class, difference int) {
	s.classes[class].runningCount += difference
	s.runningCount += difference
}

func (s *Scheduler) countReadsLocked(call *slot, difference int, now time.Time) {
	if call.class == Client && s.IsRotating() {
		s.readers.countReads(call.owner, difference, now)
	}
}

// abandonSlot takes a call that has left its queue without running.
func (s *Scheduler) abandonSlot(call *slot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.countReadsLocked(call, -1, time.Now())
}

func (s *Scheduler) releaseSlot(held *slot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	// Until the previous call returned, this one only waited in the device's queue.
	diskTime := now.Sub(getLater(held.startTime, s.lastEndTime))
	s.lastEndTime = now
	s.countRunningLocked(held.class, -1)
	s.countReadsLocked(held, -1, now)
	s.classes[held.class].recordCall(held, diskTime, now)
	s.load.recordCall(held.class, diskTime, now)
	if held.owner < fair.TaskCount {
		s.taskDiskTimes[held.owner].Add(int64(diskTime))
	}
	s.judgeCallLocked(held, diskTime, now)
	s.dispatchLocked(now)
}
