package rebalance

import (
	"maps"
	"slices"
	"sync"
	"time"

	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/pace"
)

// progressTracker counts the work of a mover. The zero value is ready for concurrent use.
type progressTracker struct {
	mutex sync.Mutex
	// moves is indexed by the move's number, which is 0 for the attempt to start one.
	moves map[uint64]*health.MoveProgress
	rates moveRates
}

// moveRates covers consecutive moves, with their scans and drops.
type moveRates struct {
	objects, bytes pace.Meter
	// These cover the completed passes.
	passedObjectCount, passedSlotCount float64
}

// retainMoves forgets the moves that are not among numbers.
func (t *progressTracker) retainMoves(numbers []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.moves, func(number uint64, _ *health.MoveProgress) bool { return !slices.Contains(numbers, number) })
}

// resetRates follows the mover's last move that can advance.
func (t *progressTracker) resetRates() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rates = moveRates{}
}

func (t *progressTracker) updateMove(number uint64, update func(*health.MoveProgress)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.moves == nil {
		t.moves = map[uint64]*health.MoveProgress{}
	}
	if t.moves[number] == nil {
		t.moves[number] = &health.MoveProgress{Number: number}
	}
	update(t.moves[number])
}

func (t *progressTracker) addCopies(number uint64, objectCount int, size int64) {
	t.updateMove(number, func(progress *health.MoveProgress) {
		progress.CopiedObjects += uint64(objectCount)
		progress.CopiedBytes += uint64(size)
		t.rates.addWork(objectCount, size)
	})
}

// recordActivity makes the time of a scan or a drop count towards the rates.
func (t *progressTracker) recordActivity() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rates.addWork(0, 0)
}

func (r *moveRates) addWork(objectCount int, size int64) {
	now := time.Now()
	r.objects.AddWork(now, float64(objectCount), pace.LongWindow)
	r.bytes.AddWork(now, float64(size), pace.LongWindow)
}

func (t *progressTracker) completePass(number uint64, slotCount int) {
	t.updateMove(number, func(progress *health.MoveProgress) {
		t.rates.passedObjectCount += float64(progress.CopiedObjects)
		t.rates.passedSlotCount += float64(slotCount)
	})
}

// setCause records the result of the latest step of a move.
func (t *progressTracker) setCause(number uint64, cause error) {
	t.updateMove(number, func(progress *health.MoveProgress) {
		progress.Cause = ""
		if cause != nil {
			progress.Cause = cause.Error()
		}
	})
}

// listMoves gives each move the rates of its source, unless only its skipped objects remain.
func (t *progressTracker) listMoves(source int) (moves []health.MoveProgress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, number := range slices.Sorted(maps.Keys(t.moves)) {
		progress := *t.moves[number]
		progress.Source = source
		progress.ObjectsPerSlot = t.rates.passedObjectCount / max(1, t.rates.passedSlotCount)
		if isBlocked := progress.SkippedCount > 0 && progress.Cause != ""; !isBlocked {
			progress.ObjectsPerSecond = t.rates.objects.GetRate(time.Now())
			progress.BytesPerSecond = t.rates.bytes.GetRate(time.Now())
		}
		moves = append(moves, progress)
	}
	return moves
}
