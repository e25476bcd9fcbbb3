package transport

import (
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"
)

// The candidate flow controls are selected by SKERRY_FLOW_CONTROL="DESIGN VALUE MEMORY_MS RTO_MS" for
// their comparison in journal/transport-flow-control.md. DESIGN is delay (the default), fixed (VALUE
// KiB), rate or budget (a queue of VALUE ms).
var candidate = func() (c struct {
	design                    string
	value, memory, minRTOMsec int
}) {
	c.design = "delay"
	_, _ = fmt.Sscan(os.Getenv("SKERRY_FLOW_CONTROL"), &c.design, &c.value, &c.memory, &c.minRTOMsec)
	return c
}()

// rateFilter is the highest rate of about the last candidate.memory.
type rateFilter struct {
	maximums  [4]float64
	slotStart time.Time
}

func (f *rateFilter) addSample(bytesPerSecond float64, now time.Time) (maximum float64) {
	if now.Sub(f.slotStart) > time.Duration(candidate.memory)*time.Millisecond/4 {
		copy(f.maximums[1:], f.maximums[:])
		f.maximums[0], f.slotStart = 0, now
	}
	f.maximums[0] = max(f.maximums[0], bytesPerSecond)
	return slices.Max(f.maximums[:])
}

// receiveBudget divides a server's highest recent receive rate among its active senders.
type receiveBudget struct {
	mutex                  sync.Mutex
	filter                 rateFilter
	rate                   float64
	intervalStart          time.Time
	byteCount, senderCount int
	senders                map[int]bool
}

// grantShare returns 6 times the binary logarithm of the rate of peer.
func (b *receiveBudget) grantShare(peer, byteCount int) Method {
	if candidate.design != "budget" {
		return 0
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if elapsed := now.Sub(b.intervalStart); elapsed > 20*time.Millisecond {
		b.rate = b.filter.addSample(float64(b.byteCount)/elapsed.Seconds(), now)
		b.intervalStart, b.byteCount, b.senderCount, b.senders = now, 0, len(b.senders), map[int]bool{}
	}
	b.byteCount += byteCount
	b.senders[peer] = true
	return Method(math.Round(6 * math.Log2(1+b.rate/float64(max(b.senderCount, len(b.senders))))))
}

func (w *sendWindow) resizeByCandidate(byteCount int, roundTrip time.Duration, now time.Time) {
	w.deliveredBytes += byteCount
	if len(w.deliveredAtRequest) == 0 {
		return
	}
	rate := w.filter.addSample(float64(w.deliveredBytes-w.deliveredAtRequest[0])/max(roundTrip, time.Microsecond).Seconds(), now)
	w.deliveredAtRequest = w.deliveredAtRequest[1:]
	if candidate.design == "budget" {
		rate = math.Exp2(float64(w.share) / 6)
	}
	horizon := min(w.periodMinimums[0], w.periodMinimums[1]) + time.Duration(candidate.value)*time.Millisecond
	w.size = min(max(int(rate*horizon.Seconds())+minWindow/2, minWindow), maxWindow)
	if candidate.design == "fixed" {
		w.size, w.draining = candidate.value<<10, false
	}
}
