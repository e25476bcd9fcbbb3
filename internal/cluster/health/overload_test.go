package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadDetector(t *testing.T) {
	const normal, excessive = 10 * time.Millisecond, 11 * time.Millisecond
	for name, test := range map[string]struct {
		// The round trip is excessive in the first excessiveTickCount of each 60 ticks.
		excessiveTickCount int
		peerCount          int
		sheddingCount      int
		expectedStartCount int
	}{
		"normal":                 {peerCount: 15},
		"continuous":             {excessiveTickCount: 60, peerCount: 15, sheddingCount: 3, expectedStartCount: 1},
		"short bursts":           {excessiveTickCount: 15, peerCount: 15},
		"long bursts":            {excessiveTickCount: 25, peerCount: 15, expectedStartCount: 1},
		"a quarter is shedding":  {excessiveTickCount: 60, peerCount: 15, sheddingCount: 4},
		"too few servers remain": {excessiveTickCount: 60, peerCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			load := loadSummary{typicalRoundTrip: 5 * time.Millisecond, peerCount: test.peerCount, sheddingCount: test.sheddingCount}
			var detector overloadDetector
			startCount := 0
			for tick := range 2000 {
				roundTrip := normal
				if tick%60 < test.excessiveTickCount {
					roundTrip = excessive
				}
				if detector.advanceTick(time.Duration(tick)*tickInterval, roundTrip, load) {
					startCount++
				}
			}
			require.Equal(t, test.expectedStartCount, startCount)
		})
	}
}

func TestServerWithHardDisksKeepsItsKeysUnlessTheDelayExceedsTheSeeks(t *testing.T) {
	load := loadSummary{typicalRoundTrip: 2 * time.Millisecond, peerCount: 15}
	for roundTrip, expected := range map[time.Duration]bool{16 * time.Millisecond: false, 31 * time.Millisecond: true} {
		var detector overloadDetector
		detector.hasHardDisks.Store(true)
		var now time.Duration
		for ; now < 2*time.Second; now += tickInterval {
			detector.advanceTick(now, roundTrip, load)
		}
		require.Equal(t, expected, detector.isShedding(now), "roundTrip=%v", roundTrip)
	}
}

func TestMuchSlowerServerShedsBesideAQuarterOfItsGroup(t *testing.T) {
	const peerDelay = tailFactor * 6 * time.Millisecond
	load := loadSummary{
		typicalRoundTrip: 2 * time.Millisecond, peerCount: 7, sheddingCount: 2, overloadDelays: []time.Duration{peerDelay, peerDelay},
	}
	for roundTrip, expected := range map[time.Duration]bool{12 * time.Millisecond: false, 50 * time.Millisecond: true} {
		var detector overloadDetector
		var now time.Duration
		for ; now < 2*time.Second; now += tickInterval {
			detector.advanceTick(now, roundTrip, load)
		}
		require.Equal(t, expected, detector.isShedding(now), "roundTrip=%v", roundTrip)
	}
}

// A process that is stopped at intervals measures normal round trips itself.
func TestServerIsOverloadedIfItsPeersMeasureTheDelay(t *testing.T) {
	load := loadSummary{typicalRoundTrip: 2 * time.Millisecond, inboundRoundTrip: 12 * time.Millisecond, peerCount: 15}
	var detector overloadDetector
	var now time.Duration
	for ; now < 2*time.Second; now += tickInterval {
		detector.advanceTick(now, load.typicalRoundTrip, load)
	}
	require.Equal(t, tailFactor*10*time.Millisecond, detector.getDelay(now))
	require.Zero(t, detector.getDelay(now+sheddingDuration))
}

func TestAnnouncedRoundTripForgetsASinglePause(t *testing.T) {
	var p probe
	for _, samples := range [][]int{{40, 2, 3}, {}} {
		for _, sample := range samples {
			p.recordPong(time.Duration(sample)*time.Millisecond, 0)
		}
		require.Equal(t, 15*time.Millisecond, p.takeMeanRoundTrip())
	}
	p.recordPong(time.Millisecond, 0)
	require.Equal(t, time.Millisecond, p.takeMeanRoundTrip())
}
