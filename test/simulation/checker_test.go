package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"

	"skerry/test/history/boundedsearch"
)

// newOperation returns an operation that runs between two times, in seconds.
func newOperation(kind operationKind, etag string, result outcome, call, response int64) operation {
	callTime := time.Duration(call) * time.Second
	return operation{
		kind: kind, etag: etag, outcome: result, ending: answered, transmission: transmission{sendTime: callTime, deliveryTime: callTime},
		call: instant{call, callTime}, response: instant{response, time.Duration(response) * time.Second},
	}
}

func TestCheckerClassifiesHistories(t *testing.T) {
	write := func(etag string, result outcome, start int64) operation {
		return newOperation(writeObject, etag, result, start, start+1)
	}
	read := func(etag string, start int64) operation {
		return newOperation(readObject, etag, succeeded, start, start+1)
	}
	create := func(etag string, result outcome) operation {
		op := write(etag, result, 0)
		op.ifAbsent = true
		return op
	}
	proxiedWrite := write("a", unknown, 0)
	proxiedWrite.ending = leftOpen
	// delay returns an abandoned write that is signed at 0 s and delivered at 20 s.
	delay := func(clockSkew time.Duration) operation {
		op := proxiedWrite
		op.deliveryTime = 20 * time.Second
		op.clockSkew = clockSkew
		op.signature.Time = time.Unix(0, 0).Add(clockSkew)
		op.signature.Fingerprint = 1
		return op
	}
	presignedWrite := delay(0)
	presignedWrite.signature.Time = time.Time{}
	slowWrite := newOperation(writeObject, "a", succeeded, 0, 20)
	disconnectedWrite := newOperation(writeObject, "a", unknown, 0, 0)
	disconnectedWrite.ending = disconnected
	recreation := []operation{newOperation(deleteBucket, absent, succeeded, 2, 3), newOperation(createBucket, absent, succeeded, 4, 5)}
	deletion := newOperation(deleteBucket, absent, succeeded, 0, 1)
	for name, test := range map[string]struct {
		expectedViolation string
		operations        []operation
	}{
		"unanswered write applies":          {"", []operation{write("a", unknown, 0), read(absent, 2), read("a", 20)}},
		"unanswered write overtakes":        {"", []operation{write("a", unknown, 0), write("b", succeeded, 2), read("a", 4)}},
		"old unanswered write overtakes":    {"reordering", []operation{write("a", unknown, 0), write("b", succeeded, 6), read("a", 8)}},
		"proxied write overtakes":           {"", []operation{proxiedWrite, write("b", succeeded, 5), read("a", 8)}},
		"old proxied write overtakes":       {"reordering", []operation{proxiedWrite, write("b", succeeded, 6), read("a", 8)}},
		"disconnected write overtakes":      {"reordering", []operation{disconnectedWrite, write("b", succeeded, 5), read("a", 8)}},
		"delayed write applies":             {"", []operation{delay(0), read(absent, 19), read("a", 21)}},
		"delayed write overtakes":           {"reordering", []operation{delay(0), write("b", succeeded, 6), read("a", 21)}},
		"presigned write overtakes":         {"", []operation{presignedWrite, write("b", succeeded, 6), read("a", 21)}},
		"identical writes overtake":         {"", []operation{delay(0), delay(0), write("b", succeeded, 6), read("a", 21)}},
		"fast clock conceals a delay":       {"", []operation{delay(3 * time.Second), write("b", succeeded, 8), read("a", 21)}},
		"delay exceeds a fast clock":        {"reordering", []operation{delay(3 * time.Second), write("b", succeeded, 9), read("a", 21)}},
		"future signature overtakes":        {"reordering", []operation{delay(10 * time.Minute), write("b", succeeded, 6), read("a", 21)}},
		"slow clock conceals nothing":       {"reordering", []operation{delay(-time.Minute), write("b", succeeded, 6), read("a", 21)}},
		"failed write is read late":         {"", []operation{write("a", unknown, 0), read(absent, 114), read("a", 200)}},
		"failed write resurfaces":           {"finality", []operation{write("a", unknown, 0), read(absent, 116), read("a", 200)}},
		"failed deletion resurfaces":        {"finality", []operation{write("a", succeeded, 0), write(absent, unknown, 2), read("a", 116), read(absent, 200)}},
		"slow write applies":                {"", []operation{slowWrite, read(absent, 15), read("a", 21)}},
		"slow write overtakes":              {"reordering", []operation{slowWrite, write("b", succeeded, 6), read("a", 21)}},
		"running write enters a new bucket": {"", append([]operation{proxiedWrite, read("a", 6)}, recreation...)},
		"failed write enters a new bucket":  {"reordering", append([]operation{write("a", unknown, 0), read("a", 6)}, recreation...)},
		"write applies twice":               {"linearizability", []operation{newOperation(writeObject, "a", unknown, 0, 9), read("a", 1), write("b", succeeded, 3), read("a", 5)}},
		"refused write appears":             {"linearizability", []operation{write("a", notApplied, 0), read("a", 2)}},
		"stale read":                        {"linearizability", []operation{write("a", succeeded, 0), read(absent, 2)}},
		"one of two creations succeeds":     {"", []operation{create("a", succeeded), create("b", preconditionFailed)}},
		"both creations succeed":            {"linearizability", []operation{create("a", succeeded), create("b", succeeded)}},
		"condition fails without a reason":  {"linearizability", []operation{create("a", preconditionFailed)}},
		"deleted bucket refuses a write":    {"", []operation{deletion, write("a", noSuchBucket, 0)}},
		"deleted bucket accepts a write":    {"linearizability", []operation{deletion, write("a", succeeded, 0)}},
		"empty prefix is listed":            {"linearizability", []operation{newOperation(listPrefix, absent, succeeded, 0, 1)}},
	} {
		assert.Equal(t, test.expectedViolation, classifyHistory(test.operations...), name)
	}
}

// classifyHistory returns the kind of the violation in operations, or "".
func classifyHistory(operations ...operation) string {
	h := history{quorumPeriods: []period{{start: 100 * time.Second, end: 115 * time.Second}}}
	for _, op := range operations {
		h.addOperation(op)
	}
	kind, _, _ := strings.Cut(strings.Join(h.checkConsistency(), ""), ":")
	return kind
}

// newCompletion returns an attempt to complete the upload "a", which was created at the time creation. Times are in seconds.
func newCompletion(result outcome, creation, call, send, response int64) operation {
	op := newOperation(writeObject, "a", result, send, response)
	op.call = instant{call, time.Duration(call) * time.Second}
	op.uploadCreation = instant{creation, time.Duration(creation) * time.Second}
	return op
}

func TestCheckerAppliesARetriedCompletionOnce(t *testing.T) {
	for _, retryOutcome := range []outcome{succeeded, unknown} {
		// The key is read, overwritten with "b" before the retry, and read again after it.
		classifyReads := func(firstETag, secondETag string) string {
			first := newCompletion(unknown, 1, 2, 2, 3)
			return classifyHistory(first, newOperation(readObject, firstETag, succeeded, 4, 5), newOperation(writeObject, "b", succeeded, 20, 21),
				newCompletion(retryOutcome, 1, 2, 22, 23), newOperation(readObject, secondETag, succeeded, 24, 25))
		}
		assert.Empty(t, classifyReads("a", "b"), "the first attempt applies")
		assert.Empty(t, classifyReads(absent, "a"), "the retry applies")
		assert.Equal(t, "linearizability", classifyReads("a", "a"), "both apply")
	}
}

func TestCheckerSeparatesBucketGenerations(t *testing.T) {
	abandonWrite := func(call int64) operation {
		op := newOperation(writeObject, "a", unknown, call, call+1)
		op.ending = leftOpen
		return op
	}
	// The bucket is deleted at 10 s and created at 12 s, and then has the object.
	for name, test := range map[string]struct {
		expectedViolation string
		write             operation
	}{
		"recent write":               {"", abandonWrite(6)},
		"old abandoned write":        {"reordering", abandonWrite(4)},
		"old acknowledged write":     {"reordering", newOperation(writeObject, "a", succeeded, 4, 16)},
		"completion of a new upload": {"", newCompletion(succeeded, 14, 15, 15, 16)},
		"completion of an old one":   {"reordering", newCompletion(succeeded, 8, 15, 15, 16)},
		"running completion":         {"reordering", newCompletion(succeeded, 8, 9, 9, 16)},
		"unanswered completion":      {"reordering", newCompletion(unknown, 8, 9, 9, 16)},
	} {
		actual := classifyHistory(test.write, newOperation(deleteBucket, absent, succeeded, 10, 11),
			newOperation(createBucket, absent, succeeded, 12, 13), newOperation(readObject, "a", succeeded, 20, 21))
		assert.Equal(t, test.expectedViolation, actual, name)
	}
}

func TestCheckerRequiresFinalityOnAnOpenConnection(t *testing.T) {
	write := newOperation(writeObject, "a", unknown, 0, 1)
	write.ending = leftOpen
	actual := classifyHistory(write, newOperation(readObject, absent, succeeded, 116, 117), newOperation(readObject, "a", succeeded, 200, 201))
	assert.Equal(t, "finality", actual)
}

func TestCheckerOrdersALongWriteWithoutAnExponentialSearch(t *testing.T) {
	for _, result := range []outcome{succeeded, unknown} {
		var h history
		// A search that applies the long write first fails only at the last read, and then tries all 2^40 subsets of the others.
		for _, op := range slices.Concat(
			[]operation{newOperation(writeObject, "a", result, 0, 6), newOperation(writeObject, "b", succeeded, 1, 2)},
			slices.Repeat([]operation{newOperation(readObject, "b", succeeded, 3, 4)}, 40),
			[]operation{newOperation(readObject, "a", succeeded, 7, 8)},
		) {
			h.addOperation(op)
		}
		actual := boundedsearch.CheckOperations(newModel(0, withFinality), convertOperations(h.listConstraints(0)), 10_000)
		assert.Equal(t, porcupine.Ok, actual, "outcome=%s", result)
	}
}

func TestCheckerClassifiesHistoriesWithALongWrite(t *testing.T) {
	read := func(etag string, call, response int64) operation {
		return newOperation(readObject, etag, succeeded, call, response)
	}
	overwrite, readOfOtherKey := newOperation(writeObject, "b", succeeded, 3, 4), read(absent, 6, 7)
	readOfOtherKey.key.index = 1
	// "a" is written between 2 s and 12 s.
	for name, test := range map[string]struct {
		expectedViolation string
		operations        []operation
	}{
		"applies after a newer write":          {"", []operation{overwrite, read("b", 5, 6), read("a", 7, 8)}},
		"applies before a newer write":         {"", []operation{read("a", 2, 3), overwrite, read("b", 13, 14)}},
		"long read sees it before that write":  {"", []operation{read("a", 2, 9), overwrite, read("b", 13, 14)}},
		"another key is absent":                {"", []operation{read("a", 3, 4), readOfOtherKey, read("a", 8, 9)}},
		"is read before its call":              {"linearizability", []operation{read("a", 0, 1), overwrite}},
		"is read before and after a newer one": {"linearizability", []operation{read("a", 1, 2), overwrite, read("a", 7, 8)}},
		"is lost after a read":                 {"linearizability", []operation{overwrite, read("a", 5, 6), read("b", 7, 8)}},
		"applies after its response":           {"linearizability", []operation{overwrite, read("b", 13, 14), read("a", 15, 16)}},
	} {
		actual := classifyHistory(append(test.operations, newOperation(writeObject, "a", succeeded, 2, 12))...)
		assert.Equal(t, test.expectedViolation, actual, name)
	}
}
