package holder

import (
	"sync"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
)

const (
	rangeRetryDelay = 500 * time.Millisecond
	rangeTokenSpan  = protocol.RangeTokenCount * quorum.TokenStep
)

// rangeGrant is one round of requests for this server's range of a set.
type rangeGrant struct {
	round   quorum.Round
	request message.RangeRequest
}

// rangeLock is this server's lock on its range of one set. It is requested and renewed in the
// background, by the requests that could use it. No request waits for it.
type rangeLock struct {
	mutex       sync.Mutex
	held        *rangeGrant // the latest round that won a majority, or nil
	isRequested bool
	failedAt    time.Time
}

func (k *keyState) isInOwnRange() bool {
	return k.key.Scope() != "" && protocol.FindRange(k.set.Index, k.key.Name, k.set.AllPositions()) == k.set.Position
}

// findRangeGrantors returns the disks that have locked this server's range of set for
// token, which exceeds every observed one. The result is empty unless they are a majority.
func (h *Holder) findRangeGrantors(set *quorum.Set, token uint64) quorum.Mask {
	lock := h.rangeLocks.At(set.Index)
	held, mustRequest := lock.prepareUse(token)
	if mustRequest {
		lock.request(set, message.RangeRequest{Process: h.locks.BootID(), FirstToken: token, LastToken: token + rangeTokenSpan})
	}
	if held == nil || token < held.request.FirstToken || token > held.request.LastToken {
		return 0
	}
	grantors, _ := held.round.GetProgress()
	if grantors.Count() < set.LockQuorum() {
		return 0
	}
	return grantors
}

// prepareUse also reports whether the caller must request the lock, because half of its tokens are used.
func (l *rangeLock) prepareUse(token uint64) (held *rangeGrant, mustRequest bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isDue := l.held == nil || token > l.held.request.LastToken-rangeTokenSpan/2
	mustRequest = isDue && !l.isRequested && time.Since(l.failedAt) >= rangeRetryDelay
	l.isRequested = l.isRequested || mustRequest
	return l.held, mustRequest
}

func (l *rangeLock) request(set *quorum.Set, request message.RangeRequest) {
	grant := &rangeGrant{request: request}
	plan := quorum.Plan{Class: transport.Control, Method: rpc.GrantRange, Initial: set.DiskCount, Minimum: set.LockQuorum()}
	grant.round.Start(set, plan, quorum.Broadcast(request.Append(nil)), func(result quorum.Result) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.isRequested = false
		if result.Err == nil {
			l.held = grant
		} else {
			l.failedAt = time.Now()
		}
	})
}
