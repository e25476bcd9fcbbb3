package httpserver

import (
	"sync"

	"skerry/internal/base/fair"
)

// quota is a counter with a limit. Nothing waits for it, because to wait would occupy a connection too.
type quota struct {
	limit int
	// reserve is a further count for the owners that hold less than half of it, so that no owner can exclude the others.
	reserve int

	mutex       sync.Mutex
	used        int
	usedByOwner map[fair.Owner]int
}

func newQuota(limit, reserve int) *quota {
	return &quota{limit: limit, reserve: reserve, usedByOwner: map[fair.Owner]int{}}
}

func (q *quota) tryAcquire(owner fair.Owner) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	fitsReserve := q.used < q.limit+q.reserve && 2*q.usedByOwner[owner] < q.reserve
	if q.used >= q.limit && !fitsReserve {
		return false
	}
	q.used++
	q.usedByOwner[owner]++
	return true
}

func (q *quota) release(owner fair.Owner) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.used--
	q.usedByOwner[owner]--
	if q.usedByOwner[owner] == 0 {
		delete(q.usedByOwner, owner)
	}
}
