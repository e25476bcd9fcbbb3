package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/memnet"
)

// Server 2 keeps sending samples, as if they had been buffered during a freeze of server 0.
// They confirm nothing unless they echo a sample that server 0 sent after server 1 restarted.
func TestOnlyTheEchoOfANewSampleExcludesAFreeze(t *testing.T) {
	for name, isEchoStale := range map[string]bool{"new echo": false, "stale echo": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				time.Sleep(5 * time.Second)
				c.network.SetBlackhole(c.addresses[0], c.addresses[2], isEchoStale)
				c.servers[1].Close()
				c.startServer(1)
				for start := time.Now(); time.Since(start) < 3*continuityTimeout; time.Sleep(clockSampleInterval) {
					c.servers[2].Notify(0, Control, methodDiscard) // A sample precedes it.
				}
				assumesFreeze := c.servers[0].Stalls().FindLatestStallEnd(assumedFreezeDuration) != 0
				require.Equal(t, isEchoStale, assumesFreeze)
			})
		})
	}
}

func TestConnectionAtTheStartOfAProcessIsNoStall(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *testCluster) {
		c.network.SetDefaultLink(memnet.Link{})
		for index := range c.servers {
			c.servers[index].Close()
		}
		for index := range c.servers {
			c.startServer(len(c.servers) - 1 - index)
		}
		time.Sleep(time.Second)
		for index, server := range c.servers {
			require.Zero(t, server.Stalls().FindLatestStallEnd(0), "server=%d", index)
		}
	})
}
