package simulation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// abandonedWriteLifetime is how long after its client has disconnected a write may
	// still overtake newer ones: the lifetime of a write ticket, plus one second.
	abandonedWriteLifetime = 4 * time.Second
	checkerTimeout         = 2 * time.Minute

	// keysPerGroup keys share a common prefix, and are checked as one object.
	keysPerGroup = 2
	// temporaryGroup has the only keys of a bucket that is deleted and created repeatedly.
	temporaryGroup = -1
	absent         = ""
)

type objectKey struct{ group, index int }

func (k objectKey) getBucket() string {
	if k.group == temporaryGroup {
		return "temporary"
	}
	return "permanent"
}

func (k objectKey) getPrefix() string { return fmt.Sprintf("g%02d/", k.group) }
func (k objectKey) String() string    { return fmt.Sprintf("%sk%d", k.getPrefix(), k.index) }

type operationKind string

const (
	readObject   operationKind = "read"
	writeObject  operationKind = "write" // a delete writes the ETag absent
	listPrefix   operationKind = "listPrefix"
	createBucket operationKind = "createBucket"
	deleteBucket operationKind = "deleteBucket"
)

type outcome string

const (
	succeeded          outcome = "succeeded"
	preconditionFailed outcome = "preconditionFailed"
	noSuchKey          outcome = "noSuchKey"
	noSuchBucket       outcome = "noSuchBucket"
	notApplied         outcome = "notApplied"
	unknown            outcome = "unknown"
)

// instant orders events, many of which share one virtual time.
type instant struct {
	sequence int64
	elapsed  time.Duration
}

// operation is a request and its result, as the client saw them.
type operation struct {
	kind           operationKind
	key            objectKey
	etag           string // read or written
	ifMatch        string
	ifAbsent       bool
	outcome        outcome
	call, response instant
}

func (op operation) String() string {
	return fmt.Sprintf("%s %v etag=%.8q ifMatch=%.8q ifAbsent=%t: %s [%.6f, %.6f]",
		op.kind, op.key, op.etag, op.ifMatch, op.ifAbsent, op.outcome, op.call.elapsed.Seconds(), op.response.elapsed.Seconds())
}

// groupState is the sequential specification of a group of keys and its bucket.
type groupState struct {
	hasBucket bool
	etags     [keysPerGroup]string
}

// applyOperation returns the state after op has succeeded, and whether it can succeed.
func (s groupState) applyOperation(op operation) (next groupState, isAllowed bool) {
	next = s
	isEmpty := s.etags == [keysPerGroup]string{}
	switch op.kind {
	case readObject:
		return next, s.etags[op.key.index] == op.etag
	case listPrefix:
		return next, !isEmpty
	case writeObject:
		next.etags[op.key.index] = op.etag
		return next, s.meetsCondition(op) && (s.hasBucket || op.etag == absent)
	default:
		next.hasBucket = op.kind == createBucket
		return next, next.hasBucket || s.hasBucket && isEmpty
	}
}

func (s groupState) meetsCondition(op operation) bool {
	current := s.etags[op.key.index]
	return (op.ifMatch == "" || op.ifMatch == current) && (!op.ifAbsent || current == absent)
}

// listSuccessors returns the states that are consistent with the outcome of op.
func (s groupState) listSuccessors(op operation) (states []any) {
	if next, isAllowed := s.applyOperation(op); isAllowed && (op.outcome == succeeded || op.outcome == unknown) {
		states = append(states, next)
	}
	switch {
	case op.outcome == unknown, op.outcome == notApplied,
		op.outcome == preconditionFailed && !s.meetsCondition(op),
		op.outcome == noSuchKey && s.etags[op.key.index] == absent,
		op.outcome == noSuchBucket && !s.hasBucket:
		states = append(states, s)
	}
	return states
}

type history struct {
	mutex      sync.Mutex
	operations map[int][]operation // by group
}

func (h *history) addOperation(op operation) {
	// An operation that had no effect and observed nothing constrains nothing. If a
	// write reported as not applied is read later, that read has no explanation.
	if op.outcome == notApplied || op.outcome == unknown && op.kind == readObject {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.operations == nil {
		h.operations = map[int][]operation{}
	}
	h.operations[op.key.group] = append(h.operations[op.key.group], op)
}

// findLatestEffect returns the last sequence number at which op can take effect. A write
// with an unknown outcome must precede every acknowledged write that started long after it ended.
func findLatestEffect(op operation, operations []operation) int64 {
	if op.outcome != unknown {
		return op.response.sequence
	}
	latest := int64(math.MaxInt64)
	for _, newer := range operations {
		if op.kind == writeObject && newer.kind == writeObject && newer.key == op.key && newer.outcome == succeeded &&
			newer.call.elapsed > op.response.elapsed+abandonedWriteLifetime {
			latest = min(latest, newer.response.sequence)
		}
	}
	return latest
}

// checkLinearizability returns one violation per group whose history Porcupine does not accept in time.
func (h *history) checkLinearizability() (violations []string) {
	for _, group := range slices.Sorted(maps.Keys(h.operations)) {
		specification := porcupine.NondeterministicModel{
			Init: func() []any { return []any{groupState{hasBucket: group != temporaryGroup}} },
			Step: func(state, input, _ any) []any { return state.(groupState).listSuccessors(input.(operation)) },
		}
		var events []porcupine.Operation
		for _, op := range h.operations[group] {
			events = append(events, porcupine.Operation{Input: op, Call: op.call.sequence, Return: findLatestEffect(op, h.operations[group])})
		}
		if result := porcupine.CheckOperationsTimeout(specification.ToModel(), events, checkerTimeout); result != porcupine.Ok {
			violations = append(violations, fmt.Sprintf("linearizability: result=%s at %v", result, findUnexplained(specification.ToModel(), events)))
		}
	}
	return violations
}

// findUnexplained returns the first operation to end that is not in the longest partial linearization.
func findUnexplained(model porcupine.Model, events []porcupine.Operation) any {
	_, info := porcupine.CheckOperationsVerbose(model, events, checkerTimeout)
	longest := slices.MaxFunc(append(info.PartialLinearizations()[0], nil), func(a, b []int) int { return len(a) - len(b) })
	first := porcupine.Operation{Return: math.MaxInt64}
	for index, event := range events {
		if event.Return < first.Return && !slices.Contains(longest, index) {
			first = event
		}
	}
	return first.Input
}
