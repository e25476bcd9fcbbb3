package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/memnet"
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
			load := clusterLoad{typicalRoundTrip: 5 * time.Millisecond, peerCount: test.peerCount, sheddingCount: test.sheddingCount}
			var detector overloadDetector
			startCount := 0
			for tick := range 2000 {
				roundTrip := normal
				if tick%60 < test.excessiveTickCount {
					roundTrip = excessive
				}
				if detector.advanceTick(time.Duration(tick)*healthTick, roundTrip, load) {
					startCount++
				}
			}
			require.Equal(t, test.expectedStartCount, startCount)
		})
	}
}

func TestServersAgreeOnTheShareAfterAnOverload(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		setSendDelay := func(delay time.Duration) {
			for _, address := range c.addresses {
				c.network.SetLink(c.addresses[1], address, memnet.Link{Delay: delay})
			}
		}
		setSendDelay(20 * time.Millisecond)
		time.Sleep(4 * time.Second)
		setSendDelay(0)
		time.Sleep(sheddingDuration)
		require.Zero(t, c.servers[0].PeerStats()[1].HolderShare)
		for range 1000 {
			time.Sleep(13 * time.Millisecond)
			for _, server := range c.servers {
				require.InDelta(t, c.servers[1].SlowStartShare(1), server.SlowStartShare(1), 1)
				require.Equal(t, FullShare, server.SlowStartShare(2))
			}
		}
		require.InDelta(t, 1, c.servers[0].PeerStats()[1].HolderShare, 0)
	})
}
