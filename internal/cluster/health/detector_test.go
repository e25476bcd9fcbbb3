package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/health"
	"skerry/internal/cluster/transport"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testmesh"
)

func TestPausedPeerBecomesUnresponsiveAndRecovers(t *testing.T) {
	for _, pauseDuration := range []time.Duration{time.Second, 30 * time.Second} {
		testmesh.Run(t, 4, func(t *testing.T, c *testmesh.Mesh) {
			time.Sleep(health.TickInterval / 2)
			c.Network.Pause(c.Addresses[1])
			c.StartCall(1)
			pauseTime := time.Now()
			<-c.Servers[0].Health().WatchUnresponsive(1)
			require.Equal(t, 175*time.Millisecond, time.Since(pauseTime))
			require.False(t, c.Servers[0].Health().IsResponsive(1))
			require.False(t, c.Servers[0].Health().IsSilent(1))
			time.Sleep(135 * time.Millisecond)
			require.True(t, c.Servers[0].Health().IsSilent(1))
			require.False(t, c.Servers[0].Health().IsResponsive(1))

			time.Sleep(pauseDuration)
			require.False(t, c.Servers[2].Health().IsResponsive(1))
			require.True(t, c.Servers[0].Health().IsResponsive(2))
			c.Network.Resume(c.Addresses[1])
			time.Sleep(200 * time.Millisecond)
			for range 20 {
				require.True(t, c.Servers[0].Health().IsResponsive(1))
				require.True(t, c.Servers[2].Health().IsResponsive(1))
				time.Sleep(health.TickInterval)
			}
		})
	}
}

func TestOneWayPartitionIsDetectedByBothSides(t *testing.T) {
	testmesh.Run(t, 2, func(t *testing.T, c *testmesh.Mesh) {
		c.Network.SetBlackhole(c.Addresses[0], c.Addresses[1], true)
		results := c.StartCall(1)
		for range 110 {
			c.Servers[1].Notify(0, transport.Small, testmesh.MethodDiscard)
			time.Sleep(10 * time.Millisecond)
		}
		require.False(t, c.Servers[0].Health().IsResponsive(1))
		require.False(t, c.Servers[1].Health().IsResponsive(0))
		require.ErrorIs(t, <-results, transport.ErrDisconnected)
	})
}

func TestSlownessIsRelativeToMedianPeer(t *testing.T) {
	testmesh.Run(t, 4, func(t *testing.T, c *testmesh.Mesh) {
		slowLink := memnet.Link{Delay: 100 * time.Millisecond}
		c.Network.SetLink(c.Addresses[1], c.Addresses[0], slowLink)
		time.Sleep(3 * time.Second)
		require.False(t, c.Servers[0].Health().IsResponsive(1))
		require.InEpsilon(t, slowLink.Delay, c.Servers[0].Health().RoundTrip(1), 0.05)

		c.Network.SetDefaultLink(slowLink)
		time.Sleep(3 * time.Second)
		for peer := range c.Servers {
			require.True(t, c.Servers[0].Health().IsResponsive(peer))
		}
	})
}

func TestPeriodicCallsCarryAllPings(t *testing.T) {
	testmesh.Run(t, 2, func(t *testing.T, c *testmesh.Mesh) {
		const roundCount = 20
		writeCount := c.Servers[0].PeerStats()[1].WriteCount
		for range roundCount {
			for index, server := range c.Servers {
				_, err := server.Call(t.Context(), 1-index, transport.Control, testmesh.MethodDiscard)
				require.NoError(t, err)
			}
			time.Sleep(250 * time.Millisecond)
		}
		require.Equal(t, writeCount+2*roundCount, c.Servers[0].PeerStats()[1].WriteCount)
	})
}

func TestStallIsDetectedWhateverPrecededTheCall(t *testing.T) {
	for offset := time.Millisecond; offset < 2*health.TickInterval; offset += 7 * time.Millisecond {
		testmesh.Run(t, 2, func(t *testing.T, c *testmesh.Mesh) {
			time.Sleep(offset)
			require.NoError(t, <-c.StartCall(1))
			time.Sleep(offset / 2)
			c.Network.Pause(c.Addresses[1])
			c.StartCall(1)
			pauseTime := time.Now()
			<-c.Servers[0].Health().WatchUnresponsive(1)
			require.GreaterOrEqual(t, time.Since(pauseTime), health.StallTimeout, "offset=%v", offset)
			require.LessOrEqual(t, time.Since(pauseTime), health.StallTimeout+health.TickInterval, "offset=%v", offset)
		})
	}
}

func TestStutterIsDetectedOnAnIdleConnectionAfterItsFirstStall(t *testing.T) {
	testmesh.Run(t, 3, func(t *testing.T, c *testmesh.Mesh) {
		pause := func(duration time.Duration) {
			c.Network.Pause(c.Addresses[1])
			time.Sleep(duration)
			c.Network.Resume(c.Addresses[1])
			time.Sleep(health.StallMemory / 2)
		}
		pause(health.IdlePingInterval + 3*health.TickInterval)
		for range health.StutterStallCount - 1 {
			require.True(t, c.Servers[0].Health().IsResponsive(1))
			pause(3*health.TickInterval + health.TickInterval/5)
		}
		require.False(t, c.Servers[0].Health().IsResponsive(1))
	})
}

func TestServersAgreeOnTheShareAfterAnOverload(t *testing.T) {
	testmesh.Run(t, 4, func(t *testing.T, c *testmesh.Mesh) {
		setSendDelay := func(delay time.Duration) {
			for _, address := range c.Addresses {
				c.Network.SetLink(c.Addresses[1], address, memnet.Link{Delay: delay})
			}
		}
		setSendDelay(20 * time.Millisecond)
		time.Sleep(4 * time.Second)
		setSendDelay(0)
		time.Sleep(health.SheddingDuration)
		require.Zero(t, c.Servers[0].PeerStats()[1].HolderShare)
		for range 1000 {
			time.Sleep(13 * time.Millisecond)
			for _, server := range c.Servers {
				require.InDelta(t, c.Servers[1].Health().SlowStartShare(1), server.Health().SlowStartShare(1), 1)
				require.Equal(t, health.FullShare, server.Health().SlowStartShare(2))
			}
		}
		require.InDelta(t, 1, c.Servers[0].PeerStats()[1].HolderShare, 0)
	})
}

func TestPeerThatSendsDataIsNotStalledHoweverLateItsPongs(t *testing.T) {
	testmesh.Run(t, 4, func(t *testing.T, c *testmesh.Mesh) {
		c.Network.SetLink(c.Addresses[0], c.Addresses[1], memnet.Link{Delay: 600 * time.Millisecond})
		for range 500 {
			c.Servers[1].Notify(0, transport.Small, testmesh.MethodDiscard)
			time.Sleep(10 * time.Millisecond)
			require.Contains(t, []health.State{health.Healthy, health.Slow}, c.Servers[0].Health().GetState(1))
		}
		require.Equal(t, health.Slow, c.Servers[0].Health().GetState(1))
		require.EqualValues(t, 1, c.Servers[0].PeerStats()[1].UnresponsiveCount)
	})
}

func TestPeerWhoseConnectionsKeepHangingIsNotReadmitted(t *testing.T) {
	testmesh.Run(t, 4, func(t *testing.T, c *testmesh.Mesh) {
		detector := c.Servers[0].Health()
		hangConnection := func() {
			c.Network.SetBlackhole(c.Addresses[0], c.Addresses[1], true)
			time.Sleep(6 * time.Second)
			c.Network.ClearFaults()
			time.Sleep(4 * time.Second)
		}
		hangConnection()
		require.True(t, detector.IsResponsive(1), "after one outage")
		hangConnection()
		require.Equal(t, health.Stuttering, detector.GetState(1))

		c.Network.Pause(c.Addresses[2])
		time.Sleep(time.Second)
		require.True(t, detector.IsResponsive(1), "beside a second fault")
		c.Network.ClearFaults()
		time.Sleep(15 * time.Second)
		require.False(t, detector.IsResponsive(1))
		time.Sleep(10 * time.Second)
		require.True(t, detector.IsResponsive(1))
	})
}
