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
	class                  Class
	owner                  fair.Owner
	arrivalTime, startTime time.Time
	// estimate is the disk time that owner has been charged in advance.
	estimate time.Duration
}

// Stop makes waiting and later calls return cause.
func (s *Scheduler) Stop(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopCause = cause
	for class := range ClassCount {
		for s.queues[class].Len() > 0 {
			s.queues[class].Pop(time.Now()).Value <- cause
		}
	}
}

func (s *Scheduler) acquireSlot(ctx context.Context, class Class, mayRefuse bool) (slot, error) {
	if err := ctx.Err(); err != nil {
		return slot{}, err
	}
	now := time.Now()
	acquired := slot{class: class, owner: fair.GetOwner(ctx), arrivalTime: now, startTime: now}
	waiting, err := s.startOrEnqueue(&acquired, mayRefuse)
	if waiting == nil {
		return acquired, err
	}
	if mayRefuse {
		defer time.AfterFunc(maxReadWait, func() { s.expireWaiter(class, waiting) }).Stop()
	}
	select {
	case err = <-waiting.Value:
	case <-ctx.Done():
		if s.removeWaiter(class, waiting) {
			return slot{}, ctx.Err()
		}
		err = <-waiting.Value
	}
	acquired.startTime = time.Now()
	return acquired, err
}

// startOrEnqueue returns neither a waiter nor an error if call may run at once.
func (s *Scheduler) startOrEnqueue(call *slot, mayRefuse bool) (*waiter, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := call.arrivalTime
	queue := &s.queues[call.class]
	call.estimate = max(s.lastServiceTimes[call.class], time.Microsecond)
	queue.MaxWait = maxReadWait
	queue.MaxCredit = creditCallCount * int64(call.estimate)
	switch {
	case s.stopCause != nil:
		return nil, s.stopCause
	case !s.IsRotating() && s.runningCounts[call.class] < policies[call.class].flashConcurrency:
		s.runningCounts[call.class]++
		queue.RecordStart(call.owner, int64(call.estimate), now)
		return nil, nil
	case mayRefuse && s.isProgressingLocked(now) && queue.CheckBacklog(call.owner, now) != nil:
		return nil, fair.ErrOverloaded
	case queue.Len() >= maxQueuedCalls:
		return nil, ErrQueueFull
	}
	waiting := queue.Push(call.owner, int64(call.estimate), make(chan error, 1), now)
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
	if s.isProgressingLocked(now) && s.queues[class].Expire(waiting, now) {
		waiting.Value <- fair.ErrOverloaded
	}
}

// removeWaiter returns false if waiting has already received its result.
func (s *Scheduler) removeWaiter(class Class, waiting *waiter) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queues[class].Remove(waiting)
}

func (s *Scheduler) releaseSlot(held *slot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	serviceTime := now.Sub(getLater(held.startTime, s.lastEndTime))
	s.runningCounts[held.class]--
	s.endTimes[held.class] = now
	s.lastEndTime = now
	s.lastServiceTimes[held.class] = serviceTime
	s.queues[held.class].CorrectCost(held.owner, int64(serviceTime-held.estimate), now)
	s.load.recordCall(held, now)
	s.dispatchLocked(now)
}

func (s *Scheduler) hasForegroundWaiter() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queues[Client].Len()+s.queues[Commit].Len() > 0
}
