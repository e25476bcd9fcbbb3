package transport

import (
	"testing"
	"time"

	"skerry/internal/testutil/memnet"

	"github.com/stretchr/testify/require"
)

func TestPeerClockRevealsOnlyALocalFreeze(t *testing.T) {
	const peerStart = time.Hour // the peer's clock when the local one showed 10 s
	tests := map[string]struct {
		sample   clockSample
		localNow time.Duration
		isFrozen bool
	}{
		"no fault":       {sample: clockSample{monotonic: peerStart + time.Second}, localNow: 11 * time.Second},
		"delayed sample": {sample: clockSample{monotonic: peerStart + time.Second}, localNow: time.Minute},
		"frozen peer":    {sample: clockSample{monotonic: peerStart, echo: time.Minute}, localNow: time.Minute},
		"drift in a day": {sample: clockSample{monotonic: peerStart + 24*time.Hour + 40*time.Second}, localNow: 24*time.Hour + 10*time.Second},
		"local freeze":   {sample: clockSample{monotonic: peerStart + 30*time.Second}, localNow: 11 * time.Second, isFrozen: true},
	}
	for name, test := range tests {
		var c peerClock
		c.recordSample(clockSample{monotonic: peerStart, echo: 10 * time.Second}, 10*time.Second)
		require.Equal(t, test.isFrozen, c.recordSample(test.sample, test.localNow) > test.localNow, name)
	}
}

func TestPeerClockRevealsALocalFreezeAfterItsOwn(t *testing.T) {
	var c peerClock
	c.recordSample(clockSample{monotonic: 10 * time.Second, echo: 10 * time.Second}, 10*time.Second)
	c.recordSample(clockSample{monotonic: 11 * time.Second, echo: 100 * time.Second}, 100*time.Second)
	earliest := c.recordSample(clockSample{monotonic: 41 * time.Second, echo: 100 * time.Second}, 100*time.Second)
	require.InDelta(t, 130, earliest.Seconds(), 0.1)
}

// restoreSnapshot makes server 0 forget the samples of the last second, as a restored machine would.
func (c *testCluster) restoreSnapshot() {
	for _, peer := range c.servers[0].listPeers()[1:] {
		c.network.SetBlackhole(c.addresses[0], c.addresses[peer.index], true)
		c.network.ResetConnections(c.addresses[0], c.addresses[peer.index])
	}
	time.Sleep(10 * time.Millisecond)
	for _, peer := range c.servers[0].listPeers()[1:] {
		peer.clock.mutex.Lock()
		peer.clock.receivedCount -= 3
		peer.clock.mutex.Unlock()
	}
}

func TestRestoredProcessStops(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(5 * time.Second)
		c.network.ResetConnections(c.addresses[0], c.addresses[1])
		time.Sleep(5 * time.Second)
		require.NoError(t, c.servers[0].Err(), "a reconnection alone")

		c.restoreSnapshot()
		c.network.ClearFaults()
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, c.servers[0].Err(), ErrRestored)
		require.EqualValues(t, 2, c.servers[1].PeerStats()[0].ConnectCount)
	})
}

func TestRestoredProcessDoesNotServeARestartedPeer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(5 * time.Second)
		c.restoreSnapshot()
		c.servers[1].Close()
		c.startServer(1)
		// The restarted peer, which remembers nothing, is reachable first.
		c.network.SetBlackhole(c.addresses[0], c.addresses[1], false)
		time.Sleep(continuityTimeout / 2)
		c.network.ClearFaults()
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, c.servers[0].Err(), ErrRestored)
		require.Zero(t, c.servers[1].PeerStats()[0].ConnectCount)
	})
}

func TestAnyDifferenceOfWallClocksAtTheFirstContactCountsAsAFreeze(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -time.Second, 0, time.Second, time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			runCluster(t, 2, func(t *testing.T, c *testCluster) {
				c.servers[1].Close()
				c.startServer(1, func(options *Options) {
					options.ReadWallClock = func() time.Time { return time.Now().Add(skew) }
				})
				time.Sleep(2 * time.Second)
				assumesFreeze := c.servers[1].Stalls().FindLatestStallEnd(assumedFreezeDuration) != 0
				require.Equal(t, skew != 0, assumesFreeze)
			})
		})
	}
}

func TestDeadlineHasPassedUntilTheEarlyFreezeCheck(t *testing.T) {
	runCluster(t, 2, func(t *testing.T, c *testCluster) {
		const lifetime = 3 * time.Second
		c.network.SetDefaultLink(memnet.Link{Delay: 10 * time.Millisecond})
		c.servers[1].Close()
		c.startServer(1, func(options *Options) {
			options.ReadWallClock = func() time.Time { return time.Now().Add(-time.Minute) }
		})
		holder, frozen := c.servers[0], c.servers[1]
		hasPassed := func(deadline time.Duration) bool {
			return holder.ConvertFromPeerTime(frozen.ConvertToPeerTime(0, deadline)) < holder.Stalls().Now()
		}
		earlyDeadline := frozen.Stalls().Now() + lifetime
		for range 2000 {
			require.True(t, hasPassed(earlyDeadline))
			time.Sleep(time.Millisecond)
		}
		require.False(t, hasPassed(frozen.Stalls().Now()+lifetime))
	})
}
