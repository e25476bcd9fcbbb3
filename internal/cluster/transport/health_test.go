package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/memnet"
)

func TestPausedPeerBecomesUnresponsiveAndRecovers(t *testing.T) {
	for _, pauseDuration := range []time.Duration{time.Second, 30 * time.Second} {
		runCluster(t, 4, func(t *testing.T, c *testCluster) {
			time.Sleep(healthTick / 2)
			c.network.Pause(c.addresses[1])
			c.startCall(1, Small, methodEcho, 0, nil)
			pauseTime := time.Now()
			<-c.servers[0].WatchUnresponsive(1)
			require.Equal(t, 175*time.Millisecond, time.Since(pauseTime))
			require.False(t, c.servers[0].IsResponsive(1))
			require.False(t, c.servers[0].IsSilent(1))
			time.Sleep(135 * time.Millisecond)
			require.True(t, c.servers[0].IsSilent(1))
			require.False(t, c.servers[0].IsResponsive(1))

			time.Sleep(pauseDuration)
			require.False(t, c.servers[2].IsResponsive(1))
			require.True(t, c.servers[0].IsResponsive(2))
			c.network.Resume(c.addresses[1])
			time.Sleep(200 * time.Millisecond)
			for range 20 {
				require.True(t, c.servers[0].IsResponsive(1))
				require.True(t, c.servers[2].IsResponsive(1))
				time.Sleep(healthTick)
			}
		})
	}
}

func TestOneWayPartitionIsDetectedByBothSides(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		c.network.SetBlackhole(c.addresses[0], c.addresses[1], true)
		results := c.startCall(1, Small, methodEcho, 0, nil)
		for range 110 {
			c.servers[1].Notify(0, Small, methodDiscard)
			time.Sleep(10 * time.Millisecond)
		}
		require.False(t, c.servers[0].IsResponsive(1))
		require.False(t, c.servers[1].IsResponsive(0))
		require.ErrorIs(t, (<-results).err, ErrDisconnected)
	})
}

func TestSlownessIsRelativeToMedianPeer(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		slowLink := memnet.Link{Delay: 100 * time.Millisecond}
		c.network.SetLink(c.addresses[1], c.addresses[0], slowLink)
		time.Sleep(3 * time.Second)
		require.False(t, c.servers[0].IsResponsive(1))
		require.InEpsilon(t, slowLink.Delay, c.servers[0].RoundTrip(1), 0.05)

		c.network.SetDefaultLink(slowLink)
		time.Sleep(3 * time.Second)
		for peer := range c.servers {
			require.True(t, c.servers[0].IsResponsive(peer))
		}
	})
}

func TestOwnPauseDoesNotCountAgainstPeer(t *testing.T) {
	p := probe{state: pingRequested, roundTrip: time.Millisecond}
	require.True(t, p.takePing(0, false))
	// A ticker delivers one tick after a pause of any length.
	require.Equal(t, healthResponsive, p.advanceTick(false, time.Millisecond))
	p.recordPong(30*time.Second, 30*time.Second)
	require.Less(t, p.roundTrip, slowMargin)
}

func TestPeriodicCallsCarryAllPings(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		const roundCount = 20
		writeCount := c.servers[0].PeerStats()[1].WriteCount
		for range roundCount {
			for index, server := range c.servers {
				_, err := server.Call(t.Context(), 1-index, Control, methodEcho)
				require.NoError(t, err)
			}
			time.Sleep(250 * time.Millisecond)
		}
		require.Equal(t, writeCount+2*roundCount, c.servers[0].PeerStats()[1].WriteCount)
	})
}

func TestStallIsDetectedWhateverPrecededTheCall(t *testing.T) {
	for offset := time.Millisecond; offset < 2*healthTick; offset += 7 * time.Millisecond {
		runCluster(t, 2, func(t *testing.T, c *testCluster) {
			time.Sleep(offset)
			require.NoError(t, (<-c.startCall(1, Small, methodEcho, 0, nil)).err)
			time.Sleep(offset / 2)
			c.network.Pause(c.addresses[1])
			c.startCall(1, Small, methodEcho, 0, nil)
			pauseTime := time.Now()
			<-c.servers[0].WatchUnresponsive(1)
			require.GreaterOrEqual(t, time.Since(pauseTime), stallTimeout, "offset=%v", offset)
			require.LessOrEqual(t, time.Since(pauseTime), stallTimeout+healthTick, "offset=%v", offset)
		})
	}
}
