// Package inflight limits the bytes of background requests to what arrives well before their timeout.
package inflight

import (
	"context"
	"sync"
	"time"
)

// idleTargetCount is the idle time, in multiples of the target latency, after which a Window forgets its size.
const idleTargetCount = 10

// Window grows while requests take less than its target latency, and shrinks while they take more, by up to
// their size. It thus doubles in each round trip on an idle link, and settles at the bytes that a
// saturated one delivers in the target latency. It is safe for concurrent use.
type Window struct {
	minSize       int
	targetLatency time.Duration

	mutex          sync.Mutex
	size, inFlight int
	lastRelease    time.Time
	released       chan struct{} // closed and replaced whenever inFlight falls
}

// NewWindow returns a Window that starts at minSize bytes.
func NewWindow(minSize int, targetLatency time.Duration) *Window {
	return &Window{minSize: minSize, targetLatency: targetLatency, size: minSize, released: make(chan struct{})}
}

// Acquire waits until the window has any room, and then admits the number of bytes that selectBytes returns for the
// window's size. The caller must call finish when they have arrived. A request that has taken twice
// the target latency leaves the window early, so that one stalled source does not block the others.
func (w *Window) Acquire(ctx context.Context, selectBytes func(windowSize int) int) (finish func(), err error) {
	w.mutex.Lock()
	for w.inFlight >= w.size {
		released := w.released
		w.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		w.mutex.Lock()
	}
	defer w.mutex.Unlock()
	if w.inFlight == 0 && time.Since(w.lastRelease) > idleTargetCount*w.targetLatency {
		w.size = w.minSize
	}
	byteCount, startTime := selectBytes(w.size), time.Now()
	w.inFlight += byteCount
	// A window that is mostly empty shows nothing about a larger one.
	mayGrow := 2*w.inFlight >= w.size
	release := sync.OnceFunc(func() { w.release(byteCount, time.Since(startTime), mayGrow) })
	timer := time.AfterFunc(2*w.targetLatency, release)
	return func() {
		timer.Stop()
		release()
	}, nil
}

// GetSize returns the bytes that the window currently admits.
func (w *Window) GetSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.size
}

func (w *Window) release(byteCount int, latency time.Duration, mayGrow bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if gain := max(-1, 1-float64(latency)/float64(w.targetLatency)); gain < 0 || mayGrow {
		w.size = max(w.minSize, w.size+int(gain*float64(byteCount)))
	}
	w.inFlight -= byteCount
	w.lastRelease = time.Now()
	close(w.released)
	w.released = make(chan struct{})
}
