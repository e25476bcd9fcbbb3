// Package scheduler orders all I/O of one disk.
//
// A rotating disk runs one call at a time, because a call in the device's queue can be neither
// overtaken nor cancelled. Any other device runs calls concurrently, up to a limit per Class.
package scheduler

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Class is a kind of I/O.
type Class uint8

const (
	// Client is a small read that a client waits for, index reads included.
	Client Class = iota
	// Commit is a write and sync that clients wait for.
	Commit
	// Bulk is a part of a client's upload or download.
	Bulk
	// Heal is a read or write that restores redundancy.
	Heal
	// Maintenance covers checkpoints, compaction and the preparation of files.
	Maintenance
	// Scrub is a read that verifies stored data.
	Scrub
	// ClassCount is the number of classes.
	ClassCount
)

// isForeground reports whether c determines the latency of small requests.
func (c Class) isForeground() bool { return c == Client || c == Commit }

const (
	// MaxTransferSize is the most bytes that one call should transfer. A hard disk needs about
	// one seek time for them, so they use half of its bandwidth and delay a commit by two seeks.
	MaxTransferSize = 2<<20 + 256<<10
	// maxQueuedCalls bounds the waiting calls of one Class.
	maxQueuedCalls = 4096
)

// ErrQueueFull reports that too many calls of a Class are waiting. The call did not run.
var ErrQueueFull = errors.New("disk queue is full")

// request is a waiting call.
type request struct {
	arrivalTime time.Time
	// result receives nil when the call may run, or the cause of Stop.
	result chan error
}

// Scheduler is safe for concurrent use. The zero value is ready, and assumes flash.
type Scheduler struct {
	isRotating atomic.Bool

	mutex         sync.Mutex
	stopCause     error
	queues        [ClassCount][]*request
	runningCounts [ClassCount]int
	// endTimes holds the time at which the latest call of each class returned.
	endTimes          [ClassCount]time.Time
	anticipationTimer *time.Timer
	load              loadMeter
}

// SetRotating states whether the device is a hard disk. No call may be running or waiting.
func (s *Scheduler) SetRotating(isRotating bool) { s.isRotating.Store(isRotating) }

// IsRotating returns the argument of SetRotating.
func (s *Scheduler) IsRotating() bool { return s.isRotating.Load() }

// Run runs call on the calling goroutine once the device is available to class. It returns without
// running call if ctx ends first. call must not use the Scheduler, or wait for anything that does.
//
// A buffered write reaches the device when it is synced, so both belong in one call.
func (s *Scheduler) Run(ctx context.Context, class Class, call func() error) error {
	held, err := s.acquireSlot(ctx, class)
	if err != nil {
		return err
	}
	defer s.releaseSlot(&held)
	return call()
}

// Read is Run for size contiguous bytes. It calls read for consecutive ranges of them, between
// which waiting foreground calls may run.
func (s *Scheduler) Read(ctx context.Context, class Class, size int, read func(start, end int) error) error {
	for start := 0; start < size; {
		var err error
		start, err = s.readUntilPreempted(ctx, class, start, size, read)
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Scheduler) readUntilPreempted(ctx context.Context, class Class, start, size int, read func(start, end int) error) (end int, err error) {
	held, err := s.acquireSlot(ctx, class)
	if err != nil {
		return start, err
	}
	defer s.releaseSlot(&held)
	maxReadSize := policies[class].maxReadSize
	for {
		// Ranges of equal size leave no short remainder that would cost a seek of its own.
		rangeCount := (size - start + maxReadSize - 1) / maxReadSize
		end = start + (size-start)/rangeCount
		if err := read(start, end); err != nil {
			return start, err
		}
		if end == size || s.hasForegroundWaiter() {
			return end, nil
		}
		start = end
	}
}

// Stop makes waiting and later calls return cause.
func (s *Scheduler) Stop(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stopCause = cause
	for class, queue := range s.queues {
		for _, waiting := range queue {
			waiting.result <- cause
		}
		s.queues[class] = nil
	}
}

// slot is the permission to run one call.
type slot struct {
	class                  Class
	arrivalTime, startTime time.Time
}

func (s *Scheduler) acquireSlot(ctx context.Context, class Class) (slot, error) {
	if err := ctx.Err(); err != nil {
		return slot{}, err
	}
	now := time.Now()
	acquired := slot{class: class, arrivalTime: now, startTime: now}
	waiting, err := s.startOrEnqueue(class, now)
	if waiting == nil {
		return acquired, err
	}
	select {
	case err = <-waiting.result:
	case <-ctx.Done():
		if s.removeRequest(class, waiting) {
			return slot{}, ctx.Err()
		}
		err = <-waiting.result
	}
	acquired.startTime = time.Now()
	return acquired, err
}

// startOrEnqueue returns a nil request and no error if the call may run at once.
func (s *Scheduler) startOrEnqueue(class Class, now time.Time) (*request, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.stopCause != nil:
		return nil, s.stopCause
	case len(s.queues[class]) >= maxQueuedCalls:
		return nil, ErrQueueFull
	case !s.IsRotating() && s.runningCounts[class] < policies[class].flashConcurrency:
		s.runningCounts[class]++
		return nil, nil
	}
	waiting := &request{arrivalTime: now, result: make(chan error, 1)}
	s.queues[class] = append(s.queues[class], waiting)
	s.dispatchLocked(now)
	return waiting, nil
}

// removeRequest returns false if waiting has already received its result.
func (s *Scheduler) removeRequest(class Class, waiting *request) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.queues[class], waiting)
	if index < 0 {
		return false
	}
	s.queues[class] = slices.Delete(s.queues[class], index, index+1)
	return true
}

func (s *Scheduler) releaseSlot(held *slot) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runningCounts[held.class]--
	s.endTimes[held.class] = now
	s.load.recordCall(held, now)
	s.dispatchLocked(now)
}

func (s *Scheduler) hasForegroundWaiter() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queues[Client])+len(s.queues[Commit]) > 0
}
