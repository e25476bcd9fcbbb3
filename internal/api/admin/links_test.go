package admin_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestStatusListsACutLinkBetweenOtherServers(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		c.Network.SetBlackhole(c.Address(1), c.Address(2), true)
		time.Sleep(15 * time.Second)
		problems := c.Nodes[0].Admin.GetStatus(t.Context()).Problems
		require.Len(t, problems, 1)
		assert.Equal(t, health.ProblemLinkDown, problems[0].Kind)
		assert.Equal(t, "server1 and server2", problems[0].Subject)

		c.Network.ClearFaults()
		time.Sleep(10 * time.Second)
		assert.Empty(t, c.Nodes[0].Admin.GetStatus(t.Context()).Problems)
	})
}

func TestStatusWaitsForABrieflyPausedServer(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		c.Network.Pause(c.Address(3))
		time.AfterFunc(900*time.Millisecond, c.Network.ClearFaults)
		assert.Equal(t, health.Healthy, c.Nodes[0].Admin.GetStatus(t.Context()).State)
		time.Sleep(time.Second)
	})
}
