package admission

import (
	"sync"
	"time"
)

// Receiving and refusing a request costs about a quarter of serving it, so clients that retry at once can
// spend all CPU time on refusals. Refusals beyond this rate for each processor are delayed, which keeps
// their connections silent. See journal/s3-admission.md.
const (
	refusalsPerSecond = 500
	maxRefusalDelay   = 3 * time.Second
)

// refusalSchedule spaces SlowDown responses by interval, up to maxRefusalDelay.
type refusalSchedule struct {
	interval time.Duration

	mutex sync.Mutex
	next  time.Time
}

func (s *refusalSchedule) reserveDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	delay := min(max(s.next.Sub(now), 0), maxRefusalDelay)
	s.next = now.Add(delay + s.interval)
	return delay
}
