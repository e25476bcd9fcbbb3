package rebalance

import (
	"sync"
	"time"

	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/rebalance/rebalancepb"
)

// progressTracker counts the work of a mover. It is safe for concurrent use.
type progressTracker struct {
	mutex   sync.Mutex
	current health.MoveProgress
	// The rates are averages over all consecutive moves since startTime, with their drops and pauses.
	startTime                time.Time
	totalObjects, totalBytes float64
	// These cover the completed passes since startTime.
	passedObjectCount, passedSlotCount float64
}

// reset follows the mover's last move.
func (t *progressTracker) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current = health.MoveProgress{}
	t.startTime = time.Time{}
	t.totalObjects = 0
	t.totalBytes = 0
	t.passedObjectCount = 0
	t.passedSlotCount = 0
}

func (t *progressTracker) resume(cursor *rebalancepb.Cursor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current = health.MoveProgress{Number: cursor.GetMoveNumber(), CopiedObjects: cursor.GetCopiedObjects(), CopiedBytes: cursor.GetCopiedBytes()}
	if t.startTime.IsZero() {
		t.startTime = time.Now()
	}
}

func (t *progressTracker) addCopies(objectCount int, size int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current.CopiedObjects += uint64(objectCount)
	t.current.CopiedBytes += uint64(size)
	t.totalObjects += float64(objectCount)
	t.totalBytes += float64(size)
}

func (t *progressTracker) completePass(slotCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.passedObjectCount += float64(t.current.CopiedObjects)
	t.passedSlotCount += float64(slotCount)
}

// setCause records the result of the latest step of a move, or with moveNumber 0 of the attempt to start one.
func (t *progressTracker) setCause(moveNumber uint64, cause error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current.Number != moveNumber {
		t.current = health.MoveProgress{Number: moveNumber}
	}
	t.current.Cause = ""
	if cause != nil {
		t.current.Cause = cause.Error()
	}
}

func (t *progressTracker) getSnapshot() health.MoveProgress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot := t.current
	if t.passedSlotCount > 0 {
		snapshot.ObjectsPerSlot = t.passedObjectCount / t.passedSlotCount
	}
	if !t.startTime.IsZero() {
		seconds := max(time.Since(t.startTime), time.Second).Seconds()
		snapshot.ObjectsPerSecond = t.totalObjects / seconds
		snapshot.BytesPerSecond = t.totalBytes / seconds
	}
	return snapshot
}
