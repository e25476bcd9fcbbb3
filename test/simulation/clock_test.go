package simulation

import (
	"slices"
	"time"
)

func (c *cluster) drawClockSkew(h *host) time.Duration {
	if h.index >= c.plan.wrongClockCount {
		return time.Duration((2*c.random.Float64() - 1) * float64(c.plan.maxClockSkew))
	}
	skew := c.random.drawDuration(day, 30*day)
	if acceptsSignatures := c.random.drawBool(0.3); acceptsSignatures {
		skew = c.random.drawDuration(time.Second, maxSignatureSkew)
	}
	return drawElement(c.random, skew, -skew)
}

// getClockError returns how far the wall clock of p is ahead.
func (p *process) getClockError() time.Duration { return time.Duration(p.clockError.Load()) }

// addClockError records a skew or a freeze of the clock of p.
func (p *process) addClockError(offset time.Duration) {
	if hasProcessClocks {
		p.clockError.Add(int64(offset))
		p.host.maxClockError = max(p.host.maxClockError, p.getClockError().Abs())
	}
}

// getMajorityClockError returns an error that the clocks of a majority of each set have never exceeded.
func (c *cluster) getMajorityClockError() (majorityError time.Duration) {
	for group := range slices.Chunk(c.hosts, c.plan.DiskCount) {
		var clockErrors []time.Duration
		for _, h := range group {
			clockErrors = append(clockErrors, h.maxClockError)
		}
		slices.Sort(clockErrors)
		majorityError = max(majorityError, clockErrors[len(group)/2])
	}
	return majorityError
}
