package history

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// MaxWriteDelay is how long after its client has disconnected a write may still
	// overtake a newer one: the lifetime of a write authorization, plus one second.
	MaxWriteDelay = 4 * time.Second
	// ReorderingLimit is the documented bound: a write never replaces one that began more
	// than this long after its own Delivery, whether or not its connection stays open.
	ReorderingLimit = 5 * time.Second
	// FinalityLimit is the documented time with a write quorum after which an Unknown write has applied or never will.
	FinalityLimit = 15 * time.Second
)

// register is the sequential specification of one key.
type register struct {
	etag string
	// limitsLateWrites adds MaxWriteDelay, ReorderingLimit, FinalityLimit and bucket generations to linearizability.
	limitsLateWrites bool
	// latestCall is the latest Call among the acknowledged writes that have taken effect.
	latestCall time.Duration
	// latestRead is the latest Call among the reads that have taken effect.
	latestRead time.Duration
	// latestBucketDeletion is the latest Call among the deletions of the bucket that have taken effect.
	latestBucketDeletion time.Duration
	// pending holds the Unknown writes that may still take effect. They are applied
	// only when an observation requires it, which keeps the search polynomial in their number.
	pending []*Operation
}

func newModel(limitsLateWrites bool) porcupine.Model {
	model := porcupine.NondeterministicModel{
		Init: func() []any { return []any{register{limitsLateWrites: limitsLateWrites}} },
		Step: func(state, input, _ any) (successors []any) {
			for _, next := range state.(register).listSuccessors(input.(*Operation)) {
				successors = append(successors, next)
			}
			return successors
		},
		Equal: func(first, second any) bool {
			a, b := first.(register), second.(register)
			return a.etag == b.etag && slices.Equal(a.pending, b.pending)
		},
	}
	return model.ToModel()
}

// listSuccessors returns the states in which op has its recorded outcome, after the fewest pending writes.
func (r register) listSuccessors(op *Operation) []register {
	if op.Outcome == Unknown {
		r.pending = append(slices.Clip(r.pending), op)
		return []register{r}
	}
	// The longest necessary sequence is a deletion and then a write with IfAbsent.
	for pendingCount := range 3 {
		if successors := r.explainOutcome(op, pendingCount); len(successors) > 0 {
			return successors
		}
	}
	return nil
}

// explainOutcome applies every sequence of pendingCount pending writes, and then op.
func (r register) explainOutcome(op *Operation, pendingCount int) (successors []register) {
	switch {
	case pendingCount > 0:
		for _, write := range r.pending {
			if write.isMetBy(r.etag) && write.ETag != r.etag {
				successors = append(successors, r.applyWrite(write).explainOutcome(op, pendingCount-1)...)
			}
		}
		return successors
	case !r.permitsOutcome(op):
		return nil
	case op.Kind == DeleteBucket:
		r.latestBucketDeletion = max(r.latestBucketDeletion, op.Call)
		return []register{r.applyWrite(op)}
	case op.IsWrite() && op.Outcome == Succeeded:
		return []register{r.applyWrite(op)}
	case op.IsWrite():
		return []register{r}
	default:
		r.latestRead = max(r.latestRead, op.Call)
		r.pending = slices.DeleteFunc(slices.Clone(r.pending), r.isExpired)
		return []register{r}
	}
}

func (r register) permitsOutcome(op *Operation) bool {
	switch {
	case op.Outcome == NotFound:
		return r.etag == absent
	case op.Outcome == PreconditionFailed:
		return !op.isMetBy(r.etag)
	case op.IsWrite():
		return op.isMetBy(r.etag) && !r.isExpired(op)
	default:
		return op.ETag == r.etag
	}
}

// applyWrite also drops the pending writes that can no longer take effect. An
// ETag never recurs, so that includes those that are conditional on the current one.
func (r register) applyWrite(write *Operation) register {
	r.etag = write.ETag
	if write.Outcome == Succeeded {
		r.latestCall = max(r.latestCall, write.Call)
	}
	r.pending = slices.DeleteFunc(slices.Clone(r.pending), func(older *Operation) bool {
		return older == write || r.isExpired(older) || older.IfMatch != "" && older.IfMatch != write.ETag
	})
	return r
}

// isExpired reports whether write would replace one that began too much later, or appear
// after its outcome was final or in a later generation of its bucket.
func (r register) isExpired(write *Operation) bool {
	isPastDisconnection := r.latestCall > write.Return+MaxWriteDelay
	isPastDelivery := write.Delivery != 0 && r.latestCall > write.Delivery+ReorderingLimit
	isPastFinality := write.Finality != 0 && r.latestRead > write.Finality
	isPastBucketDeletion := write.Status != 0 && r.latestBucketDeletion > write.Return ||
		write.Kind == Multipart && r.latestBucketDeletion > write.UploadCreation
	return r.limitsLateWrites && (isPastDisconnection || isPastDelivery || isPastFinality || isPastBucketDeletion)
}
