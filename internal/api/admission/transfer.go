package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

// A client is slow if the server is waiting for it at the end of an interval in which less than
// minBytesPerInterval moved. That is 1 MiB/s, at which a full gate would saturate 10 Gbit/s.
const (
	rateCheckInterval   = 250 * time.Millisecond
	minBytesPerInterval = 256 << 10
)

// Transfer is the admission of a streamed upload or download. It returns its permit as soon as
// its client proves slow, so that such clients cannot fill a gate. Package extent keeps only
// small buffers for a slow transfer, and package httpserver bounds their number.
type Transfer struct {
	isWaitingForClient atomic.Bool
	intervalBytes      atomic.Int64

	mutex  sync.Mutex // protects permit and timer
	permit permit
	timer  *time.Timer
}

func (t *Transfer) holdPermit(acquired permit) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.permit = acquired
	t.timer = time.AfterFunc(rateCheckInterval, t.checkRate)
}

func (t *Transfer) checkRate() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	movedBytes := t.intervalBytes.Swap(0)
	if movedBytes < minBytesPerInterval && t.isWaitingForClient.Load() {
		t.permit.release()
	}
	if t.permit.gate != nil {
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
	t.permit.release()
	if t.timer != nil {
		t.timer.Stop()
	}
}
