package holder

import (
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
)

// maxBundlingTime bounds how long the first write of a bundle waits for the others, whose bases may need seeks.
const maxBundlingTime = 50 * time.Millisecond

// writeBundle serves the writes of one rpc.ForwardBundle. One goroutine acts as the worker of all their idle keys, and sends
// their commits as one message to each disk. Each key has its own token, round and answer, as if it had been sent alone.
type writeBundle struct {
	writes  []keyOperation
	claimed []*keyState
	set     *quorum.Set
	rounds  quorum.Batch
}

type keyOperation struct {
	key       *keyState
	operation *operation
}

func (h *Holder) handleForwardBundle(caller *transport.Request) {
	b := &writeBundle{}
	caller.DispatchParts(func(part *transport.Request) { h.routeForward(part, b.add) })
	if len(b.writes) > 0 {
		h.workers.Go(b.run)
	}
}

func (b *writeBundle) add(k *keyState, op *operation) {
	if b.set == nil {
		b.set = k.set
	}
	// A message for several disks would be as slow as the slowest.
	if op.isBlindWrite() && k.set == b.set {
		b.writes = append(b.writes, keyOperation{key: k, operation: op})
	} else {
		k.submit(op)
	}
}

func (b *writeBundle) run() {
	deadline, mayBundle := time.Now().Add(maxBundlingTime), b.set.HasBundleMethods()
	for _, write := range b.writes {
		if k := write.key; mayBundle && time.Now().Before(deadline) && k.claimWorker(b) {
			b.claimed = append(b.claimed, k)
			k.runBatch([]*operation{write.operation})
		} else {
			k.submit(write.operation)
		}
	}
	b.rounds.Send(b.set.Transport, transport.Small, rpc.WriteRecordBundle, rpc.WriteRecordBundle)
	// A key's next commit must not overtake this one.
	for _, k := range b.claimed {
		k.releaseWorker()
	}
}

// claimWorker makes the goroutine of b the worker of the key, if that is idle.
func (k *keyState) claimWorker(b *writeBundle) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.isIdleLocked() || k.mustReleaseLocked() {
		return false
	}
	k.hasWorker, k.bundle = true, b
	return true
}

// releaseWorker ends the effect of claimWorker, and leaves the tasks that have arisen since to another worker.
func (k *keyState) releaseWorker() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.hasWorker, k.bundle = false, nil
	if len(k.queue) > 0 || k.mustReleaseLocked() {
		k.startWorkerLocked()
	}
}

// leaveBundle queues batch for the key's next worker, because a lock round would delay the other keys of its bundle.
// It reports false if the key is in no bundle.
func (k *keyState) leaveBundle(batch []*operation) bool {
	if k.bundle == nil {
		return false
	}
	for _, op := range batch {
		k.enqueue(op)
	}
	return true
}

// startRound begins the round of c. In a bundle, its requests wait for those of the other keys.
func (c *commit) startRound(plan quorum.Plan) {
	k := c.key
	if k.bundle != nil && plan.Method == rpc.WriteRecord {
		k.bundle.rounds.Start(&c.round, k.set, plan, c, c.finish)
	} else {
		c.round.Start(k.set, plan, c, c.finish)
	}
}
