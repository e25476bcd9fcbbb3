package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/kv/record"
)

const (
	// probeInterval is how often a call makes all its attempts during a long outage. Only
	// a forced attempt finds a quorum whose servers are slow enough to count as unresponsive.
	probeInterval = time.Second
	// isolationTime is the time without an answer of any set after which the gateway itself may be cut off. That is no
	// outage of a set: when its link returns, the requests of its clients must wait for the connections to its peers.
	isolationTime = retryTimeout / 2
)

var errSetUnreachable = fmt.Errorf("%w: none of its servers responds", record.ErrUnavailable)

// outage is a period in which a set answers none of this gateway's calls of one kind.
//
// A call waits for retryTimeout, because most outages are shorter. Once the outage itself has lasted that long,
// waiting would only occupy the connections and threads of clients that also need other sets.
type outage struct {
	isActive atomic.Bool
	endCount atomic.Uint64

	mutex                                  sync.Mutex
	startTime, lastWaitTime, lastProbeTime time.Time
}

// setOutages distinguishes reads from writes, which need more disks.
type setOutages struct{ reads, writes outage }

// outageRole is what a call does after its immediate attempts have failed.
type outageRole uint8

const (
	roleUnassigned outageRole = iota
	// roleProbe repeats its request until retryTimeout.
	roleProbe
	// roleWaiter does so only while the set may have a quorum. Thousands of probes would overload the remaining servers.
	roleWaiter
	// roleRefused fails at once.
	roleRefused
)

func (o *outage) assignRole(now time.Time, isGatewayIsolated bool) outageRole {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	wasActive := o.isActive.Swap(true)
	// Without calls in between, the set may have recovered unnoticed.
	if !wasActive || isGatewayIsolated || now.Sub(o.lastWaitTime) > retryTimeout {
		o.startTime = now
	}
	o.lastWaitTime = now
	switch {
	case !wasActive || now.Sub(o.lastProbeTime) >= probeInterval:
		o.lastProbeTime = now
		return roleProbe
	case now.Sub(o.startTime) <= retryTimeout:
		return roleWaiter
	default:
		return roleRefused
	}
}

func (o *outage) end() {
	o.isActive.Store(false)
	o.endCount.Add(1)
}

func (r *route) getOutage() *outage {
	outages := r.client.outages.At(r.set.Index)
	if r.needsWriteQuorum {
		return &outages.writes
	}
	return &outages.reads
}

func (r *route) recordAnswer() {
	// An answer at the first attempts may come from a cached lock, whose validation needs no quorum.
	if current := r.getOutage(); current.isActive.Load() && (r.role != roleUnassigned || r.hasResponsiveQuorum()) {
		current.end()
	}
	if second := time.Now().Unix(); r.client.lastAnswerSecond.Load() != second {
		r.client.lastAnswerSecond.Store(second)
	}
}

// joinOutage reports whether the call may continue although its set is failing. Its request gives up its slot.
func (r *route) joinOutage(ctx context.Context) bool {
	if r.role == roleUnassigned {
		now := time.Now()
		isGatewayIsolated := now.Sub(time.Unix(r.client.lastAnswerSecond.Load(), 0)) > isolationTime
		r.role = r.getOutage().assignRole(now, isGatewayIsolated)
		r.outageEndCount = r.getOutage().endCount.Load()
		fair.ReleasePermit(ctx)
	}
	return r.role != roleRefused
}

// isAttemptFutile reports whether too few servers respond, and no probe has shown that they suffice.
func (r *route) isAttemptFutile() bool {
	return r.role == roleWaiter && r.getOutage().endCount.Load() == r.outageEndCount && !r.hasResponsiveQuorum()
}

func (r *route) hasResponsiveQuorum() bool {
	requiredCount := r.set.LockQuorum()
	if r.needsWriteQuorum {
		requiredCount = r.set.WriteQuorum()
	}
	return r.set.ResponsivePositions().Count() >= requiredCount
}
