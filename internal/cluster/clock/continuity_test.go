package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/clock"
	"skerry/internal/cluster/transport"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testmesh"
)

// Server 2 keeps sending samples, as if they had been buffered during a freeze of server 0.
// They confirm nothing unless they echo a sample that server 0 sent after server 1 restarted.
func TestOnlyTheEchoOfANewSampleExcludesAFreeze(t *testing.T) {
	for name, isEchoStale := range map[string]bool{"new echo": false, "stale echo": true} {
		t.Run(name, func(t *testing.T) {
			testmesh.Run(t, 3, func(t *testing.T, c *testmesh.Mesh) {
				time.Sleep(5 * time.Second)
				c.Network.SetBlackhole(c.Addresses[0], c.Addresses[2], isEchoStale)
				c.Servers[1].Close()
				c.StartServer(1, time.Now)
				for start := time.Now(); time.Since(start) < 3*clock.ContinuityTimeout; time.Sleep(clock.SampleInterval) {
					c.Servers[2].Notify(0, transport.Control, testmesh.MethodDiscard) // A sample precedes it.
				}
				assumesFreeze := c.Servers[0].Clock().Stalls().FindLatestStallEnd(clock.AssumedFreezeDuration) != 0
				require.Equal(t, isEchoStale, assumesFreeze)
			})
		})
	}
}

func TestConnectionAtTheStartOfAProcessIsNoStall(t *testing.T) {
	testmesh.Run(t, 4, func(t *testing.T, c *testmesh.Mesh) {
		c.Network.SetDefaultLink(memnet.Link{})
		for index := range c.Servers {
			c.Servers[index].Close()
		}
		for index := range c.Servers {
			c.StartServer(len(c.Servers)-1-index, time.Now)
		}
		time.Sleep(time.Second)
		for index, server := range c.Servers {
			require.Zero(t, server.Clock().Stalls().FindLatestStallEnd(0), "server=%d", index)
		}
	})
}

// restoreSnapshot makes server 0 forget the samples of the last second, as a restored machine would.
func restoreSnapshot(c *testmesh.Mesh) {
	for peer := 1; peer < len(c.Servers); peer++ {
		c.Network.SetBlackhole(c.Addresses[0], c.Addresses[peer], true)
		c.Network.ResetConnections(c.Addresses[0], c.Addresses[peer])
	}
	time.Sleep(10 * time.Millisecond)
	for peer := 1; peer < len(c.Servers); peer++ {
		c.Servers[0].Clock().ForgetSamples(peer, 3)
	}
}

func TestRestoredProcessStops(t *testing.T) {
	testmesh.Run(t, 3, func(t *testing.T, c *testmesh.Mesh) {
		time.Sleep(5 * time.Second)
		c.Network.ResetConnections(c.Addresses[0], c.Addresses[1])
		time.Sleep(5 * time.Second)
		require.NoError(t, c.Servers[0].Err(), "a reconnection alone")

		restoreSnapshot(c)
		c.Network.ClearFaults()
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, c.Servers[0].Err(), clock.ErrRestored)
		require.EqualValues(t, 2, c.Servers[1].PeerStats()[0].ConnectCount)
	})
}

func TestRestoredProcessDoesNotServeARestartedPeer(t *testing.T) {
	testmesh.Run(t, 3, func(t *testing.T, c *testmesh.Mesh) {
		time.Sleep(5 * time.Second)
		restoreSnapshot(c)
		c.Servers[1].Close()
		c.StartServer(1, time.Now)
		// The restarted peer, which remembers nothing, is reachable first.
		c.Network.SetBlackhole(c.Addresses[0], c.Addresses[1], false)
		time.Sleep(clock.ContinuityTimeout / 2)
		c.Network.ClearFaults()
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, c.Servers[0].Err(), clock.ErrRestored)
		require.Zero(t, c.Servers[1].PeerStats()[0].ConnectCount)
	})
}
