package transport

import "time"

// On a link of about 10 Mbit/s, minWindow from each source of a rebuild overflows the queue, and repeated
// retransmission timeouts let leases expire. The window of healing may therefore fall below minWindow. That needs both
// a late credit and heavy loss, because a server that lacks CPU time also delays credits. See journal/rebuild-expires-leases.md.
const (
	// slowLinkQueueDelay replaces targetQueueDelay on a slow link. A credit is late if it exceeds the base round trip by more.
	slowLinkQueueDelay = 20 * time.Millisecond
	// minSlowLinkWindow lets 15 senders saturate one 10 Mbit/s receiver with 50 ms of queue.
	minSlowLinkWindow = 4 << 10
	// slowLinkLifetime is how long a link counts as slow after its latest late credit.
	slowLinkLifetime = time.Minute
)

// slowLinkLimit is the window of healing on a link whose queue has overflowed at a low rate. It performs no I/O.
type slowLinkLimit struct {
	size      int // 0 unless the link is slow
	expiresAt time.Duration
	previous  tcpCounters // at the latest late credit
}

// observeSlowLink follows release with the same requestedAt and now. It calls readCounters only for a late credit.
func (w *sendWindow) observeSlowLink(requestedAt, now time.Duration, readCounters func() tcpCounters) {
	baseRoundTrip, _, _ := w.roundTrips.getRange(now)
	limit, maxRoundTrip := &w.slowLink, baseRoundTrip+slowLinkQueueDelay
	if !w.hasBulkBacklog && now-requestedAt > maxRoundTrip {
		counters := readCounters()
		if counters.hasHeavyLossSince(limit.previous) || now < limit.expiresAt {
			limit.expiresAt = now + slowLinkLifetime
		}
		limit.previous = counters
	}
	limit.size = 0
	if now < limit.expiresAt && !w.hasBulkBacklog {
		_, rate, _ := w.healBytesPerSecond.getRange(now)
		limit.size = max(int(rate*maxRoundTrip.Seconds()), minSlowLinkWindow)
	}
}
