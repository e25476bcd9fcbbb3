package access

import (
	"context"
	"fmt"
	"strings"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/base/stall"
)

// MaxRevocationDelay is the longest time that a server accepts a key after its
// revocation: no lookup uses a table whose read started longer ago. The exception is a Monitor
// key on a server that cannot read the table; see monitorTimeout.
const MaxRevocationDelay = 3 * time.Second

const (
	// refreshAge leaves two seconds for a background refresh before lookups must wait.
	refreshAge = time.Second
	// monitorTimeout is how long the lookup of a known Monitor key waits for a fresh table before it
	// accepts the key anyway. Metrics matter most while there is no quorum.
	monitorTimeout = 2 * time.Second
	// minRefreshInterval bounds the reads that any number of lookups can cause.
	minRefreshInterval = 100 * time.Millisecond
)

// snapshot is the immutable state of the cache after one refresh attempt.
type snapshot struct {
	keys       table
	readAt     stall.Instant // start of the last successful attempt
	attempt    uint64        // sequence number of the last attempt
	err        error         // of the last attempt
	superseded chan struct{} // closed when the next snapshot is published
}

// LookupKey returns the key with the given ID, ErrUnknownKey, or ErrUnavailable.
// It takes no lock and performs no I/O while the cached table is fresh.
func (s *KeyStore) LookupKey(ctx context.Context, id string) (*Key, error) {
	if root, isRoot := s.roots[id]; isRoot && !s.isRevocable(root) {
		if key, found := s.snapshot.Load().keys[id]; found && key == nil {
			return nil, ErrUnknownKey
		}
		return root, nil
	}
	key, err := s.lookUpEntry(ctx, id)
	if err == nil && key.Role == 0 {
		return nil, ErrUnknownKey // The entry belongs to a role or a target.
	}
	if err == nil && s.HasExpired(key.Expires) {
		return nil, fmt.Errorf("%w: it has expired", ErrUnknownKey)
	}
	return key, err
}

// GetTime returns the cluster's time, which one wrong clock does not affect.
func (s *KeyStore) GetTime() time.Time { return s.getTime() }

// HasExpired reports whether the cluster's time has reached expiry, which is zero for never.
func (s *KeyStore) HasExpired(expiry time.Time) bool {
	return !expiry.IsZero() && !s.getTime().Before(expiry)
}

// lookUpEntry takes the ID of a key or a role, or the name of a role after roleNamePrefix.
func (s *KeyStore) lookUpEntry(ctx context.Context, id string) (*Key, error) {
	arrival, lastEarlierAttempt := s.stalls.ReadInstant(), s.attemptCount.Load()
	for {
		current := s.snapshot.Load()
		key, found := current.keys[id]
		age, isAfterArrival := arrival.Sub(current.readAt), current.attempt > lastEarlierAttempt
		isMonitor := key != nil && key.Role == Monitor
		switch {
		case key != nil && age < MaxRevocationDelay:
			if age >= refreshAge {
				s.requestRefresh()
			}
			return key, nil
		case found && key == nil, !found && !s.mayBeStored(id, current):
			return nil, ErrUnknownKey
		case isAfterArrival && isMonitor:
			return key, nil
		case isAfterArrival && current.err != nil:
			return nil, current.err
		case isAfterArrival && !found:
			return nil, ErrUnknownKey
		case isAfterArrival:
			return key, nil // age is wrong, because the wall clock was set back.
		}
		s.requestRefresh()
		fair.ReleasePermit(ctx)
		var monitorDeadline <-chan time.Time
		if isMonitor {
			monitorDeadline = time.After(monitorTimeout - s.stalls.ReadInstant().Sub(arrival))
		}
		select {
		case <-current.superseded:
		case <-monitorDeadline:
			return key, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.store.lifetime.Done():
			return nil, ErrUnavailable
		}
	}
}

// mayBeStored reports whether a newer table than current could hold id, which current lacks.
func (s *KeyStore) mayBeStored(id string, current *snapshot) bool {
	if strings.HasPrefix(id, roleNamePrefix) || strings.HasPrefix(id, targetNamePrefix) {
		return true
	}
	// The IDs of a retired cluster secret fail verifyID. They were issued before this process
	// started without that secret, so its first successful read returns all of them.
	if current.readAt.IsZero() {
		return hasIDSyntax(id) || s.roots[id] != nil
	}
	return s.store.keyring.verifyID(id)
}

func (s *KeyStore) requestRefresh() {
	select {
	case s.refreshRequests <- struct{}{}:
	default:
	}
}

// serveRefreshRequests is the only writer of s.snapshot.
func (s *KeyStore) serveRefreshRequests(ctx context.Context) {
	for {
		// An outage makes lookups trust the cached Monitor keys, so those must be current when it begins.
		var periodicRefresh <-chan time.Time
		if current := s.snapshot.Load(); current.keys.hasMonitorKey() || current.keys == nil && s.isLoadRequired.Load() {
			periodicRefresh = time.After(refreshAge)
		}
		select {
		case <-periodicRefresh:
		case <-s.refreshRequests:
		case <-ctx.Done():
			return
		}
		previous := s.snapshot.Load()
		next := s.readSnapshot(ctx, previous)
		// Requests made so far are redundant: a waiting lookup repeats its request if next does not answer it.
		select {
		case <-s.refreshRequests:
		default:
		}
		s.snapshot.Store(next)
		close(previous.superseded)
		clock.Sleep(ctx, minRefreshInterval)
	}
}

func (s *KeyStore) readSnapshot(ctx context.Context, previous *snapshot) *snapshot {
	next := &snapshot{readAt: s.stalls.ReadInstant(), attempt: s.attemptCount.Add(1), superseded: make(chan struct{})}
	if next.keys, next.err = s.store.readTable(ctx); next.err != nil {
		next.keys, next.readAt = previous.keys, previous.readAt
		if previous.err == nil && ctx.Err() == nil {
			s.logger.Warn("stored access keys are unreadable", "error", next.err)
		}
		return next
	}
	// A revocation that has reached only a minority of the copies must not be forgotten.
	next.keys.keepRevocations(previous.keys)
	s.addRootKeys(next.keys)
	next.keys.addRoleNames()
	next.keys.addTargetNames()
	if previous.err != nil {
		s.logger.Info("stored access keys are readable again")
	}
	return next
}
