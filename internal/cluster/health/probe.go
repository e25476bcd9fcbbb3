package health

import "time"

const (
	// piggybackPingInterval spaces the pings that share a write with calls.
	piggybackPingInterval = 25 * time.Millisecond
	// idlePingInterval exceeds the interval of lease refreshes, whose writes
	// therefore carry all pings of a healthy cluster.
	idlePingInterval = 350 * time.Millisecond
	// stallTimeout is the silence after which requests avoid a peer. A false alarm costs only a
	// change of holders, which takes less time than that.
	stallTimeout = 150 * time.Millisecond
	// silenceTimeout applies to an unanswered ping when nothing else arrives, and
	// pongTimeout when other frames do, as in a one-way partition.
	silenceTimeout    = 250 * time.Millisecond
	pongTimeout       = time.Second
	disconnectTimeout = 5 * time.Second

	// A peer is slow after its round trip has exceeded slowMargin plus slowFactor
	// times its group's median for slowDuration, and until it falls below 3/4 of that.
	slowFactor   = 4
	slowMargin   = 50 * time.Millisecond
	slowDuration = 500 * time.Millisecond
	// recoveryPongCount is the number of timely pongs that end silence.
	recoveryPongCount = 3
	// A stall is a silence of twice slowMargin and twice slowFactor times the median. A peer
	// stutters from its stutterStallCount-th stall until stallMemory passes without one.
	stutterStallCount = 3
	stallMemory       = 3 * time.Second
	// smoothingDivisor is the inverse weight of a new round-trip sample.
	smoothingDivisor = 4
)

type pingState uint8

const (
	pingAnswered pingState = iota
	pingRequested
	pingSent
)

// probe derives the health of one connection from pings. It performs no I/O.
type probe struct {
	state       pingState
	lastPongAt  time.Duration
	roundTrip   time.Duration // smoothed
	sampleSum   time.Duration // of the round trips since takeMeanRoundTrip
	sampleCount int
	// hasUnprobedCall is set if calls were sent too soon after a pong to carry a ping.
	hasUnprobedCall bool

	stateAge   time.Duration // since the last pong, or the start of the unanswered ping
	silenceAge time.Duration // with an unanswered ping and no input
	slowAge    time.Duration // with a round trip above the limit
	// missingPongCount is positive while the peer counts as silent.
	missingPongCount int

	stallCount int
	stallAge   time.Duration // since the end of the latest stall

	remainingWatchTime time.Duration // see WatchForStalls
}

// takePing reports whether the batch being written must include a ping. With
// calls pending a reply is expected anyway, so the pong needs no extra write.
func (p *probe) takePing(now time.Duration, hasCalls bool) bool {
	if p.state == pingAnswered && hasCalls && now-p.lastPongAt >= piggybackPingInterval {
		p.state = pingRequested
		p.stateAge = 0
	}
	if p.state != pingRequested {
		p.hasUnprobedCall = hasCalls
		return false
	}
	p.state = pingSent
	p.hasUnprobedCall = false
	return true
}

// probePendingCalls precedes advanceTick. Without further traffic, a stall would otherwise
// delay such calls until the next idle ping.
func (p *probe) probePendingCalls(hasCalls bool) {
	if p.state == pingAnswered && hasCalls && p.hasUnprobedCall {
		p.state = pingRequested
		p.stateAge = 0
		p.silenceAge = -tickInterval // The ping leaves at the end of this tick.
	}
}

func (p *probe) recordPong(sample, now time.Duration) {
	// Time beyond the observed ticks was this process's own pause.
	sample = min(max(sample, 0), p.stateAge+tickInterval, pongTimeout)
	if p.roundTrip == 0 {
		p.roundTrip = sample
	}
	p.roundTrip += (sample - p.roundTrip) / smoothingDivisor
	if p.sampleCount == 0 {
		p.sampleSum = 0
	}
	p.sampleSum += sample
	p.sampleCount++
	p.state, p.lastPongAt, p.stateAge, p.silenceAge = pingAnswered, now, 0, 0
	p.missingPongCount = max(0, p.missingPongCount-1)
}

// takeMeanRoundTrip repeats its result if no pong has arrived. Unlike roundTrip, it forgets a single pause at once.
func (p *probe) takeMeanRoundTrip() time.Duration {
	p.sampleSum /= time.Duration(max(p.sampleCount, 1))
	p.sampleCount = 0
	return p.sampleSum
}

// advanceTick accounts for one tickInterval. received states whether any bytes
// arrived during it.
func (p *probe) advanceTick(received bool, medianRoundTrip time.Duration) State {
	p.stateAge += tickInterval
	p.silenceAge += tickInterval
	if received || p.state == pingAnswered {
		p.silenceAge = 0
	}
	limit := slowMargin + slowFactor*medianRoundTrip
	if p.state != pingAnswered {
		if p.stateAge >= disconnectTimeout {
			return Disconnected
		}
		if p.silenceAge >= max(silenceTimeout, limit) || p.stateAge >= max(pongTimeout, limit) {
			p.missingPongCount = recoveryPongCount
		}
	}
	isStalled := p.state != pingAnswered && p.silenceAge >= 2*slowMargin && p.silenceAge >= 2*slowFactor*medianRoundTrip
	p.countStalls(isStalled)
	if p.slowAge >= slowDuration {
		limit -= limit / 4
	}
	p.slowAge += tickInterval
	if p.roundTrip <= limit {
		p.slowAge = 0
	}

	// Only a ping that is sent early in a stall reveals it. With occasional pings, servers
	// would disagree for many seconds about a peer that stutters.
	suspected := p.missingPongCount > 0 || p.slowAge > 0 || p.stallCount > 0 || p.remainingWatchTime > 0
	p.remainingWatchTime = max(0, p.remainingWatchTime-tickInterval)
	if p.state == pingAnswered && (suspected || p.stateAge >= idlePingInterval) {
		p.state, p.stateAge = pingRequested, 0
	}
	switch {
	case p.missingPongCount > 0:
		return Silent
	case p.slowAge >= slowDuration:
		return Slow
	case p.stallCount >= stutterStallCount:
		return Stuttering
	case isStalled && p.silenceAge >= stallTimeout && p.stateAge > stallTimeout: // The first tick began before the ping.
		return Stalled
	default:
		return Healthy
	}
}

// countStalls accounts for one tickInterval.
func (p *probe) countStalls(isStalled bool) {
	switch {
	case p.slowAge >= slowDuration:
		p.stallCount = 0 // Every ping of a slow peer resembles a stall.
	case isStalled && (p.stallAge > 0 || p.stallCount == 0):
		p.stallCount, p.stallAge = p.stallCount+1, 0
	case isStalled:
	case p.stallAge >= stallMemory:
		p.stallCount = 0
	default:
		p.stallAge += tickInterval
	}
}
