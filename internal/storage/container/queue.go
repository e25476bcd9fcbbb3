package container

import (
	"slices"
	"sync"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/storage/scheduler"
)

// requestQueue holds the writes that wait for a flush. Owners get equal shares of the flushed bytes, and healing
// is one of them. The zero value is ready for concurrent use.
type requestQueue struct {
	mutex   sync.Mutex
	order   fair.Queue[*request]
	waiting []*request
	// size includes the requests that are about to be pushed.
	size int
}

// addSize precedes pushRequest, and returns the new total.
func (q *requestQueue) addSize(difference int) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.size += difference
	return q.size
}

// pushRequest returns the size of all waiting requests.
func (q *requestQueue) pushRequest(added *request) int {
	owner := added.chunks[0].Owner
	if added.class == scheduler.Heal {
		owner = fair.Repair
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	added.entry = q.order.Push(owner, int64(added.size), added, time.Now())
	q.waiting = append(q.waiting, added)
	return q.size
}

// inspect requires a waiting request. It returns the one whose turn it is, and the size of all.
func (q *requestQueue) inspect() (next *request, size int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.order.Peek().Value, q.size
}

func (q *requestQueue) hasSeveralShards() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return hasSeveralShards(q.waiting)
}

func hasSeveralShards(requests []*request) bool {
	return slices.ContainsFunc(requests, func(other *request) bool {
		return other.chunks[0].Reservation.Range != requests[0].chunks[0].Reservation.Range
	})
}

// takeBatch removes first, and the further requests that fit in maxSize bytes. Those that adjoin
// a request of the batch on the disk cost no seek, and so precede their turn.
func (q *requestQueue) takeBatch(first *request, maxSize int) (batch []*request) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	size, searchedCount := 0, 0
	for next := first; next != nil && (next == first || size+next.size <= maxSize); {
		q.removeLocked(next)
		batch = append(batch, next)
		size += next.size
		for next = nil; next == nil && searchedCount < len(batch); {
			if index := slices.IndexFunc(q.waiting, batch[searchedCount].adjoins); index >= 0 {
				next = q.waiting[index]
			} else {
				searchedCount++
			}
		}
		if next == nil && q.order.Len() > 0 {
			next = q.order.Peek().Value
		}
	}
	return batch
}

func (q *requestQueue) removeLocked(removed *request) {
	if now := time.Now(); removed.entry == q.order.Peek() {
		q.order.Pop(now)
	} else {
		q.order.Remove(removed.entry)
		q.order.RecordStart(removed.entry.Owner, removed.entry.Cost, now)
	}
	index := slices.Index(q.waiting, removed)
	q.waiting = slices.Delete(q.waiting, index, index+1)
	q.size -= removed.size
}

// adjoins reports whether one of the requests continues where the other ends.
func (r *request) adjoins(other *request) bool { return r.precedes(other) || other.precedes(r) }

func (r *request) precedes(other *request) bool {
	last, first := &r.chunks[len(r.chunks)-1], &other.chunks[0]
	gap := first.Reservation.Offset + first.Offset - (last.Reservation.Offset + last.Offset + int64(len(last.Data)))
	return last.Reservation.Container == first.Reservation.Container && gap >= 0 && gap < Alignment
}
