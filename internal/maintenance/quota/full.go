package quota

import "time"

// refusalReportDuration is how long a refused write that still does not fit makes its bucket count as full.
const refusalReportDuration = time.Hour

// FullBucket is a bucket that has reached its quota, or has no room for a write that it recently refused.
type FullBucket struct {
	Name                  string
	UsedBytes, QuotaBytes int64
}

// refusal is a write that got ErrExceeded.
type refusal struct {
	size int64
	time time.Time
}

// ListFullBuckets returns the full buckets that this server coordinates, or for which it refused a write.
func (e *Enforcer) ListFullBuckets() (buckets []FullBucket) {
	for name, limited := range e.current.Load().ledgers {
		measured, refused := limited.getUsageAndRefusal()
		usedBytes := measured.storedBytes + measured.uploadingBytes
		// Enforcement usually stops a bucket just below its quota, so the usage alone does not show that writes fail.
		isRefusing := time.Since(refused.time) < refusalReportDuration && usedBytes+refused.size > measured.maxBytes
		hasReachedQuota := measured.storedBytes >= measured.maxBytes
		if isRefusing || hasReachedQuota && e.selectCoordinator(name) == e.transport.Self() {
			buckets = append(buckets, FullBucket{Name: name, UsedBytes: usedBytes, QuotaBytes: measured.maxBytes})
		}
	}
	return buckets
}

func (l *ledger) recordRefusal(size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastRefusal = refusal{size: size, time: time.Now()}
}

func (l *ledger) getUsageAndRefusal() (usage, refusal) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.usage, l.lastRefusal
}
