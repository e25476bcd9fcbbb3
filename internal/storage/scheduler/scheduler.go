// Package scheduler orders all I/O of one disk.
//
// A rotating disk runs one call at a time, because a call in the device's queue can be neither
// overtaken nor cancelled. Any other device runs calls concurrently, up to a limit per Class.
package scheduler

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/fair"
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
)

// Scheduler is safe for concurrent use. The zero value is ready, and assumes flash.
type Scheduler struct {
	isRotating atomic.Bool

	mutex         sync.Mutex
	stopCause     error
	queues        [ClassCount]fair.Queue[chan error]
	runningCounts [ClassCount]int
	// endTimes holds the time at which the latest call of each class returned.
	endTimes [ClassCount]time.Time
	// lastEndTime is the latest of endTimes.
	lastEndTime time.Time
	// lastServiceTimes holds the disk time of the latest call of each class, which estimates that of the next.
	lastServiceTimes  [ClassCount]time.Duration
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
	held, err := s.acquireSlot(ctx, class, false)
	if err != nil {
		return err
	}
	defer s.releaseSlot(&held)
	return call()
}

// Read is Run for size contiguous bytes. It calls read for consecutive ranges of them, between
// which waiting foreground calls may run. A Client read can fail with fair.ErrOverloaded.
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
	held, err := s.acquireSlot(ctx, class, class == Client && start == 0)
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
