package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"skerry/internal/kv/forward"
	"skerry/internal/kv/protocol"
)

type pendingWrite struct {
	sequence uint64
	keyHash  uint64
}

// pendingWrites lists a gateway's running Write calls, oldest first.
type pendingWrites struct {
	origin       uint64
	mutex        sync.Mutex
	lastSequence uint64
	writes       []pendingWrite
}

func newPendingWrites() *pendingWrites { return &pendingWrites{origin: rand.Uint64()} }

func (p *pendingWrites) begin(keyHash uint64) forward.Identity {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastSequence++
	p.writes = append(p.writes, pendingWrite{sequence: p.lastSequence, keyHash: keyHash})
	sameKey := slices.IndexFunc(p.writes, func(w pendingWrite) bool { return w.keyHash == keyHash })
	return forward.Identity{
		RequestID:          protocol.RequestID{Origin: p.origin, Sequence: p.lastSequence},
		OldestPending:      p.writes[0].sequence,
		OldestPendingOfKey: p.writes[sameKey].sequence,
	}
}

func (p *pendingWrites) end(id protocol.RequestID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(p.writes, id.Sequence, func(w pendingWrite, sequence uint64) int { return cmp.Compare(w.sequence, sequence) })
	p.writes = slices.Delete(p.writes, index, index+1)
}
