package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// strictness selects the promises that a model checks. Each level includes the lower ones.
type strictness int

const (
	// onlyLinearizability lets an unanswered write apply at any time.
	onlyLinearizability strictness = iota
	withReorderingLimit
	withFinality
)

// groupState is the sequential specification of a group of keys and its bucket.
type groupState struct {
	hasBucket bool
	etags     [keysPerGroup]string
	level     strictness
	// latestReads holds the latest call time among each key's reads.
	latestReads [keysPerGroup]time.Duration
	// latestCalls holds the latest call time among each key's acknowledged or observed writes.
	latestCalls [keysPerGroup]time.Duration
	// latestBucketDeletion is the latest call time among the acknowledged deletions of the bucket.
	latestBucketDeletion time.Duration
	// pending holds the operations with an unknown outcome. Each may still take effect, once.
	// As concurrent operations of the history, they would make the search exponential.
	pending []*operation
}

func newModel(group int, level strictness) porcupine.NondeterministicModel {
	return porcupine.NondeterministicModel{
		Init: func() []any {
			return []any{groupState{hasBucket: group != temporaryGroup, level: level}}
		},
		Step: func(state, input, _ any) []any { return state.(groupState).listSuccessors(input.(*operation)) },
		Equal: func(first, second any) bool {
			a, b := first.(groupState), second.(groupState)
			return a.hasSameContents(b) && slices.Equal(a.pending, b.pending)
		},
	}
}

func (s groupState) hasSameContents(other groupState) bool {
	return s.hasBucket == other.hasBucket && s.etags == other.etags
}

func (s groupState) meetsCondition(op *operation) bool {
	current := s.etags[op.key.index]
	return (op.ifMatch == "" || op.ifMatch == current) && (!op.ifAbsent || current == absent)
}

// applyOperation returns the state after op has taken effect, and whether it may.
func (s groupState) applyOperation(op *operation) (next groupState, isAllowed bool) {
	next = s
	isEmpty := s.etags == [keysPerGroup]string{}
	switch op.kind {
	case readObject:
		return next, s.etags[op.key.index] == op.etag
	case listPrefix:
		return next, !isEmpty
	case writeObject:
		next.etags[op.key.index], isAllowed = op.etag, s.meetsCondition(op) && (s.hasBucket || op.etag == absent) && !s.isExpired(op)
		if op.outcome != unknown {
			next.latestCalls[op.key.index] = max(s.latestCalls[op.key.index], op.call.elapsed)
		}
	default:
		next.hasBucket = op.kind == createBucket
		isAllowed = next.hasBucket || s.hasBucket && isEmpty
		if op.kind == deleteBucket && op.outcome == succeeded {
			next.latestBucketDeletion = max(s.latestBucketDeletion, op.call.elapsed)
		}
	}
	next.pending = slices.DeleteFunc(slices.Clone(s.pending), func(older *operation) bool { return older == op || next.isExpired(older) })
	return next, isAllowed
}

// isExpired reports whether op is a write that may no longer take effect.
func (s groupState) isExpired(op *operation) bool {
	if s.level == onlyLinearizability || op.kind != writeObject {
		return false
	}
	precedesBucketDeletion := s.latestBucketDeletion > op.bucketDeadline
	isFinal := s.level == withFinality && s.latestReads[op.key.index] > op.finalityTime
	return precedesBucketDeletion || isFinal || s.latestCalls[op.key.index] > op.deadline
}

// explainOutcome returns the state after op, and whether its known outcome is correct in s.
func (s groupState) explainOutcome(op *operation) (next groupState, isCorrect bool) {
	if op.kind == readObject {
		s.latestReads[op.key.index] = max(s.latestReads[op.key.index], op.call.elapsed)
	}
	switch op.outcome {
	case preconditionFailed:
		return s, !s.meetsCondition(op)
	case noSuchKey:
		return s, s.etags[op.key.index] == absent
	case noSuchBucket:
		return s, !s.hasBucket
	default:
		return s.applyOperation(op)
	}
}

// listSuccessors explains op with as few pending operations as possible. Applying one
// earlier than necessary cannot be observed, and leaves fewer explanations for later.
func (s groupState) listSuccessors(op *operation) (successors []any) {
	if op.outcome == unknown {
		s.pending = append(slices.Clip(s.pending), op)
		slices.SortFunc(s.pending, comparePending)
		return []any{s}
	}
	// The longest useful sequence deletes every key and then the bucket.
	for states, length := []groupState{s}, 0; ; length++ {
		for _, state := range states {
			if next, isCorrect := state.explainOutcome(op); isCorrect {
				successors = append(successors, next)
			}
		}
		if len(successors) > 0 || length > keysPerGroup {
			return successors
		}
		states = applyOnePending(states)
	}
}

// effect has the finalityTime of an operation, because the order of pending covers only its other limit.
type effect struct {
	kind         operationKind
	key          objectKey
	etag         string
	ifAbsent     bool
	finalityTime time.Duration
}

// applyOnePending returns the states that one pending operation produces from one of states.
// Of several with the same effect, it applies the one that is least likely to be needed later.
func applyOnePending(states []groupState) (successors []groupState) {
	for _, state := range states {
		var effects []effect
		for _, op := range state.pending {
			own := effect{kind: op.kind, key: op.key, etag: op.etag, ifAbsent: op.ifAbsent, finalityTime: op.finalityTime}
			if !state.meetsCondition(op) || slices.Contains(effects, own) {
				continue
			}
			if next, isAllowed := state.applyOperation(op); isAllowed && !next.hasSameContents(state) {
				successors, effects = append(successors, next), append(effects, own)
			}
		}
	}
	return successors
}

// comparePending puts writes with If-Match first, which no later state admits, and then those that expire sooner.
func comparePending(a, b *operation) int {
	return cmp.Or(cmp.Compare(b.ifMatch, a.ifMatch), cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.response.sequence, b.response.sequence))
}
