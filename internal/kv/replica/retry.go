package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/storage/disk"
)

const (
	retryStateName = "replica/retries"
	// Beyond maxRetryCount keys, repeated comparisons take the place of the list.
	maxRetryCount   = 10_000
	maxRetryDelay   = 10 * time.Second
	recoveryTimeout = 5 * time.Second
)

// retry says why a key is not yet repaired. A zero version means that it has not been examined.
type retry struct {
	version        disk.Version // newest version that could not be decoded
	isUnmarked     bool
	mayBeCommitted bool // although unmarked
	firstFailure   time.Time
	nextAttempt    time.Time
	failureCount   int // in a row for this version
}

// retryList holds the keys that a read reported, or that a repair could not finish.
type retryList struct {
	mutex       sync.Mutex
	entries     map[string]retry
	isDirty     bool
	hasOverflow bool
}

func (r *replica) loadRetries() error {
	r.retries.entries = map[string]retry{}
	_, err := r.loadState(retryStateName, func(d *wire.Decoder) {
		for _, key := range readKeys(d) {
			r.retries.entries[key] = retry{}
		}
	})
	r.retries.hasOverflow = len(r.retries.entries) >= maxRetryCount
	return err
}

func (r *replica) saveRetries() error {
	r.retries.mutex.Lock()
	isDirty := r.retries.isDirty
	r.retries.isDirty = false
	r.retries.mutex.Unlock()
	if !isDirty {
		return nil
	}
	return r.saveState(retryStateName, appendKeys(nil, r.retries.listKeys(func(retry) bool { return true })))
}

func (l *retryList) listKeys(matches func(retry) bool) (keys []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for key, entry := range l.entries {
		if matches(entry) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (l *retryList) takeOverflow() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasOverflow := l.hasOverflow
	l.hasOverflow = false
	return hasOverflow
}

// setEntry requires the mutex.
func (l *retryList) setEntry(key string, entry retry) {
	_, found := l.entries[key]
	if !found && len(l.entries) >= maxRetryCount {
		l.hasOverflow = l.hasOverflow || !entry.version.IsZero()
		return
	}
	l.entries[key], l.isDirty = entry, l.isDirty || !found
}

// scheduleRepair queues a key for which a read found this disk's copy missing or corrupt.
func (r *replica) scheduleRepair(key string) {
	r.retries.mutex.Lock()
	defer r.retries.mutex.Unlock()
	r.retries.setEntry(key, r.retries.entries[key])
}

func (r *replica) handleRepair(_ call, body []byte) error {
	d := wire.NewDecoder(body)
	if key := d.Text(); d.Err() == nil {
		r.scheduleRepair(key)
	}
	return d.Err()
}

// recordOutcome updates the list after a repair. Only a repair that verified the
// local shards clears an entry. An unmarked version that stays undecodable is no
// longer in flight, and is decided by recovery under the key's lock.
func (r *replica) recordOutcome(ctx context.Context, key string, outcome retry, wasVerified bool) {
	l, now := &r.retries, time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous, found := l.entries[key]
	if outcome.version.IsZero() {
		if found && wasVerified {
			delete(l.entries, key)
			l.isDirty = true
		}
		return
	}
	outcome.firstFailure, outcome.failureCount = now, 1
	if previous.version == outcome.version {
		if now.Before(previous.nextAttempt) {
			return
		}
		outcome.firstFailure, outcome.failureCount = previous.firstFailure, previous.failureCount+1
		if outcome.isUnmarked {
			r.service.workers.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
				defer cancel()
				r.service.Recover(ctx, r.set.Index, key)
			})
		}
	}
	outcome.nextAttempt = now.Add(min(now.Sub(outcome.firstFailure)/2+followInterval/2, maxRetryDelay))
	l.setEntry(key, outcome)
}

func (r *replica) retryRepairs(ctx context.Context) error {
	now := time.Now()
	return r.repairKeys(ctx, r.retries.listKeys(func(entry retry) bool { return !now.Before(entry.nextAttempt) }), true)
}
