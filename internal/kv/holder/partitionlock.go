package holder

import (
	"sync"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
)

const (
	partitionRetryDelay = 500 * time.Millisecond
	partitionTokenSpan  = protocol.PartitionTokenCount * diskset.TokenStep
)

// partitionGrant is one round of requests for this server's partition of a set.
type partitionGrant struct {
	round   quorum.Round
	request message.PartitionRequest
}

// partitionLock is this server's lock on its partition of one set. It is requested and renewed in the
// background, by the requests that could use it. No request waits for it.
type partitionLock struct {
	mutex       sync.Mutex
	held        *partitionGrant // the latest round that won a majority, or nil
	isRequested bool
	failedAt    time.Time
}

func (k *keyState) isInOwnPartition() bool {
	return k.key.Scope() != "" && protocol.FindPartition(k.set.Index, k.key.Name, k.set.AllPositions()) == k.set.Position
}

// findPartitionGrantors returns the disks that have locked this server's partition of set for
// token, which exceeds every observed one. The result is empty unless they are a majority.
func (h *Holder) findPartitionGrantors(set *quorum.Set, token uint64) diskset.Mask {
	lock := h.partitionLocks.At(set.Index)
	held, mustRequest := lock.prepareUse(token)
	if mustRequest {
		lock.request(set, message.PartitionRequest{Process: h.locks.BootID(), FirstToken: token, LastToken: token + partitionTokenSpan})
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
func (l *partitionLock) prepareUse(token uint64) (held *partitionGrant, mustRequest bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isDue := l.held == nil || token > l.held.request.LastToken-partitionTokenSpan/2
	mustRequest = isDue && !l.isRequested && time.Since(l.failedAt) >= partitionRetryDelay
	l.isRequested = l.isRequested || mustRequest
	return l.held, mustRequest
}

func (l *partitionLock) request(set *quorum.Set, request message.PartitionRequest) {
	grant := &partitionGrant{request: request}
	plan := quorum.Plan{Class: transport.Control, Method: rpc.GrantPartition, Initial: set.DiskCount, Minimum: set.LockQuorum()}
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
