package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStutterIsDetectedOnAnIdleConnectionAfterItsFirstStall(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		pause := func(duration time.Duration) {
			c.network.Pause(c.addresses[1])
			time.Sleep(duration)
			c.network.Resume(c.addresses[1])
			time.Sleep(stallMemory / 2)
		}
		pause(idlePingInterval + 3*healthTick)
		for range stutterStallCount - 1 {
			require.True(t, c.servers[0].IsResponsive(1))
			pause(3*healthTick + healthTick/5)
		}
		require.False(t, c.servers[0].IsResponsive(1))
	})
}
