package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newOperation returns an operation that runs between two times, in seconds.
func newOperation(kind operationKind, etag string, result outcome, call, response int64) operation {
	return operation{
		kind: kind, etag: etag, outcome: result,
		call: instant{call, time.Duration(call) * time.Second}, response: instant{response, time.Duration(response) * time.Second},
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
	deletion := newOperation(deleteBucket, absent, succeeded, 0, 1)
	for name, test := range map[string]struct {
		isValid    bool
		operations []operation
	}{
		"unanswered write applies":         {true, []operation{write("a", unknown, 0), read(absent, 2), read("a", 20)}},
		"unanswered write overtakes":       {true, []operation{write("a", unknown, 0), write("b", succeeded, 2), read("a", 4)}},
		"old unanswered write overtakes":   {false, []operation{write("a", unknown, 0), write("b", succeeded, 6), read("a", 8)}},
		"write applies twice":              {false, []operation{newOperation(writeObject, "a", unknown, 0, 9), read("a", 1), write("b", succeeded, 3), read("a", 5)}},
		"refused write appears":            {false, []operation{write("a", notApplied, 0), read("a", 2)}},
		"stale read":                       {false, []operation{write("a", succeeded, 0), read(absent, 2)}},
		"one of two creations succeeds":    {true, []operation{create("a", succeeded), create("b", preconditionFailed)}},
		"both creations succeed":           {false, []operation{create("a", succeeded), create("b", succeeded)}},
		"condition fails without a reason": {false, []operation{create("a", preconditionFailed)}},
		"deleted bucket refuses a write":   {true, []operation{deletion, write("a", noSuchBucket, 0)}},
		"deleted bucket accepts a write":   {false, []operation{deletion, write("a", succeeded, 0)}},
		"empty prefix is listed":           {false, []operation{newOperation(listPrefix, absent, succeeded, 0, 1)}},
	} {
		var h history
		for _, op := range test.operations {
			h.addOperation(op)
		}
		assert.Equal(t, test.isValid, len(h.checkLinearizability()) == 0, name)
	}
}
