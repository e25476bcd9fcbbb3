package client

import (
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/extent/message"
)

// stragglerTimeout replaces message.LagTimeout for a disk that is unresponsive or not required.
const stragglerTimeout = 100 * time.Millisecond

// selectTargets returns the disks to send a new extent to, and the subset that
// is expected to store it.
func (c *Client) selectTargets(set int) (targets, reliable quorum.Mask) {
	targets = c.sets.Get(set).ResponsivePositions()
	reliable = c.sets.Get(set).WritablePositions() & targets
	if reliable.Count() < c.geometry.WriteQuorum() {
		targets = c.sets.Get(set).AllPositions()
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

// isLagging reports whether to stop waiting for a disk that is pending in r.
func (c *Client) isLagging(set, position int, r round) bool {
	return r.hasLagged(message.LagTimeout) || r.hasLagged(stragglerTimeout) && !c.caller.IsResponsive(set, position)
}
