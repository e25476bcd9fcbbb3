package holder

import (
	"errors"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/kv/forward"
	"skerry/internal/kv/record"
)

// A client whose If-Match fails reads the key and tries again at once. Only one of them can win each revision, and the
// requests of the others delay it. So the holder limits the rate at which it answers a key's failures.
const (
	maxConflictsPerSecond = 2000
	maxConflictBurst      = 64
	maxConflictDelay      = 250 * time.Millisecond
)

// reserveConflictAnswer returns how long the answer to one failed If-Match of the key must wait.
func (k *keyState) reserveConflictAnswer() time.Duration {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.conflicts == nil {
		k.conflicts = rate.NewLimiter(maxConflictsPerSecond, maxConflictBurst)
	}
	reservation := k.conflicts.Reserve()
	if delay := reservation.Delay(); delay <= maxConflictDelay {
		return delay
	}
	reservation.Cancel()
	return maxConflictDelay
}

func (op *operation) hasLostUpdate() bool {
	return op.Kind == forward.Write && op.Write.Condition.IfMatch != "" && errors.Is(op.conditionErr, record.ErrPreconditionFailed)
}

func (k *keyState) answerConflict(op *operation, reply forward.Reply, state *record.State) {
	if delay := k.reserveConflictAnswer(); delay > 0 {
		time.AfterFunc(delay, func() { op.answer(reply, state) })
	} else {
		op.answer(reply, state)
	}
}
