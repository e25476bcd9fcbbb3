package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *scriptedSet) reportBusyDisks(diskCount int) {
	for position := range diskCount {
		s.Health[position].reportedBusy.impose(time.Hour)
	}
}

func TestOverloadedSetAvoidsOnlyDisksThatAreReportedSlow(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.Health[0].reportedSlow.impose(time.Hour)
		for range maxLostRaces {
			s.Health[2].RecordLostRace()
		}
		s.reportBusyDisks(s.ParityCount)
		require.Equal(t, s.AllPositions()&^0b101, s.ReadablePositions())

		s.reportBusyDisks(s.ParityCount + 1)
		s.Health[1].RecordStall()
		require.Equal(t, s.AllPositions()&^0b001, s.ReadablePositions())
	})
}

func TestOverloadedSetReplacesStalledRequestsWithinItsBudget(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		const replyDelay = 3 * time.Second
		measureRound := func() time.Duration {
			_, duration := s.runRound(Plan{Initial: 2, Minimum: 2, HedgeCount: 1, ShardReaderCount: 2, Latency: &LatencyEstimator{}})
			return duration
		}
		s.reportBusyDisks(s.ParityCount + 1)
		s.disks[1].delay = replyDelay
		require.InDelta(t, stallDelay, measureRound(), float64(stallDelay/3))

		for s.Hedges.TrySpend(1) {
			continue
		}
		require.GreaterOrEqual(t, measureRound(), replyDelay)

		time.AfterFunc(time.Second, func() { s.Health[1].reportedSlow.impose(time.Hour) })
		require.Less(t, measureRound(), 2*stallDelay, "a faulty disk is replaced without a budget")
	})
}
