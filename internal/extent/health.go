package extent

import (
	"sync/atomic"
	"time"

	"skerry/internal/cluster/quorum"
)

const (
	// failureMemory is how long a gateway plans extents without a disk that
	// failed or stalled. It keeps sending to the disk, and a success ends this early.
	failureMemory = 10 * time.Second
	// stallMemory is how long reads avoid a stalled disk. It is short, because
	// avoiding a disk multiplies the cost of a read.
	stallMemory = 3 * time.Second

	// pollInterval is how often a waiting operation looks for stalled disks.
	pollInterval = 25 * time.Millisecond
	// stallTimeout is how long a responsive disk may lag behind a write quorum.
	stallTimeout = 750 * time.Millisecond
	// stragglerTimeout replaces stallTimeout for a disk that is unresponsive or not required.
	stragglerTimeout = 100 * time.Millisecond
	// quorumTimeout fails an operation that cannot proceed without stalled
	// disks. S3 clients time out after 30 s.
	quorumTimeout = 20 * time.Second
)

// diskHealth is a gateway's recent experience of one disk. It affects only
// latency and cost, never an answer.
type diskHealth struct {
	failedAt, stalledAt atomic.Pointer[time.Time]
	// lostRaceCount counts the consecutive reads that were still pending when their hedge had completed.
	lostRaceCount atomic.Int32
}

func (h *diskHealth) recordFailure() { h.failedAt.Store(new(time.Now())) }

func (h *diskHealth) recordStall() {
	h.recordFailure()
	h.stalledAt.Store(new(time.Now()))
}

func (h *diskHealth) recordSuccess() {
	h.failedAt.Store(nil)
	h.stalledAt.Store(nil)
}

// isSlow is true until a read of the disk completes in time.
func (h *diskHealth) isSlow() bool { return h.lostRaceCount.Load() >= 2 }

func isWithin(event *time.Time, duration time.Duration) bool {
	return event != nil && time.Since(*event) < duration
}

func (s *Service) isResponsive(set, position int) bool {
	return s.transport.IsResponsive(s.findServer(set, position))
}

func (s *Service) appearsStalled(set, position int) bool {
	health := &s.health[set][position]
	return !s.isResponsive(set, position) || health.isSlow() || isWithin(health.stalledAt.Load(), stallMemory)
}

// isReadable reports whether to read from a disk instead of decoding its shard.
// If more disks appear stalled than parity can replace, the likely cause is this
// server's own pause or overload, which decoding would only worsen.
func (s *Service) isReadable(set, position int) bool {
	if !s.appearsStalled(set, position) {
		return true
	}
	stalledCount := 0
	for other := range s.geometry.DiskCount {
		if s.appearsStalled(set, other) {
			stalledCount++
		}
	}
	return stalledCount > s.geometry.ParityCount
}

// selectTargets returns the disks to send a new extent to, and the subset that
// is expected to store it.
func (s *Service) selectTargets(set int) (targets, reliable quorum.Mask) {
	targets = s.sets[set].ResponsivePositions()
	for position := range targets.Positions() {
		if !isWithin(s.health[set][position].failedAt.Load(), failureMemory) {
			reliable |= quorum.MaskOf(position)
		}
	}
	if reliable.Count() < s.geometry.WriteQuorum() {
		targets = s.sets[set].AllPositions()
	}
	return targets, reliable
}

// round tracks the timing of one request sent to many disks of a set.
type round struct {
	startedAt time.Time
	quorumAt  time.Time // zero until a write quorum has answered
}

// hasLagged reports whether the disks still pending are more than timeout behind
// the quorum. The allowance grows with the quorum's own latency, so that
// overload is not mistaken for a stall.
func (r round) hasLagged(timeout time.Duration) bool {
	return !r.quorumAt.IsZero() && time.Since(r.quorumAt) > timeout+2*r.quorumAt.Sub(r.startedAt)
}

// isStalled reports whether to stop waiting for a disk that is pending in r.
func (s *Service) isStalled(set, position int, r round) bool {
	return r.hasLagged(stallTimeout) || r.hasLagged(stragglerTimeout) && !s.isResponsive(set, position)
}
