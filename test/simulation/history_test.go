package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"

	"skerry/test/history/boundedsearch"
)

const (
	// maxCheckerStepCount steps take about 2 CPU minutes.
	maxCheckerStepCount = 170_000_000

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

	readVersion    operationKind = "readVersion"
	listVersions   operationKind = "listVersions"
	removeVersions operationKind = "removeVersions"
	tagVersion     operationKind = "tagVersion"
	setVersioning  operationKind = "setVersioning"

	setLock      operationKind = "setLock"
	setRetention operationKind = "setRetention"
	setLegalHold operationKind = "setLegalHold"
)

type outcome string

const (
	succeeded          outcome = "succeeded"
	preconditionFailed outcome = "preconditionFailed"
	noSuchKey          outcome = "noSuchKey"
	noSuchBucket       outcome = "noSuchBucket"
	locked             outcome = "locked"
	notApplied         outcome = "notApplied"
	unknown            outcome = "unknown"
	appliedUnanswered  outcome = "appliedUnanswered" // inferred by the checker
)

// ending is how a client's wait for a response ended.
type ending string

const (
	answered     ending = "answered"
	disconnected ending = "disconnected"
	leftOpen     ending = "leftOpen" // the server cannot tell that the client has left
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
	ending         ending
	call, response instant
	// transmission is set for a write. Its sendTime is later than call for a repeated completion.
	transmission
	hasBody bool
	// uploadCreation is set for a completion. It follows the response to CreateUpload, and identifies the upload.
	uploadCreation instant
	// processingTime is how long the gateway works on a write before it can commit it.
	processingTime time.Duration
	writeLimits    // set by the checker
	versionFields
	lockFields
}

func (op operation) isCompletion() bool { return op.uploadCreation != instant{} }

func (op operation) String() string {
	return fmt.Sprintf("%s %v etag=%.8q ifMatch=%.8q ifAbsent=%t: %s, %s [%.6f, %.6f]",
		op.kind, op.key, op.etag, op.ifMatch, op.ifAbsent, op.outcome, op.ending, op.call.elapsed.Seconds(), op.response.elapsed.Seconds()) +
		op.formatVersions() + op.formatLock()
}

type history struct {
	mutex      sync.Mutex
	operations map[int][]operation // by group
	// quorumPeriods are periods without faults in which a write quorum of every set voted, in order.
	quorumPeriods []period
	// serverClockError is the final result of getMajorityClockError.
	serverClockError time.Duration
	// isComplete is set once the versions of every key have been listed for the last time.
	isComplete bool
}

func (h *history) addQuorumPeriod(added period) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.quorumPeriods = append(h.quorumPeriods, added)
}

func (h *history) addOperation(op operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.operations == nil {
		h.operations = map[int][]operation{}
	}
	h.operations[op.key.group] = append(h.operations[op.key.group], op)
}

// checkConsistency returns one violation per group whose history Porcupine does not accept within maxCheckerStepCount.
func (h *history) checkConsistency() (violations []string) {
	for _, group := range slices.Sorted(maps.Keys(h.operations)) {
		constraints := h.listConstraints(group)
		violation := findViolation(group, constraints)
		// The first check applies the limits of each attempt, and the second allows one effect per upload.
		if merged := mergeCompletions(constraints); violation == "" && len(merged) < len(constraints) {
			violation = findViolation(group, merged)
		}
		if violation != "" {
			violations = append(violations, violation)
		}
	}
	return violations
}

// findViolation returns "" if Porcupine accepts constraints.
func findViolation(group int, constraints []operation) string {
	events := convertOperations(constraints)
	switch boundedsearch.CheckOperations(newModel(group, withFinality), events, maxCheckerStepCount) {
	case porcupine.Ok:
		return ""
	case porcupine.Illegal:
		return describeIllegalHistory(group, events)
	default:
		return fmt.Sprintf("checker: group=%d is unverified after stepCount=%d", group, maxCheckerStepCount)
	}
}

// mergeCompletions replaces the attempts that may have completed one upload by the last of them, with the latest of their limits.
func mergeCompletions(constraints []operation) (merged []operation) {
	indexes := map[instant]int{} // in merged, by uploadCreation
	for _, op := range constraints {
		if !op.isCompletion() || op.outcome != succeeded && op.outcome != unknown {
			merged = append(merged, op)
		} else if index, isRetry := indexes[op.uploadCreation]; isRetry {
			op.writeLimits = mergeLimits(op.writeLimits, merged[index].writeLimits)
			merged[index] = op
		} else {
			indexes[op.uploadCreation] = len(merged)
			merged = append(merged, op)
		}
	}
	return merged
}

// listConstraints returns the operations of group that the checker must explain, with their limits.
func (h *history) listConstraints(group int) (constraints []operation) {
	for index, op := range h.operations[group] {
		// An operation that had no effect and observed nothing constrains nothing. If a
		// write reported as not applied is read later, that read has no explanation.
		if op.outcome == notApplied || op.outcome == unknown && op.kind == readObject {
			continue
		}
		if op.kind == writeObject {
			op.writeLimits = h.computeWriteLimits(h.operations[group], index)
		}
		constraints = append(constraints, op)
	}
	return constraints
}

// describeIllegalHistory tells a late write, which is linearizable, from other violations.
func describeIllegalHistory(group int, events []porcupine.Operation) string {
	isLegal := func(level strictness) bool {
		return boundedsearch.CheckOperations(newModel(group, level), events, maxCheckerStepCount) == porcupine.Ok
	}
	switch {
	case isLegal(withReorderingLimit):
		return fmt.Sprintf("finality: only a failed write that became visible too late explains %v", findUnexplained(newModel(group, withFinality), events))
	case isLegal(onlyLinearizability):
		return fmt.Sprintf("reordering: only a write that applied too late explains %v", findUnexplained(newModel(group, withReorderingLimit), events))
	default:
		return fmt.Sprintf("linearizability: no order explains %v", findUnexplained(newModel(group, onlyLinearizability), events))
	}
}

// convertOperations shortens the search with what the whole history says about unanswered
// writes. One whose unique ETag was seen took effect before then. Those never seen are interchangeable.
func convertOperations(operations []operation) (events []porcupine.Operation) {
	firstSeen, writeCounts := map[string]int64{}, map[string]int{}
	for _, op := range operations {
		seen := op.etag
		if op.kind == writeObject {
			seen = op.ifMatch
			writeCounts[op.etag]++
		}
		if op.outcome == succeeded {
			firstSeen[seen] = min(cmp.Or(firstSeen[seen], math.MaxInt64), op.response.sequence)
		}
	}
	for _, op := range operations {
		event := porcupine.Operation{Input: &op, Call: op.call.sequence, Return: op.call.sequence}
		switch {
		case op.outcome != unknown:
			event.Return = op.response.sequence
		case op.etag == absent:
		case firstSeen[op.etag] == 0:
			op.etag = "unseen"
		case writeCounts[op.etag] == 1:
			op.outcome, event.Return = appliedUnanswered, max(event.Call, firstSeen[op.etag])
		}
		if op.kind == writeObject && op.outcome != unknown && op.etag != absent && writeCounts[op.etag] == 1 {
			event.Call = min(max(event.Call, findLatestPredecessorCall(operations, op)), event.Return)
		}
		events = append(events, event)
	}
	return events
}

// findLatestPredecessorCall returns a sequence number after which write, the only one with its ETag, has applied if that ETag was seen.
// An operation that left the key with another ETag, and ended before one that saw this ETag began, precedes write.
func findLatestPredecessorCall(operations []operation, write operation) (latestCall int64) {
	isSuccessOnKey := func(op operation) bool {
		return op.key == write.key && op.outcome == succeeded && (op.kind == readObject || op.kind == writeObject)
	}
	var lastSeen int64
	for _, op := range operations {
		if isSuccessOnKey(op) && (op.kind == readObject && op.etag == write.etag || op.kind == writeObject && op.ifMatch == write.etag) {
			lastSeen = max(lastSeen, op.call.sequence)
		}
	}
	for _, op := range operations {
		if isSuccessOnKey(op) && op.etag != write.etag && op.response.sequence < lastSeen {
			latestCall = max(latestCall, op.call.sequence)
		}
	}
	return latestCall
}

// findUnexplained returns the first operation to end that is not in the longest partial linearization.
func findUnexplained(model porcupine.NondeterministicModel, events []porcupine.Operation) any {
	longest := boundedsearch.FindLongestLinearization(model, events, maxCheckerStepCount)
	first := porcupine.Operation{Return: math.MaxInt64}
	for index, event := range events {
		if event.Return < first.Return && !slices.Contains(longest, index) {
			first = event
		}
	}
	return first.Input
}
