// Package wal keeps the write-ahead log of one disk: it appends entries to segment files, commits them
// in groups, and reads them back. Package log defines the entries, and package tablestore their meaning.
package wal

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"skerry/internal/base/worker"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/volume"
)

// Options configures a Log. disk.Options describes the fields.
type Options struct {
	SegmentSize  int64
	GetRoundTrip func() time.Duration
}

// Log is the log of one disk. A start calls RemoveSpare, LoadSegments and DiscardTornTail on one
// goroutine. The Log is then safe for concurrent use, and commits while Run is running.
type Log struct {
	options Options
	volume  *volume.Volume
	device  *device.Device
	probes  singleflight.Group

	commitSignal, prewriteSignal worker.Wakeup
	// droppedTailCount tells a reader that a file may have been truncated during its read.
	droppedTailCount atomic.Uint64

	// mutex protects the following fields. It is never held during I/O or a callback.
	mutex     sync.Mutex
	state     logState
	waiters   []waiter
	lazyTimer *time.Timer
}

// New does no I/O.
func New(v *volume.Volume, options Options) *Log {
	return &Log{
		options: options, volume: v, device: v.Device, commitSignal: worker.NewWakeup(), prewriteSignal: worker.NewWakeup(),
		state: logState{shortenedSegments: map[log.Span]Segment{}},
	}
}

// Run commits groups and pre-writes segments until the device stops. It then fails the pending callbacks.
func (l *Log) Run() {
	var workers sync.WaitGroup
	workers.Go(l.runCommitter)
	workers.Go(l.runPrewriter)
	<-l.device.Stopped
	l.failWaiters() // The workers may be in a hung system call.
	workers.Wait()
}

func (l *Log) failWaiters() {
	l.mutex.Lock()
	waiters := l.waiters
	l.waiters = nil
	if l.lazyTimer != nil {
		l.lazyTimer.Stop()
	}
	l.mutex.Unlock()
	for _, pending := range waiters {
		pending.done(l.device.GetError())
	}
}

// GetEnd returns the position after the last entry, whether that is durable or not.
func (l *Log) GetEnd() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.getEnd()
}

// GetSize returns the size of all segments in bytes.
func (l *Log) GetSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.size
}

// GetPendingSize returns the bytes that wait for a commit.
func (l *Log) GetPendingSize() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.getPendingSize()
}

// CommitsToRotatingDisk reports whether a commit costs a seek.
func (l *Log) CommitsToRotatingDisk() bool {
	return l.device.IsFileRotating(l.FindSegment(math.MaxUint64).Path)
}
