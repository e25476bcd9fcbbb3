package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/clock"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testmesh"
)

func TestAnyDifferenceOfWallClocksAtTheFirstContactCountsAsAFreeze(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -time.Second, 0, time.Second, time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			testmesh.Run(t, 2, func(t *testing.T, c *testmesh.Mesh) {
				c.Servers[1].Close()
				c.StartServer(1, func() time.Time { return time.Now().Add(skew) })
				time.Sleep(2 * time.Second)
				assumesFreeze := c.Servers[1].Clock().Stalls().FindLatestStallEnd(clock.AssumedFreezeDuration) != 0
				require.Equal(t, skew != 0, assumesFreeze)
			})
		})
	}
}

func TestDeadlineHasPassedUntilTheEarlyFreezeCheck(t *testing.T) {
	testmesh.Run(t, 2, func(t *testing.T, c *testmesh.Mesh) {
		const lifetime = 3 * time.Second
		c.Network.SetDefaultLink(memnet.Link{Delay: 10 * time.Millisecond})
		c.Servers[1].Close()
		c.StartServer(1, func() time.Time { return time.Now().Add(-time.Minute) })
		holder, frozen := c.Servers[0], c.Servers[1]
		hasPassed := func(deadline time.Duration) bool {
			return holder.Clock().ConvertFromPeerTime(frozen.Clock().ConvertToPeerTime(0, deadline)) < holder.Clock().Stalls().Now()
		}
		earlyDeadline := frozen.Clock().Stalls().Now() + lifetime
		for range 2000 {
			require.True(t, hasPassed(earlyDeadline))
			time.Sleep(time.Millisecond)
		}
		require.False(t, hasPassed(frozen.Clock().Stalls().Now()+lifetime))
	})
}
