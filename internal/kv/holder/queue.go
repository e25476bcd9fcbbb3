package holder

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/base/decay"
	"skerry/internal/cluster/quorum"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/record"
)

const (
	maxQueueLength = 8192
	maxBatchSize   = maxListedRequests / 2
	// maxCommitsInFlight lets a write join a disk's next fsync instead of waiting for
	// the previous revision's. Beyond it, writes accumulate into one batch.
	maxCommitsInFlight = 4
	// maxRotatingCommitsInFlight applies on hard disks. A write that finds the limit reached waits for a part
	// of a commit, which takes 70 ms there beside a rebuild.
	maxRotatingCommitsInFlight = 12
)

// keyState is a holder's queue, lock and cached revision of one key. At most one
// goroutine, its worker, runs batches.
//
// The mutex is never held while sending or using the cache: the local disk replies
// synchronously, and the cache evicts other keys.
type keyState struct {
	holder *Holder
	set    *quorum.Set
	key    record.Key
	// wasRead is set once the key's body has been read, and isOffered once its substitute holder was sent it.
	wasRead, isOffered atomic.Bool

	mutex       sync.Mutex
	lock        *heldLock // changed by the worker, or while there is none
	acquisition *acquisition
	queue       []*operation
	hasWorker   bool
	bundle      *writeBundle // set while its goroutine is the worker
	waitCount   uint64
	recentWaits decay.Counter
	flushTimer  *time.Timer   // nil until a committed head has entries
	conflicts   *rate.Limiter // nil until an If-Match fails

	commits     []*commit // in flight under lock, oldest first
	commitEnded sync.Cond

	reservedUntil     time.Time
	awaitedWriteCount int // tokens reported during the reservation and not yet used
	isRevoked         bool
	isEvicted         bool
}

func newKeyState(h *Holder, set *quorum.Set, key record.Key) *keyState {
	k := &keyState{holder: h, set: set, key: key}
	k.commitEnded.L = &k.mutex
	return k
}

// submit validates a read or a failed condition under a cached lock at once, even
// during a commit, and queues everything else.
func (k *keyState) submit(op *operation) {
	held, current := k.getCurrent()
	if current == nil || !op.evaluateAsRead(current) {
		k.enqueue(op)
		return
	}
	if op.Kind == forward.Write {
		k.consumeReservation()
	}
	k.validate(held, current, op)
}

// getCurrent returns the usable lock and its committed revision. Either may be nil.
func (k *keyState) getCurrent() (*heldLock, *record.State) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if !k.isUsable(k.lock) {
		return nil, nil
	}
	return k.lock, k.lock.current
}

func (k *keyState) enqueue(op *operation) {
	if !k.tryEnqueue(op) {
		op.fail(record.ErrOverloaded)
	}
}

func (k *keyState) tryEnqueue(op *operation) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(k.queue) >= maxQueueLength {
		return false
	}
	if !k.isIdleLocked() {
		k.waitCount++
		k.recentWaits.Add(time.Now())
	}
	k.queue = append(k.queue, op)
	k.startWorkerLocked()
	return true
}

// requeue returns the operations that a batch has had no room for to the front of the queue. Its caller is the worker.
func (k *keyState) requeue(operations []*operation) {
	if len(operations) == 0 {
		return
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.queue = slices.Concat(operations, k.queue)
}

func (k *keyState) isIdleLocked() bool { return !k.hasWorker && len(k.commits) == 0 }

func (k *keyState) startWorkerLocked() {
	if !k.hasWorker {
		k.hasWorker = true
		k.holder.workers.Go(k.runWorker)
	}
}

func (k *keyState) runWorker() {
	for {
		batch, mustRelease := k.takeBatch()
		switch {
		case mustRelease:
			k.releaseLock()
		case len(batch) > 0:
			k.runBatch(batch)
		default:
			return
		}
	}
}

func (k *keyState) mayStartCommitLocked() bool {
	count := len(k.commits)
	return (count < maxCommitsInFlight || count < maxRotatingCommitsInFlight && k.hasRotatingDisk()) && !k.repeatsTooMuchLocked()
}

// hasRotatingDisk reports whether this server's disk of the key's set is a hard disk.
func (k *keyState) hasRotatingDisk() bool {
	store := k.holder.replicas.Store(k.set.Index)
	return store != nil && store.IsRotating()
}

// takeBatch returns the worker's next task. If there is none, the worker must end.
func (k *keyState) takeBatch() (batch []*operation, mustRelease bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for len(k.queue) > 0 && !k.mayStartCommitLocked() {
		k.commitEnded.Wait()
	}
	if k.mustReleaseLocked() {
		return nil, true
	}
	size := min(len(k.queue), maxBatchSize)
	batch = k.queue[:size:size]
	k.queue = k.queue[size:]
	if len(k.queue) == 0 {
		k.queue = nil
	}
	k.hasWorker = size > 0
	return batch, false
}

func (k *keyState) waitForCommits() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for len(k.commits) > 0 {
		k.commitEnded.Wait()
	}
}

// orderDeletionsFirst keeps a tombstone from committing a live write before it. Disks accept
// a tombstone in a closed scope, so that would acknowledge a write into a deleted bucket.
// The operations of a batch are concurrent, and may apply in any order.
func (k *keyState) orderDeletionsFirst(batch []*operation) []*operation {
	if !slices.ContainsFunc(batch, (*operation).isDeletion) {
		return batch
	}
	k.waitForCommits()
	var deletions, others []*operation
	for _, op := range batch {
		if op.isDeletion() {
			deletions = append(deletions, op)
		} else {
			others = append(others, op)
		}
	}
	return append(deletions, others...)
}
