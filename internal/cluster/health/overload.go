package health

import (
	"sync/atomic"
	"time"
)

// A server that lacks CPU time delays all its messages, long before a peer would call it slow.
// It recognizes that by comparing its round trips with those that its group announces, and then announces
// an uptime of 0, which moves its keys to other holders. Only the server itself decides, because gateways
// that disagreed about a holder would compete for its locks. See journal/starved-server.md.
const (
	// A round trip is excessive above overloadPercent of the typical server's plus overloadMargin.
	overloadPercent = 150
	// overloadMargin covers the flush delay, which any busy server adds.
	overloadMargin = 3 * time.Millisecond
	// hardDiskMargin is added on a server with hard disks. Another holder lacks its cache, which costs
	// a GET one more seek. Without it, noisy machines shed so often that the disks saturated.
	hardDiskMargin = 12 * time.Millisecond
	// tailFactor converts the mean excess of a round trip into the delay of the slowest tenth.
	tailFactor = 3
	// A tick with an excessive round trip adds excessWeight to the score, and any other subtracts 1.
	// The score therefore grows while more than a third of the ticks are excessive.
	excessWeight  = 2
	overloadScore = excessWeight * int(time.Second/tickInterval)
	// sheddingDuration is long, because the round trip may be normal only thanks to the shedding.
	sheddingDuration = 30 * time.Second
	// At most 1/maxSheddingDivisor of a group's servers shed their keys, so that the others can carry them.
	maxSheddingDivisor = 4
)

// overloadDetector decides when this server sheds its keys. It performs no I/O.
type overloadDetector struct {
	score int // belongs to the health monitor

	delay           atomic.Int64 // at the latest tick that extended sheddingEnd
	hasHardDisks    atomic.Bool
	medianRoundTrip atomic.Int64
	sheddingEnd     atomic.Int64 // by Detector.stalls
}

// loadSummary summarizes the latest Load of several connected peers.
type loadSummary struct {
	typicalRoundTrip time.Duration // median of their median round trips
	inboundRoundTrip time.Duration // median of their round trips to this server
	peerCount        int
	sheddingCount    int
	overloadDelays   []time.Duration // of the shedding peers that are overloaded
}

// countPrecedingPeers returns the shedding peers, except those with less than half of delay. These then
// exceed the limit of maxSheddingDivisor themselves, and take their keys back within sheddingDuration.
func (l loadSummary) countPrecedingPeers(delay time.Duration) int {
	count := l.sheddingCount
	for _, other := range l.overloadDelays {
		if other < delay/2 {
			count--
		}
	}
	return count
}

func (d *overloadDetector) isShedding(now time.Duration) bool {
	return now < time.Duration(d.sheddingEnd.Load())
}

func (d *overloadDetector) getDelay(now time.Duration) time.Duration {
	if !d.isShedding(now) {
		return 0
	}
	return time.Duration(d.delay.Load())
}

// advanceTick accounts for one tickInterval, and reports whether shedding starts.
func (d *overloadDetector) advanceTick(now, medianRoundTrip time.Duration, load loadSummary) (startsShedding bool) {
	d.medianRoundTrip.Store(int64(medianRoundTrip))
	limit := load.typicalRoundTrip*time.Duration(overloadPercent)/100 + overloadMargin
	if d.hasHardDisks.Load() {
		limit += hardDiskMargin
	}
	// A process that is stopped at intervals sends its own pings while it runs, so only its peers measure the delay.
	roundTrip := max(medianRoundTrip, load.inboundRoundTrip)
	if roundTrip > limit {
		d.score = min(d.score+excessWeight, overloadScore)
	} else {
		d.score = max(d.score-1, 0)
	}
	wasShedding := d.isShedding(now)
	delay := tailFactor * (roundTrip - load.typicalRoundTrip)
	hasSpareCapacity := load.countPrecedingPeers(delay) < (load.peerCount+1)/maxSheddingDivisor
	if d.score < overloadScore || !hasSpareCapacity {
		return false
	}
	d.delay.Store(int64(delay))
	d.sheddingEnd.Store(int64(now + sheddingDuration))
	return !wasShedding
}

// ReportHardDisk states that this server has a hard disk, which makes it expensive to move its keys.
func (d *Detector) ReportHardDisk() { d.overload.hasHardDisks.Store(true) }

// IsOverloaded reports whether server has given up its keys for lack of CPU time. It may be this server.
func (d *Detector) IsOverloaded(server int) bool {
	if server == d.self {
		return d.overload.isShedding(d.stalls.Now())
	}
	load, _ := d.getPeer(server).getLoad()
	return load.overloadDelay > 0
}

// updateOverload runs at each tick.
func (d *Detector) updateOverload() {
	medianRoundTrip := computeMedianRoundTrip(d.listPeers())
	d.typicalRoundTrip.Store(int64(summarizeLoad(d.listPeers()).typicalRoundTrip))
	load := summarizeLoad(d.getPeer(d.self).group.Load().members)
	if !d.overload.advanceTick(d.stalls.Now(), medianRoundTrip, load) {
		return
	}
	d.logger.Warn("server is overloaded, and moves its keys and clients to other servers",
		"round_trip", max(medianRoundTrip, load.inboundRoundTrip), "typical_round_trip", load.typicalRoundTrip)
	for _, peer := range d.listPeers() {
		if connection := peer.connection.Load(); connection != nil {
			connection.link.AnnounceLoad()
		}
	}
}

func summarizeLoad(peers []*peerState) (load loadSummary) {
	roundTrips := make([]time.Duration, 0, len(peers))
	inboundRoundTrips := make([]time.Duration, 0, len(peers))
	for _, peer := range peers {
		if !peer.isConnected() {
			continue
		}
		announced, _ := peer.getLoad()
		roundTrips = append(roundTrips, announced.medianRoundTrip)
		inboundRoundTrips = append(inboundRoundTrips, announced.receiverRoundTrip)
		if announced.uptime == 0 {
			load.sheddingCount++
		}
		if announced.overloadDelay > 0 {
			load.overloadDelays = append(load.overloadDelays, announced.overloadDelay)
		}
	}
	load.peerCount = len(roundTrips)
	load.typicalRoundTrip = computeLowerMedian(roundTrips)
	load.inboundRoundTrip = computeLowerMedian(inboundRoundTrips)
	return load
}

// MedianRoundTrip returns the median of the round trips to the connected peers.
func (d *Detector) MedianRoundTrip() time.Duration {
	return time.Duration(d.overload.medianRoundTrip.Load())
}

// TypicalRoundTrip returns the median of the MedianRoundTrip of the connected peers.
func (d *Detector) TypicalRoundTrip() time.Duration { return time.Duration(d.typicalRoundTrip.Load()) }
