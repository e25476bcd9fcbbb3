package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
)

func (s *scriptedSet) reportBusyDisks(diskCount int) {
	for position := range diskCount {
		s.Health[position].reportedDelays.set(ComputeDelays(0, time.Second, false), time.Hour)
	}
}

func (s *scriptedSet) reportSlowDisk(position int) {
	s.Health[position].reportedDelays.set(ComputeDelays(time.Second, 0, false), time.Hour)
}

func TestReadsAvoidSlowDisksButNotBusyOnes(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.reportBusyDisks(s.ParityCount + 1)
		s.reportSlowDisk(0)
		require.Equal(t, s.AllPositions()&^diskset.MaskOf(0), s.ReadablePositions())
		require.Equal(t, s.ReadablePositions(), s.FindFastPositions(RangeRead, MaxDelayMargin))

		for position := range s.ParityCount + 1 {
			s.reportSlowDisk(position)
		}
		require.Equal(t, s.AllPositions(), s.ReadablePositions(), "parity cannot replace that many")
	})
}

func TestRefusedReadMovesToOtherDisksOnlyIfTheyHaveSpareSeeks(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		plan := Plan{Initial: 1, Minimum: 1, HedgeCount: 2, ReadsShards: true}
		s.disks[0].code = errcode.Overloaded
		result, _ := s.runRound(plan)
		require.NoError(t, result.Err)

		s.reportBusyDisks(s.ParityCount + 1)
		result, _ = s.runRound(plan)
		require.ErrorIs(t, result.Err, errcode.Overloaded)
		require.Equal(t, diskset.MaskOf(0), result.Asked)
	})
}

func TestOverloadedSetReplacesOverdueRequestsWithinItsBudget(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		const replyDelay = 3 * time.Second
		measureRound := func() time.Duration {
			_, duration := s.runRound(Plan{Initial: 2, Minimum: 2, HedgeCount: 1, ReadsShards: true, Latency: &LatencyEstimator{}})
			return duration
		}
		s.reportBusyDisks(s.ParityCount + 1)
		s.disks[1].delay = replyDelay
		require.InDelta(t, overdueAge, measureRound(), float64(overdueAge/3))

		for s.Hedges.TrySpend(1) {
			continue
		}
		require.GreaterOrEqual(t, measureRound(), replyDelay)

		time.AfterFunc(time.Second, func() { s.reportSlowDisk(1) })
		require.Less(t, measureRound(), 2*overdueAge, "a faulty disk is replaced without a budget")
	})
}
