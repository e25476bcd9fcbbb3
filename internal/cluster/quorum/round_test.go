package quorum

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/virtualtime"
)

const (
	scriptedMethod       = rpc.Method(1)
	scriptedMemoryMethod = rpc.Method(2)
	scriptedDiskCount    = 8
)

// scriptedDisk answers every request in the same way.
type scriptedDisk struct {
	sets   *Sets
	set    *Set
	delay  time.Duration
	code   errcode.Code
	epochs diskset.DiskEpochs

	// isUncached refuses scriptedMemoryMethod.
	isUncached bool

	canceledCount atomic.Int32

	reporter  *FaultReporter
	condition DiskCondition
}

func (d *scriptedDisk) handleRequest(request *transport.Request) { d.answer(request, d.code) }

func (d *scriptedDisk) handleMemoryRequest(request *transport.Request) {
	if d.isUncached {
		d.answer(request, errcode.IndexNotCached)
	} else {
		d.answer(request, d.code)
	}
}

func (d *scriptedDisk) answer(request *transport.Request, code errcode.Code) {
	_, digest, err := ReadPrefix(wire.NewDecoder(request.Payload.Bytes), d.sets)
	if err != nil {
		request.Fail(err)
		return
	}
	reply := append(d.set.AppendReplyPrefix(nil, digest, d.epochs, code), byte(d.set.Position))
	ctx, timer := request.Context(), time.After(d.delay)
	go func() {
		select {
		case <-timer:
			request.Reply(reply)
		case <-ctx.Done():
			d.canceledCount.Add(1)
		}
	}()
}

// scriptedSet is a set with parity 2, as seen by the server of position 0, which asks the positions in order.
type scriptedSet struct {
	*Set
	network *memnet.Network
	disks   [scriptedDiskCount]scriptedDisk
}

func runScriptedSet(t *testing.T, test func(*testing.T, *scriptedSet)) {
	virtualtime.Test(t, func(t *testing.T) {
		layout, err := topology.New(scriptedDiskCount, 1, 2, [16]byte{})
		require.NoError(t, err)
		s := &scriptedSet{network: memnet.New(1)}
		var addresses []string
		for server := range scriptedDiskCount {
			addresses = append(addresses, fmt.Sprint("server", server))
		}
		for server, address := range addresses {
			listener, err := s.network.Listen(address)
			require.NoError(t, err)
			endpoint, err := transport.New(transport.Options{
				Self: server, Addresses: addresses, Listener: listener, Dial: s.network.Dialer(address), Secret: []byte("secret"),
			})
			require.NoError(t, err)
			t.Cleanup(endpoint.Close)
			s.disks[server].sets = NewSets(endpoint, topology.NewTracker(layout))
			s.disks[server].set = s.disks[server].sets.Get(0)
			endpoint.Handle(scriptedMethod, s.disks[server].handleRequest)
			endpoint.Handle(scriptedMemoryMethod, s.disks[server].handleMemoryRequest)
			s.disks[server].reporter = NewFaultReporter(endpoint, s.disks[server].sets, func(int) DiskCondition { return s.disks[server].condition })
			endpoint.Start()
		}
		s.Set = s.disks[0].set
		time.Sleep(time.Second)
		test(t, s)
	})
}

type emptyExchange struct{}

func (emptyExchange) AppendRequest(b []byte, _, _ int) (head, tail []byte) { return b, nil }
func (emptyExchange) ReadReply(int, *wire.Decoder)                         {}
func (emptyExchange) IsComplete(diskset.Mask) bool                         { return true }

func (s *scriptedSet) runRound(plan Plan) (Result, time.Duration) {
	plan.Method = scriptedMethod
	startTime := time.Now()
	result := new(Round).Run(s.Set, plan, emptyExchange{})
	return result, time.Since(startTime)
}

func TestRoundSeeksOnlyOnTheDisksThatItsQuorumLacks(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		const quorumSize, paused = 3, scriptedDiskCount - 1
		s.network.Pause(fmt.Sprint("server", paused))
		time.Sleep(time.Second)
		for uncached := range diskset.MaskOf(paused) {
			for position := range s.disks {
				s.disks[position].isUncached = uncached.Has(position)
			}
			result, duration := s.runRound(Plan{MemoryMethod: scriptedMemoryMethod, Initial: quorumSize, Minimum: quorumSize})
			require.NoError(t, result.Err)
			require.Less(t, duration, 10*time.Millisecond)
			require.Equal(t, quorumSize, result.Accepted.Count())
			require.Equal(t, max(0, quorumSize-(paused-uncached.Count())), (result.Accepted & uncached).Count(), "uncached=%b", uncached)
			require.Equal(t, diskset.MaskOf(result.Asked.Count())-1, result.Asked, "uncached=%b", uncached)
		}
	})
}

func TestRoundAsksFewDisksAndReplacesFailedOnes(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.disks[1].code = errcode.NotVoting
		result, _ := s.runRound(Plan{Initial: 3, Minimum: 3, Excluded: diskset.MaskOf(3)})
		require.Equal(t, Result{Accepted: 0b10101, Asked: 0b10111}, result)
	})
}

func TestRotationSpreadsRoundsOverAllOtherDisks(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		const otherCount = scriptedDiskCount - 1
		requestCounts := make([]int, scriptedDiskCount)
		for rotation := range 2 * otherCount {
			result, _ := s.runRound(Plan{Initial: 3, Minimum: 3, Rotation: rotation})
			for position := range result.Asked.Positions() {
				requestCounts[position]++
			}
		}
		require.Equal(t, []int{2 * otherCount, 4, 4, 4, 4, 4, 4, 4}, requestCounts)
	})
}

func TestRoundErrorCountsCausesAndMatchesNone(t *testing.T) {
	for fullCount := 1; fullCount <= 3; fullCount++ {
		runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
			s.disks[0].code = errcode.NotVoting
			s.disks[1].code = errcode.NotVoting
			for index := range fullCount {
				s.disks[2+index].code = errcode.DiskFull
				s.disks[2+index].delay = time.Duration(index) * 50 * time.Millisecond
			}
			result, _ := s.runRound(Plan{Initial: scriptedDiskCount, Minimum: s.WriteQuorum()})
			require.ErrorIs(t, result.Err, ErrNoQuorum)
			require.NotErrorIs(t, result.Err, errcode.DiskFull)
			require.Equal(t, 2, CountCauses(result.Err, errcode.NotVoting))
			require.Equal(t, 1, CountCauses(result.Err, errcode.DiskFull), "the round ends with the refusal that excludes a quorum")
			require.ErrorIs(t, FindCause(result.Err, 1), errcode.NotVoting)
		})
	}
}

func TestRoundEndsAtAFatalRefusalOrAnAbort(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.disks[1].code = errcode.NewerRevision
		result, _ := s.runRound(Plan{Initial: 3, Minimum: 3, Fatal: errcode.NewerRevision})
		require.ErrorIs(t, result.Err, errcode.NewerRevision)

		var aborted Round
		aborted.Abort(context.Canceled)
		result = aborted.Run(s.Set, Plan{Method: scriptedMethod, Initial: 1, Minimum: 1}, emptyExchange{})
		require.ErrorIs(t, result.Err, context.Canceled)
		require.Zero(t, result.Asked)
	})
}

func TestRoundDropsAReplyThatALaterOneSupersedes(t *testing.T) {
	var restarted diskset.SetState
	restarted.Incarnations[1] = 5
	for name, test := range map[string]struct {
		state              diskset.SetState
		acceptsMissedPurge bool
		expected           diskset.Mask
	}{
		"restart":             {state: restarted, expected: 0b1101},
		"purge":               {state: diskset.SetState{PurgeFloor: 7}, expected: 0b1101},
		"purge while joining": {state: diskset.SetState{PurgeFloor: 7}, acceptsMissedPurge: true, expected: 0b111},
	} {
		runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
			for position := range s.disks {
				s.disks[position].epochs.PurgeEpoch = 7
			}
			s.disks[1].epochs.PurgeEpoch = 0
			s.disks[2].delay = 10 * time.Millisecond
			s.disks[2].set.View.Merge(test.state)
			result, _ := s.runRound(Plan{Initial: 3, Minimum: 3, AcceptsMissedPurge: test.acceptsMissedPurge})
			require.Equal(t, test.expected, result.Accepted, name)
		})
	}
}

func TestRoundHedgesWithinItsBudgetAndCancelsTheLoser(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.disks[1].delay = 3 * time.Second
		result, duration := s.runRound(Plan{Initial: 2, Minimum: 2, HedgeCount: 1, Latency: &LatencyEstimator{}})
		require.EqualValues(t, 0b101, result.Accepted)
		require.Less(t, duration, 2*minHedgeDelay)
		time.Sleep(minHedgeDelay)
		require.EqualValues(t, 1, s.disks[1].canceledCount.Load())

		s.disks[2].delay = 3 * time.Second // It is now asked in place of disk 1.
		for s.Hedges.TrySpend(1) {
			continue
		}
		_, duration = s.runRound(Plan{Initial: 2, Minimum: 2, HedgeCount: 1, Latency: &LatencyEstimator{}})
		require.GreaterOrEqual(t, duration, overdueAge)
		require.Less(t, duration, 2*overdueAge)
	})
}

func TestRoundReplacesAnUnresponsiveServerWithoutABudget(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.network.Pause("server1")
		result, duration := s.runRound(Plan{Initial: 2, Minimum: 2, Latency: &LatencyEstimator{}})
		require.EqualValues(t, 0b101, result.Accepted)
		require.Less(t, duration, overdueAge)
	})
}

func TestGatherWaitsForSlowDisksOnlyUntilItHasEnough(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.disks[3].delay = 10 * time.Second
		gather := func(minCount int) (*Replies, error) {
			return s.Gather(t.Context(), GatherPlan{
				Method: scriptedMethod, Targets: 0b1110, BuildRequest: func(int) []byte { return nil },
				IsSufficient: func(replies *Replies) bool { return replies.Accepted.Count() >= minCount },
			})
		}
		for minCount, expected := range map[int]diskset.Mask{2: 0b0110, 3: 0b1110, 4: 0b1110} {
			replies, err := gather(minCount)
			require.Equal(t, minCount == 4, errors.Is(err, ErrNoQuorum))
			require.Equal(t, expected, replies.Accepted)
			require.Equal(t, []byte{2}, replies.Bodies[2])
		}
	})
}

func TestRequestForAnUnknownSetIsAnsweredByNoOther(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.Index = 1
		result, _ := s.runRound(Plan{Initial: 1, Minimum: 1})
		require.ErrorIs(t, result.Err, ErrNoQuorum)
		require.ErrorContains(t, result.Err, "set=1, expected less than 1")
	})
}

func TestFencedRoundDoesNotWaitForAServerThatStallsDuringIt(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		for index := range s.ParityCount {
			s.disks[2+index].code = errcode.Fenced
		}
		s.network.Pause("server1")
		result, duration := s.runRound(Plan{Initial: scriptedDiskCount, Minimum: s.WriteQuorum()})
		require.ErrorIs(t, result.Err, ErrNoQuorum)
		require.Less(t, duration, overdueAge)
	})
}
