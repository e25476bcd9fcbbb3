// Package scheduler orders all I/O of one disk.
//
// A hard disk is shared by measured disk time, among classes (policy.go) and among the owners within
// each (queue.go). Any other device runs calls concurrently, up to a limit per Class.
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
	// Sweep is a read that verifies stored data.
	Sweep
	// ClassCount is the number of classes.
	ClassCount
)

// transferClasses are the classes whose calls are long, and for which no small request waits.
var transferClasses = []Class{Bulk, Heal, Maintenance, Sweep}

const (
	// MaxTransferSize is the most bytes that one call should transfer. A hard disk needs about
	// one seek time for them, so they use half of its bandwidth and delay a commit by two seeks.
	MaxTransferSize = 2<<20 + 256<<10
	// sliceSize is the unit of a long read on a hard disk, whose read-ahead covers the pause between two. The kernel
	// would split a larger one into several commands, which the drive may serve out of order, with a seek each.
	sliceSize = 1 << 20
	// The last maxRestSize bytes of a long read take less time than the seek that would return to them, so it does not yield there.
	maxRestSize = 5 << 19
)

// Scheduler is safe for concurrent use. The zero value is ready, and assumes flash.
type Scheduler struct {
	isRotating atomic.Bool
	// taskDiskTimes holds nanoseconds.
	taskDiskTimes [fair.TaskCount]atomic.Int64

	mutex        sync.Mutex
	stopCause    error
	classes      [ClassCount]classState
	runningCount int
	readers      readerTable
	headStart    headStart
	healingScale float64
	// lastClass is that of the latest call that left a queue.
	lastClass Class
	// lastEndTime is the time at which the latest call returned.
	lastEndTime                  time.Time
	load                         loadMeter
	readSlowness, commitSlowness slownessDetector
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
	held, err := s.acquireSlot(ctx, class, false, false)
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
	held, err := s.acquireSlot(ctx, class, class == Client && start == 0, start > 0)
	if err != nil {
		return start, err
	}
	defer s.releaseSlot(&held)
	for {
		end = size
		if s.IsRotating() {
			end = min(start+sliceSize, size)
		}
		if err := read(start, end); err != nil {
			return start, err
		}
		if end == size || s.mustYield(class, size-end) {
			return end, nil
		}
		held.hasSeveralSlices = true
		start = end
	}
}
