package record

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
)

func TestApplyChecksEachCondition(t *testing.T) {
	revision := revisioned.Revision{Token: 5, Sequence: 1}
	present, absent := State{Value: Value{Revision: revision, ETag: "a"}, Exists: true}, State{}
	current := &protocol.Predecessor{Revision: revision, Token: 5}
	for name, test := range map[string]struct {
		previous    State
		history     History
		write       Write
		predecessor *protocol.Predecessor
		expected    error
	}{
		"matching ETag":           {previous: present, write: Write{Condition: Condition{IfMatch: "a"}}},
		"other ETag":              {previous: present, write: Write{Condition: Condition{IfMatch: "b"}}, expected: ErrPreconditionFailed},
		"skipped key":             {previous: absent, write: Write{Delete: true, SkipsAbsentKey: true}, expected: ErrNotFound},
		"undecodable key":         {previous: absent, history: History{IsUndecided: true}, write: Write{Delete: true, SkipsAbsentKey: true}},
		"current predecessor":     {previous: present, predecessor: current},
		"deleted predecessor":     {previous: absent, history: History{AbsenceToken: 9}, predecessor: current, expected: errcode.PredecessorReplaced},
		"absence, then new write": {history: History{HasAppliedWrite: true}, predecessor: &protocol.Predecessor{Token: 5}, expected: errcode.PredecessorReplaced},
	} {
		_, _, err := Apply(&test.previous, test.history, Change{Write: &test.write, Predecessor: test.predecessor})
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestApplyKeepsItsInputAndNeverLowersTheTimes(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		state, now := State{}, time.Unix(1e9, 0)
		for step := range 100 {
			now = now.Add(time.Second)
			write := Write{ETag: strconv.Itoa(step), Delete: random.IntN(4) == 0, KeepModTime: random.IntN(4) == 0}
			change := Change{Write: &write, Now: now.Add(-time.Duration(random.Int64N(int64(maxClockSkew / 2))))} // by the clock of any holder
			isSlow := random.IntN(2) == 0
			if isSlow {
				change.MinAge = new(time.Duration(random.Int64N(int64(time.Hour))))
			}
			previous := state
			next, _, err := Apply(&state, History{}, change)
			require.NoError(t, err)
			require.Equal(t, previous, state, "seed=%d", seed)
			require.Equal(t, !write.Delete, next.Exists && next.ETag == write.ETag, "seed=%d", seed)
			require.False(t, next.ModTime.Before(state.ModTime), "seed=%d", seed)
			if isSlow {
				require.False(t, next.GetStartTime().Before(state.GetStartTime()), "seed=%d", seed)
			}
			state = next
		}
	}
}
