package quorum

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
)

func TestChoicesFollowRandomDelays(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 2000 {
			var delays diskDelays
			for position := range s.Servers {
				delays[position] = time.Duration(random.IntN(2)) * time.Millisecond << random.IntN(14)
				s.Health[position].RecordDelays(ComputeDelays(delays[position], 0, false))
			}
			requireOrdered := func(chosen, candidates diskset.Mask, tolerance func(time.Duration) time.Duration) {
				for first := range chosen.Positions() {
					for second := range (candidates &^ chosen).Positions() {
						require.Less(t, delays[first], tolerance(delays[second]), "delays=%v chosen=%b", delays, chosen)
					}
				}
			}
			fast := s.FindFastPositions(RangeRead, MaxDelayMargin)
			require.GreaterOrEqual(t, fast.Count(), s.WriteQuorum())
			requireOrdered(fast, s.AllPositions(), func(omitted time.Duration) time.Duration { return omitted })

			count, candidates := random.IntN(scriptedDiskCount+1), diskset.Mask(random.Uint32())&s.AllPositions()
			selected := s.SelectIndexReaders(count, candidates)
			require.Equal(t, min(count, candidates.Count()), (selected & candidates).Count())
			require.Zero(t, selected&^candidates)
			requireOrdered(selected, candidates, func(omitted time.Duration) time.Duration { return equalDelayMargin + 4*omitted })
		}
	})
}

func TestLateReadsAffectOnlyTheirClassUntilTheyExpire(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.RecordLateReads(s.AllPositions(), HealRead, time.Second)
		require.Equal(t, s.AllPositions(), s.FindDelayedPositions(HealRead, MaxDelayMargin))
		require.Zero(t, s.FindDelayedPositions(RangeRead, equalDelayMargin))
		time.Sleep(observationLifetime)
		require.Zero(t, s.FindDelayedPositions(HealRead, MaxDelayMargin))
	})
}

func TestFaultReportKeepsItsMeaningBetweenProtocols(t *testing.T) {
	slow, busy := reportedDelays{3, ComputeDelays(time.Second, 0, false)}, reportedDelays{5, ComputeDelays(0, time.Millisecond, false)}
	// The sets of slow and busy disks, silent and stuttering servers, and the sets of full, rebuilding and write-bound disks.
	previous := []byte{1, 3, 1, 5, 1, 7, 0, 1, 9, 0, 0}
	report := faultReport{
		delays: []reportedDelays{busy, slow}, silentServers: []int{7}, stutteringServers: []int{}, fullSets: []int{9}, rebuildingSets: []int{},
	}
	require.Equal(t, report, readFaultReport(wire.NewDecoder(previous)))
	require.Equal(t, report, readFaultReport(wire.NewDecoder(previous[:len(previous)-1])))
	require.Equal(t, previous, report.append(nil)[:len(previous)])

	exact := reportedDelays{4, ComputeDelays(70*time.Millisecond, 9*time.Millisecond, true)}
	decoded := readFaultReport(wire.NewDecoder(faultReport{delays: []reportedDelays{exact}}.append(nil)))
	require.Equal(t, exact, decoded.delays[len(decoded.delays)-1])
}

func TestRoundAsksFurtherDisksAtOnceIfItsFirstDoesNotSuffice(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		const delay = 10 * time.Millisecond
		for position := range s.disks {
			s.disks[position].delay = delay
		}
		result, duration := s.runRound(Plan{First: diskset.MaskOf(5), Initial: 1, Minimum: 3, HedgeCount: 3})
		require.Equal(t, diskset.Mask(0b100011), result.Asked)
		require.Less(t, duration, 3*delay)
	})
}
