package health

import "time"

// A link that loses packets answers most pings in time, above all while requests avoid it. Each
// readmission would delay requests again, so such a peer stays Stuttering until its faults have ended.
const (
	// lossScore is that of a late pong on a connection that has retransmitted. A busy process causes no retransmissions.
	lossScore = 1
	// disconnectionScore is that of a connection that ends in silence, as it does at the first packet above the path's MTU.
	disconnectionScore = 2
	// holdDownScore exceeds the score of one outage.
	holdDownScore = 4
	// The score is reset after faultMemory without a fault, or holdDownDuration once it has reached holdDownScore.
	faultMemory      = 15 * time.Second
	holdDownDuration = 30 * time.Second
)

// faultHistory scores the recent faults of the link to one process. It performs no I/O.
type faultHistory struct {
	score       int
	lastFaultAt time.Duration
}

func (h *faultHistory) addFault(score int, now time.Duration) {
	if !h.isUnreliable(now) && now-h.lastFaultAt > faultMemory {
		h.score = 0
	}
	h.score += score
	h.lastFaultAt = now
}

func (h *faultHistory) isUnreliable(now time.Duration) bool {
	return h.score >= holdDownScore && now-h.lastFaultAt < holdDownDuration
}

func (p *peerState) recordLoss(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.faults.addFault(lossScore, now)
}

func (p *peerState) isUnreliable(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.faults.isUnreliable(now)
}

// updateHoldDown runs at each tick. Beside a second fault the group may need the peer, and the cause may be this server's link.
func (g *group) updateHoldDown(now time.Duration) {
	faultyCount := 0
	for _, peer := range g.members {
		if peer.isUnreliable(now) || peer.isServing.Load() && peer.getState() >= Silent {
			faultyCount++
		}
	}
	for _, peer := range g.members {
		peer.isHeldDown.Store(faultyCount == 1 && peer.isUnreliable(now))
	}
}
