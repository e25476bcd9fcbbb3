package device

import (
	"sync/atomic"
	"time"
)

// movingAverage smooths durations. Concurrent observations may overwrite each other.
type movingAverage struct{ nanoseconds atomic.Int64 }

func (a *movingAverage) observeSince(start time.Time) {
	const sampleCount = 16
	previous := a.nanoseconds.Load()
	a.nanoseconds.Store(previous + (int64(time.Since(start))-previous)/sampleCount)
}

// Get returns the average.
func (a *movingAverage) Get() time.Duration { return time.Duration(a.nanoseconds.Load()) }

type counters struct {
	Reads, ReadBytes, IndexReads atomic.Uint64
	Writes, WrittenBytes, Fsyncs atomic.Uint64
	CorruptCount, ReclaimedBytes atomic.Uint64
	ReadLatency, FsyncLatency    movingAverage
}
