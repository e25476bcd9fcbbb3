package extent

import (
	"time"

	"skerry/internal/cluster/quorum"
)

const (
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

func (s *Service) isResponsive(set, position int) bool {
	return s.transport.Health().IsResponsive(s.findServer(set, position))
}

// selectTargets returns the disks to send a new extent to, and the subset that
// is expected to store it.
func (s *Service) selectTargets(set int) (targets, reliable quorum.Mask) {
	targets = s.sets.Get(set).ResponsivePositions()
	reliable = s.sets.Get(set).WritablePositions() & targets
	if reliable.Count() < s.geometry.WriteQuorum() {
		targets = s.sets.Get(set).AllPositions()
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
