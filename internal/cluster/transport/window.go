package transport

import "time"

// A Control frame cannot overtake bytes that were already sent, and TCP fills any queue on the path.
// The Bulk and Heal bytes in flight are therefore limited to what the connection delivers, at its
// highest recent rate, in the base round trip plus targetQueueDelay. The rates of all connections
// through a saturated link add up to its capacity, so its queue stays near targetQueueDelay however
// many there are. Jitter lowers only some of the samples, and leaves the highest one.
// See journal/transport-flow-control.md.
const (
	targetQueueDelay = 4 * time.Millisecond
	// windowHeadroom is added to every window. It lets a slow connection gain on faster ones until all are equal.
	windowHeadroom = 8 << 10
	// minWindow lets 15 senders saturate one 1 Gbit/s receiver with 4 ms of queue.
	minWindow = 32 << 10
	// initialWindow applies while the rate is unknown.
	initialWindow = 128 << 10
	maxWindow     = 16 << 20
	// creditsPerWindow is the number of credit requests per window of bytes.
	creditsPerWindow = 4
	minCreditSize    = minWindow / 2

	// A server that lacks CPU time delays every round trip, and a smaller window only slows it further. Unlike a
	// queue, which drains gradually, it makes the round trip fall often and far. Each second of the average fall
	// adds jitterHeadroomRate bytes to the window, up to maxJitterHeadroom.
	jitterHeadroomRate = 125_000_000
	maxJitterHeadroom  = 256 << 10
	// jitterSampleCount is the inverse weight of a new sample in that average.
	jitterSampleCount = 32

	// rateLifetime is how long a window can stay too large after other senders begin to share the link.
	rateLifetime = 300 * time.Millisecond
	// healRateLifetime replaces it while only Heal bytes wait. Their window follows a falling rate at once, which
	// keeps lease refreshes fast and leaves a part of a jittery link unused.
	healRateLifetime = 20 * time.Millisecond

	// A queue that never drains would become part of the base round trip and grow
	// without limit. So all connections use minWindow for drainDuration at the
	// start of each drainPeriod of wall-clock time. Clock skew costs only latency.
	drainPeriod           = 5 * time.Second
	drainDuration         = 40 * time.Millisecond
	baseRoundTripLifetime = 2 * drainPeriod
)

// sendWindow limits the Bulk and Heal bytes that one connection has in flight. It performs no I/O.
type sendWindow struct {
	size        int
	isDraining  bool
	inFlight    int
	unrequested int // bytes in flight that no credit request covers yet

	deliveredBytes     int
	requests           []creditRequest // unanswered, oldest first
	bytesPerSecond     recentSamples[float64]
	healBytesPerSecond recentSamples[float64]
	isHealOnly         bool // at the latest answered request
	roundTrips         recentSamples[time.Duration]
	loss               lossLimit

	lastCreditRoundTrip time.Duration
	jitter              time.Duration // average fall from one credit's round trip to the next
}

// backlog states which classes have bytes that wait for the window.
type backlog struct{ hasBulk, hasHeal bool }

func (b backlog) isEmpty() bool { return !b.hasBulk && !b.hasHeal }

// creditRequest is the sender's state at the time of a request.
type creditRequest struct {
	deliveredBytes int
	waiting        backlog
}

func newSendWindow() sendWindow {
	return sendWindow{
		size:               initialWindow,
		bytesPerSecond:     recentSamples[float64]{lifetime: rateLifetime},
		healBytesPerSecond: recentSamples[float64]{lifetime: healRateLifetime},
		roundTrips:         recentSamples[time.Duration]{lifetime: baseRoundTripLifetime},
		loss:               lossLimit{size: maxWindow},
	}
}

func (w *sendWindow) getLimit() int {
	if w.isDraining {
		return minWindow
	}
	return min(w.size, w.loss.size)
}

func (w *sendWindow) getAvailable() int { return max(0, w.getLimit()-w.inFlight) }

func (w *sendWindow) consume(byteCount int) {
	w.inFlight += byteCount
	w.unrequested += byteCount
}

// needsCreditRequest also covers the last bytes of a burst. A later request would count them as delivered in its own round trip.
func (w *sendWindow) needsCreditRequest(waiting backlog) bool {
	isDue := waiting.isEmpty() || w.unrequested >= w.getLimit()/creditsPerWindow
	return isDue && w.unrequested >= minCreditSize
}

// takeCreditRequest returns the byte count of the credit request that is due, or 0.
func (w *sendWindow) takeCreditRequest(waiting backlog) (byteCount int) {
	if !w.needsCreditRequest(waiting) {
		return 0
	}
	w.requests = append(w.requests, creditRequest{deliveredBytes: w.deliveredBytes, waiting: waiting})
	byteCount = w.unrequested
	w.unrequested = 0
	return byteCount
}

// release returns byteCount bytes of credit, which answers the request of the time requestedAt.
func (w *sendWindow) release(byteCount int, requestedAt, now time.Duration, wallTime time.Time) {
	if len(w.requests) == 0 {
		return // The peer has answered a request that was never sent.
	}
	w.inFlight = max(w.unrequested, w.inFlight-byteCount)
	w.deliveredBytes += byteCount
	request := w.requests[0]
	w.requests = w.requests[1:]

	roundTrip := max(now-requestedAt, time.Microsecond)
	rate := float64(w.deliveredBytes-request.deliveredBytes) / roundTrip.Seconds()
	w.bytesPerSecond.addSample(rate, now)
	w.healBytesPerSecond.addSample(rate, now)
	w.isHealOnly = request.waiting == backlog{hasHeal: true}
	w.observeJitter(roundTrip, request.waiting)
	w.observeRoundTrip(roundTrip, now, wallTime)
}

// observeJitter counts a fall only while Bulk bytes wait. Any queue drains between two bursts,
// and healing alone does not justify the latency that the headroom costs.
func (w *sendWindow) observeJitter(roundTrip time.Duration, waiting backlog) {
	fall := max(0, w.lastCreditRoundTrip-roundTrip)
	w.jitter += (fall - w.jitter) / jitterSampleCount
	w.lastCreditRoundTrip = roundTrip
	if !waiting.hasBulk {
		w.lastCreditRoundTrip = 0
	}
}

// observeRoundTrip accounts for a credit or pong, and resizes the window.
func (w *sendWindow) observeRoundTrip(roundTrip, now time.Duration, wallTime time.Time) {
	w.roundTrips.addSample(roundTrip, now)
	_, highestRate, hasRate := w.bytesPerSecond.getRange(now)
	if w.isHealOnly {
		_, highestRate, _ = w.healBytesPerSecond.getRange(now)
	}
	w.isDraining = hasRate && time.Duration(wallTime.UnixNano())%drainPeriod < drainDuration
	if !hasRate {
		w.size = initialWindow
		return
	}
	baseRoundTrip, _, _ := w.roundTrips.getRange(now)
	jitterHeadroom := min(int(w.jitter.Seconds()*jitterHeadroomRate), maxJitterHeadroom)
	size := int(highestRate*(baseRoundTrip+targetQueueDelay).Seconds()) + windowHeadroom + jitterHeadroom
	w.size = min(max(size, minWindow), maxWindow)
}
