package rebalance

import (
	"sync"
	"time"

	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/rebalance/rebalancepb"
)

// progressTracker counts the work of one move. It is safe for concurrent use.
type progressTracker struct {
	mutex   sync.Mutex
	current health.MoveProgress
	// resumed holds the counts at resumedAt, since which the rates are averaged.
	resumed   health.MoveProgress
	resumedAt time.Time
}

func (t *progressTracker) reset() { t.resume(&rebalancepb.Cursor{}) }

func (t *progressTracker) resume(cursor *rebalancepb.Cursor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current = health.MoveProgress{Number: cursor.GetMoveNumber(), CopiedObjects: cursor.GetCopiedObjects(), CopiedBytes: cursor.GetCopiedBytes()}
	t.resumed = t.current
	t.resumedAt = time.Now()
}

func (t *progressTracker) addCopies(objectCount int, size int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current.CopiedObjects += uint64(objectCount)
	t.current.CopiedBytes += uint64(size)
}

// setCause records the result of the latest step of a move.
func (t *progressTracker) setCause(moveNumber uint64, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current.Number = moveNumber
	t.current.Cause = ""
	if cause != nil {
		t.current.Cause = cause.Error()
	}
}

func (t *progressTracker) getSnapshot() health.MoveProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot := t.current
	seconds := max(time.Since(t.resumedAt), time.Second).Seconds()
	snapshot.ObjectsPerSecond = float64(snapshot.CopiedObjects-t.resumed.CopiedObjects) / seconds
	snapshot.BytesPerSecond = float64(snapshot.CopiedBytes-t.resumed.CopiedBytes) / seconds
	return snapshot
}
