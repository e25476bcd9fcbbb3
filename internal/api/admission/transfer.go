package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/fair"
)

// A client is slow if the server is waiting for it at the end of an interval in which less than
// minBytesPerInterval moved. That is 1 MiB/s, at which a full pool would saturate 10 Gbit/s.
const (
	rateCheckInterval   = 250 * time.Millisecond
	minBytesPerInterval = 256 << 10
)

// Transfer is the admission of a streamed upload or download. It returns its buffers as soon as
// its client proves slow, so that such clients cannot fill a pool. Package extent keeps only
// small buffers for a slow transfer, and package httpserver bounds their number.
type Transfer struct {
	isWaitingForClient atomic.Bool
	intervalBytes      atomic.Int64

	buffers *fair.Permit

	mutex sync.Mutex  // protects timer
	timer *time.Timer // nil after finish
}

func startTransfer(buffers *fair.Permit) *Transfer {
	t := &Transfer{buffers: buffers}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer = time.AfterFunc(rateCheckInterval, t.checkRate)
	return t
}

func (t *Transfer) checkRate() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	movedBytes := t.intervalBytes.Swap(0)
	if movedBytes < minBytesPerInterval && t.isWaitingForClient.Load() {
		t.buffers.Release()
	} else if t.timer != nil {
		t.timer.Reset(rateCheckInterval)
	}
}

// TrackClientIO calls a Read or Write that may wait for the client. t may be nil.
func (t *Transfer) TrackClientIO(move func([]byte) (int, error), p []byte) (int, error) {
	if t == nil {
		return move(p)
	}
	t.isWaitingForClient.Store(true)
	n, err := move(p)
	t.intervalBytes.Add(int64(n))
	t.isWaitingForClient.Store(false)
	return n, err
}

func (t *Transfer) finish() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.timer.Stop()
	t.timer = nil
}
