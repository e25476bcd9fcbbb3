package transport

import "time"

const (
	// minWindow lets 15 senders saturate one 1 Gbit/s receiver with 8 ms of queue.
	minWindow     = 64 << 10
	initialWindow = 128 << 10
	maxWindow     = 8 << 20
	// targetQueueDelay is the standing queue above which the window shrinks.
	targetQueueDelay = 4 * time.Millisecond
	// creditsPerWindow is the number of credit requests per window of bytes.
	creditsPerWindow = 4
	// samplesPerRound is the number of round-trip samples per window adjustment.
	// Their minimum reflects a standing queue but not CPU scheduling noise.
	samplesPerRound = 4

	// A queue that never drains would become part of the base round trip and grow
	// without limit. So all connections use minWindow for drainDuration at the
	// start of each drainPeriod of wall-clock time. Clock skew costs only latency.
	drainPeriod   = 5 * time.Second
	drainDuration = 40 * time.Millisecond

	noSample = time.Hour
)

// sendWindow keeps the Bulk and Heal bytes in flight near the bandwidth-delay
// product, because a Control frame cannot overtake bytes that were already sent.
type sendWindow struct {
	size        int
	inFlight    int
	unrequested int // bytes in flight that no credit request covers yet

	limited      bool // the window was full during this round
	sampleCount  int
	roundMinimum time.Duration

	period         int64
	draining       bool
	active         bool             // credit was released during this period
	periodMinimums [2]time.Duration // round trips of the current and previous period
}

func newSendWindow() sendWindow {
	return sendWindow{size: initialWindow, roundMinimum: noSample, periodMinimums: [2]time.Duration{noSample, noSample}}
}

func (w *sendWindow) getLimit() int {
	if w.draining {
		return minWindow
	}
	return w.size
}

func (w *sendWindow) getAvailable() int { return max(0, w.getLimit()-w.inFlight) }

func (w *sendWindow) consume(byteCount int) {
	w.inFlight += byteCount
	w.unrequested += byteCount
	w.limited = w.limited || w.inFlight >= w.size
}

func (w *sendWindow) needsCreditRequest() bool {
	return w.unrequested >= max(w.getLimit()/creditsPerWindow, minWindow/2)
}

// takeCreditRequest returns the byte count of the credit request that is due, or 0.
func (w *sendWindow) takeCreditRequest() (byteCount int) {
	if w.needsCreditRequest() {
		byteCount, w.unrequested = w.unrequested, 0
	}
	return byteCount
}

// observeRoundTrip updates the base round trip. It resets a window that was
// unused for a whole period, because other senders may now share the link.
func (w *sendWindow) observeRoundTrip(roundTrip time.Duration, wallTime time.Time) {
	if period := wallTime.UnixNano() / int64(drainPeriod); period != w.period {
		w.period = period
		w.periodMinimums = [2]time.Duration{noSample, w.periodMinimums[0]}
		if !w.active {
			w.size = initialWindow
		}
		w.active = false
	}
	w.periodMinimums[0] = min(w.periodMinimums[0], roundTrip)
}

// release returns byteCount bytes of credit that was requested roundTrip ago.
func (w *sendWindow) release(byteCount int, roundTrip time.Duration, wallTime time.Time) {
	w.inFlight = max(w.unrequested, w.inFlight-byteCount)
	w.draining = time.Duration(wallTime.UnixNano())%drainPeriod < drainDuration
	w.observeRoundTrip(roundTrip, wallTime)
	w.active = true
	// The first samples of a round were requested under the previous window size.
	w.sampleCount++
	if w.sampleCount > creditsPerWindow {
		w.roundMinimum = min(w.roundMinimum, roundTrip)
	}
	if w.sampleCount < creditsPerWindow+samplesPerRound {
		return
	}

	switch queueDelay := w.roundMinimum - min(w.periodMinimums[0], w.periodMinimums[1]); {
	case queueDelay > 2*targetQueueDelay:
		w.size /= 2
	case queueDelay > targetQueueDelay:
		w.size -= w.size / 8
	case w.limited && queueDelay < targetQueueDelay/4:
		w.size += w.size / 2
	case w.limited:
		w.size += minFragmentSize
	}
	w.size = min(max(w.size, minWindow), maxWindow)
	w.limited, w.sampleCount, w.roundMinimum = false, 0, noSample
}
