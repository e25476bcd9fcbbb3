package device

import (
	"sync/atomic"
	"time"
)

// latencyLifetime keeps an idle disk from being reported as slow for what it did long ago.
const latencyLifetime = time.Minute

// movingAverage smooths durations. Concurrent observations may overwrite each other.
type movingAverage struct{ nanoseconds, lastUnixSeconds atomic.Int64 }

func (a *movingAverage) observeSince(start time.Time) {
	const sampleCount = 16
	now := time.Now()
	previous := a.getAt(now)
	a.nanoseconds.Store(int64(previous + (now.Sub(start)-previous)/sampleCount))
	a.lastUnixSeconds.Store(now.Unix())
}

// Get returns the average, or 0 after latencyLifetime without an observation.
func (a *movingAverage) Get() time.Duration { return a.getAt(time.Now()) }

func (a *movingAverage) getAt(now time.Time) time.Duration {
	if now.Sub(time.Unix(a.lastUnixSeconds.Load(), 0)) > latencyLifetime {
		return 0
	}
	return time.Duration(a.nanoseconds.Load())
}

type counters struct {
	Reads, ReadBytes, IndexReads atomic.Uint64
	IndexLookups, IndexSeeks     atomic.Uint64
	Writes, WrittenBytes, Fsyncs atomic.Uint64
	CorruptCount, ReclaimedBytes atomic.Uint64
	ReadLatency, FsyncLatency    movingAverage
}
