package bucketconfig

import (
	"context"
	"maps"
	"sync"
	"time"

	"skerry/internal/base/stall"
)

// quotaPollTimeout bounds how long a stalled watcher delays a measurement, for which writes may be waiting.
const quotaPollTimeout = 300 * time.Millisecond

// quotaState keeps a table that began before a direct scan from restoring the earlier limits.
type quotaState struct {
	mutex     sync.Mutex
	limits    map[string]int64
	scanStart stall.Instant
	// notifyChange may be nil.
	notifyChange func()
}

// WatchQuotas makes each poll that finds other limits call notifyChange, which must not block.
func (c *Cache) WatchQuotas(notifyChange func()) {
	c.quotas.mutex.Lock()
	defer c.quotas.mutex.Unlock()
	c.quotas.notifyChange = notifyChange
}

// ListQuotas returns the read-only limits by bucket, in bytes. They are less than MaxAge old, and no older than any earlier result.
// It scans the sets itself only if mustBeCurrent, or if the watcher fails.
func (c *Cache) ListQuotas(ctx context.Context, mustBeCurrent bool) (limits map[string]int64, age time.Duration, err error) {
	if _, age := c.getQuotas(); !mustBeCurrent && age >= refreshAge {
		pollContext, cancel := context.WithTimeout(ctx, quotaPollTimeout)
		defer cancel()
		_, err := c.pollWatcher(pollContext)
		mustBeCurrent = err != nil
	}
	if mustBeCurrent {
		scanStart := c.stalls.ReadInstant()
		limits, err := c.buckets.ListQuotas(ctx)
		if err != nil {
			return nil, 0, err
		}
		c.quotas.storeLimits(limits, scanStart)
	}
	limits, age = c.getQuotas()
	return limits, age, nil
}

func (c *Cache) getQuotas() (limits map[string]int64, age time.Duration) {
	c.quotas.mutex.Lock()
	defer c.quotas.mutex.Unlock()
	return c.quotas.limits, c.stalls.ReadInstant().Sub(c.quotas.scanStart)
}

// storeLimits returns the function to call if limits are a change, and otherwise nil.
func (s *quotaState) storeLimits(limits map[string]int64, scanStart stall.Instant) (notifyChange func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.scanStart.IsZero() && scanStart.GetMonitorTime() < s.scanStart.GetMonitorTime() {
		return nil
	}
	if !maps.Equal(limits, s.limits) {
		notifyChange = s.notifyChange
	}
	s.limits, s.scanStart = limits, scanStart
	return notifyChange
}

func (c *Cache) observeQuotas(table *revisionTable) {
	limits := map[string]int64{}
	for index := range table.groups {
		maps.Copy(limits, table.groups[index].quotas)
	}
	if notifyChange := c.quotas.storeLimits(limits, table.scanStart); notifyChange != nil {
		notifyChange()
	}
}
