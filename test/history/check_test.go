package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newOperation takes times in milliseconds.
func newOperation(call, end int, kind Kind, etag string, outcome Outcome) *Operation {
	return &Operation{Kind: kind, ETag: etag, Outcome: outcome, Call: time.Duration(call) * time.Millisecond, Return: time.Duration(end) * time.Millisecond}
}

func (op *Operation) withCondition(condition Condition) *Operation {
	op.Condition = condition
	return op
}

func TestCheckKeyClassifiesHistories(t *testing.T) {
	put := func(call int, etag string, outcome Outcome) *Operation {
		return newOperation(call, call+5, Put, etag, outcome)
	}
	get := func(call int, etag string) *Operation {
		return newOperation(call, call+5, Get, etag, Succeeded)
	}
	remove := func(call int, outcome Outcome) *Operation {
		return newOperation(call, call+5, Delete, absent, outcome)
	}
	ifA, ifAbsent := Condition{IfMatch: "a"}, Condition{IfAbsent: true}

	// Each history follows an acknowledged write of "a".
	for name, test := range map[string]struct {
		isLinearizable bool
		operations     []*Operation
	}{
		"concurrent read":         {true, []*Operation{put(10, "b", Succeeded), get(12, "a"), get(13, "b")}},
		"late unknown write":      {true, []*Operation{put(10, "b", Unknown), get(20, "a"), get(9000, "b")}},
		"unknown write unapplied": {true, []*Operation{put(10, "b", Unknown), put(20, "c", Succeeded).withCondition(ifA)}},
		"refusal after unknown":   {true, []*Operation{put(10, "b", Unknown), put(20, "c", PreconditionFailed).withCondition(ifA)}},
		"two unknown writes":      {true, []*Operation{put(10, "b", Unknown).withCondition(ifAbsent), remove(20, Unknown), get(30, "b")}},

		"stale read":           {false, []*Operation{get(10, "a"), get(11, "a"), put(20, "b", Succeeded), get(30, "a")}},
		"early read":           {false, []*Operation{get(10, "b"), put(20, "b", Succeeded), get(30, "b"), get(40, "b")}},
		"false absence":        {false, []*Operation{newOperation(10, 15, Head, absent, NotFound)}},
		"resurrection":         {false, []*Operation{remove(10, Succeeded), get(20, "a")}},
		"failed write applied": {false, []*Operation{put(10, "b", Failed), get(20, "b")}},
		"read goes back":       {false, []*Operation{put(10, "b", Unknown), get(20, "b"), get(30, "a")}},
		"write applied twice":  {false, []*Operation{put(10, "b", Unknown), get(20, "b"), put(30, "c", Succeeded), get(40, "b")}},
		"lost update":          {false, []*Operation{put(10, "b", Succeeded).withCondition(ifA), put(11, "c", Succeeded).withCondition(ifA)}},
		"second creation":      {false, []*Operation{put(10, "b", Succeeded).withCondition(ifAbsent)}},
		"false refusal": {false, []*Operation{
			put(10, "b", PreconditionFailed).withCondition(ifA), put(20, "c", Succeeded), put(30, "d", PreconditionFailed).withCondition(ifA),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if err := CheckKey(append(test.operations, put(0, "a", Succeeded))); test.isLinearizable {
				assert.NoError(t, err)
			} else {
				assert.ErrorContains(t, err, "is not linearizable")
			}
		})
	}
}

func TestCheckKeyLimitsLateWrites(t *testing.T) {
	for name, test := range map[string]struct {
		outcome                      Outcome
		delivery, end, overwriteCall int // in milliseconds
		isTooLate                    bool
	}{
		"soon after the disconnection": {outcome: Unknown, end: 10, overwriteCall: 3900},
		"long after the disconnection": {outcome: Unknown, end: 10, overwriteCall: 4100, isTooLate: true},
		"soon after the delivery":      {outcome: Succeeded, delivery: 10, end: 20_000, overwriteCall: 4900},
		"long after the delivery":      {outcome: Succeeded, delivery: 10, end: 20_000, overwriteCall: 5100, isTooLate: true},
		"open and unanswered":          {outcome: Unknown, delivery: 10, end: 20_000, overwriteCall: 5100, isTooLate: true},
		"slow upload":                  {outcome: Succeeded, end: 20_000, overwriteCall: 15_000},
	} {
		t.Run(name, func(t *testing.T) {
			late := newOperation(0, test.end, Put, "late", test.outcome)
			late.Delivery = time.Duration(test.delivery) * time.Millisecond
			overwrite := newOperation(test.overwriteCall, test.overwriteCall+5, Put, "newer", Succeeded)
			err := CheckKey([]*Operation{late, overwrite, newOperation(30_000, 30_005, Get, "late", Succeeded)})
			if test.isTooLate {
				assert.ErrorContains(t, err, "applied too late")
			} else {
				assert.NoError(t, err)
			}
		})
	}
}

func TestCheckKeyLimitsUnknownOutcomes(t *testing.T) {
	checkWithReadAt := func(call int) error {
		failed := newOperation(0, 5, Put, "failed", Unknown)
		failed.Finality = FinalityLimit
		return CheckKey([]*Operation{failed, newOperation(call, call+5, Get, absent, NotFound), newOperation(30_000, 30_005, Get, "failed", Succeeded)})
	}
	assert.NoError(t, checkWithReadAt(14_900))
	assert.ErrorContains(t, checkWithReadAt(15_100), "applied too late")
}

func TestCheckKeyAppliesARetriedCompletionOnce(t *testing.T) {
	for _, outcomes := range [][2]Outcome{{Unknown, Succeeded}, {Unknown, Unknown}, {Succeeded, Succeeded}, {Succeeded, Unknown}} {
		// The key is read, overwritten with "b" before the retry, and read again after it.
		checkReads := func(firstETag, secondETag string) error {
			return CheckKey([]*Operation{
				newOperation(0, 5, Multipart, "a", outcomes[0]), newOperation(10, 15, List, firstETag, Succeeded), newOperation(20, 25, Put, "b", Succeeded),
				newOperation(30, 35, Multipart, "a", outcomes[1]), newOperation(40, 45, List, secondETag, Succeeded),
			})
		}
		assert.NoError(t, checkReads("a", "b"), "outcomes=%v", outcomes)
		assert.ErrorContains(t, checkReads("a", "a"), "is not linearizable", "outcomes=%v", outcomes)
		assert.Equal(t, outcomes[0] == Unknown, checkReads(absent, "a") == nil, "outcomes=%v", outcomes)
	}
	assert.ErrorContains(t, CheckKey([]*Operation{
		newOperation(0, 5, Multipart, "a", Unknown), newOperation(10, 15, Multipart, "a", Succeeded), newOperation(20, 25, Get, absent, NotFound),
	}), "is not linearizable", "an acknowledged retry has no effect")
}

func TestCheckKeySeparatesBucketGenerations(t *testing.T) {
	// The bucket is deleted at 10 s, and has the object at 30 s. Times are in milliseconds.
	for name, test := range map[string]struct {
		kind                                        Kind
		outcome                                     Outcome
		uploadCreation, call, delivery, end, status int
		expectedError                               string
	}{
		"new write":             {kind: Put, outcome: Succeeded, call: 11_000, end: 11_005, status: 200},
		"recent write":          {kind: Put, outcome: Unknown, call: 9000, end: 9005},
		"new upload":            {kind: Multipart, outcome: Succeeded, uploadCreation: 11_000, call: 12_000, end: 12_005, status: 200},
		"acknowledged write":    {kind: Put, outcome: Succeeded, call: 9000, end: 9005, status: 200, expectedError: "is not linearizable"},
		"write that got 503":    {kind: Put, outcome: Unknown, call: 9000, end: 9005, status: 503, expectedError: "too late"},
		"abandoned write":       {kind: Put, outcome: Unknown, call: 5000, end: 5005, expectedError: "too late"},
		"delayed write":         {kind: Put, outcome: Succeeded, call: 4000, delivery: 4001, end: 20_000, status: 200, expectedError: "too late"},
		"old upload":            {kind: Multipart, outcome: Succeeded, uploadCreation: 9000, call: 12_000, end: 12_005, status: 200, expectedError: "too late"},
		"unanswered completion": {kind: Multipart, outcome: Unknown, uploadCreation: 9000, call: 9500, end: 12_000, expectedError: "too late"},
	} {
		t.Run(name, func(t *testing.T) {
			write := newOperation(test.call, test.end, test.kind, "a", test.outcome)
			write.Status = test.status
			write.Delivery = time.Duration(test.delivery) * time.Millisecond
			write.UploadCreation = time.Duration(test.uploadCreation) * time.Millisecond
			err := CheckKey([]*Operation{write, newOperation(10_000, 10_005, DeleteBucket, absent, Succeeded), newOperation(30_000, 30_005, Get, "a", Succeeded)})
			if test.expectedError == "" {
				assert.NoError(t, err)
			} else {
				assert.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
