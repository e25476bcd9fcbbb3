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
	windowHeadroom = 16 << 10
	// minWindow lets 15 senders saturate one 1 Gbit/s receiver with 4 ms of queue.
	minWindow = 32 << 10
	// initialWindow applies while the rate is unknown.
	initialWindow = 128 << 10
	maxWindow     = 16 << 20
	// creditsPerWindow is the number of credit requests per window of bytes.
	creditsPerWindow = 4
	minCreditSize    = minWindow / 2

	// rateLifetime is how long a window can stay too large after other senders begin to share the link.
	rateLifetime = 500 * time.Millisecond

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

	deliveredBytes int
	// deliveredAtRequest has deliveredBytes at the time of each unanswered credit request, oldest first.
	deliveredAtRequest []int
	bytesPerSecond     recentSamples[float64]
	roundTrips         recentSamples[time.Duration]
	loss               lossLimit
}

func newSendWindow() sendWindow {
	return sendWindow{
		size:           initialWindow,
		bytesPerSecond: recentSamples[float64]{lifetime: rateLifetime},
		roundTrips:     recentSamples[time.Duration]{lifetime: baseRoundTripLifetime},
		loss:           lossLimit{size: maxWindow},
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
func (w *sendWindow) needsCreditRequest(hasBacklog bool) bool {
	isDue := !hasBacklog || w.unrequested >= w.getLimit()/creditsPerWindow
	return isDue && w.unrequested >= minCreditSize
}

// takeCreditRequest returns the byte count of the credit request that is due, or 0.
func (w *sendWindow) takeCreditRequest(hasBacklog bool) (byteCount int) {
	if !w.needsCreditRequest(hasBacklog) {
		return 0
	}
	w.deliveredAtRequest = append(w.deliveredAtRequest, w.deliveredBytes)
	byteCount = w.unrequested
	w.unrequested = 0
	return byteCount
}

// release returns byteCount bytes of credit, which answers the request of the time requestedAt.
func (w *sendWindow) release(byteCount int, requestedAt, now time.Duration, wallTime time.Time) {
	if len(w.deliveredAtRequest) == 0 {
		return // The peer has answered a request that was never sent.
	}
	w.inFlight = max(w.unrequested, w.inFlight-byteCount)
	w.deliveredBytes += byteCount
	deliveredMeanwhile := w.deliveredBytes - w.deliveredAtRequest[0]
	w.deliveredAtRequest = w.deliveredAtRequest[1:]

	roundTrip := max(now-requestedAt, time.Microsecond)
	w.bytesPerSecond.addSample(float64(deliveredMeanwhile)/roundTrip.Seconds(), now)
	w.observeRoundTrip(roundTrip, now, wallTime)
}

// observeRoundTrip accounts for a credit or pong, and resizes the window.
func (w *sendWindow) observeRoundTrip(roundTrip, now time.Duration, wallTime time.Time) {
	w.roundTrips.addSample(roundTrip, now)
	_, highestRate, hasRate := w.bytesPerSecond.getRange(now)
	w.isDraining = hasRate && time.Duration(wallTime.UnixNano())%drainPeriod < drainDuration
	if !hasRate {
		w.size = initialWindow
		return
	}
	baseRoundTrip, _, _ := w.roundTrips.getRange(now)
	size := int(highestRate*(baseRoundTrip+targetQueueDelay).Seconds()) + windowHeadroom
	w.size = min(max(size, minWindow), maxWindow)
}
