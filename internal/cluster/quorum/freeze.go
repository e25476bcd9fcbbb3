package quorum

import (
	"context"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/cluster/clock"
)

// clockWitnessCount lets one peer be paused. If both are, the periodic samples of the others confirm the clock.
const clockWitnessCount = 2

// ConfirmClock waits until the stall.Monitor of this server includes every freeze before timestamp, one of its
// times. That takes at most one round trip. It also returns nil once the set has no responsive write quorum,
// because a peer reveals a freeze before it becomes responsive again.
func (s *Set) ConfirmClock(ctx context.Context, timestamp time.Duration) error {
	confirmation := s.Transport.Clock().WatchConfirmation(timestamp)
	if confirmation == nil {
		return nil
	}
	for position := range s.selectPositions(clockWitnessCount, s.FindPositions(s.Transport.Self()), 0).Positions() {
		s.Transport.RequestClockSample(s.Servers[position])
	}
	ticker := time.NewTicker(clock.SampleInterval)
	defer ticker.Stop()
	for confirmation != nil && s.ResponsivePositions().Count() >= s.WriteQuorum() {
		select {
		case <-confirmation:
		case <-ticker.C:
			fair.ReleasePermit(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
		confirmation = s.Transport.Clock().WatchConfirmation(timestamp)
	}
	return nil
}
