package admin_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestCheckStopRefusesEveryServerWithoutStatus(t *testing.T) {
	grown, _ := testnode.GrowConfig(t, testnode.NewConfig(t, testnode.Options{ServerCount: 4, DisksPerServer: 1}), 4, 1)
	status := admin.ReportNoServer(grown, slices.Repeat([]error{errors.New("connection refused")}, len(grown.Servers)))
	for _, server := range grown.Servers {
		assert.False(t, status.CheckStop([]string{server.Name}).Safe, server.Name)
	}
}

func TestCheckStopTrustsOnlyAConfirmedLayout(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		added := []string{"server4"}
		assert.False(t, c.GetStatus().CheckStop(added).Safe, "a server that the layout lacks")

		_, request := testnode.GrowConfig(t, c.Config, 4, 1)
		_, err := c.Nodes[0].Admin.AddServers(t.Context(), request)
		require.NoError(t, err)
		c.WaitForStatus(func(status *health.ClusterStatus) bool { return status.CheckStop(added).Safe })

		for _, server := range []int{1, 2, 3} {
			c.Stop(server)
		}
		assert.False(t, c.GetStatus().CheckStop(added).Safe, "a server that the peers may have activated")
	})
}

func TestCheckStopConsidersTheConnectionsOfEveryServer(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		c.WaitUntilHealthy()
		status := c.GetStatus()
		checkStop := func(name string) health.StopVerdict {
			return c.Nodes[0].Admin.ListPeers(t.Context()).CheckStop(status, []string{name})
		}
		require.True(t, checkStop("server3").Safe)
		c.Network.SetBlackhole(c.Address(1), c.Address(2), true)
		c.Network.SetBlackhole(c.Address(2), c.Address(1), true)
		time.Sleep(10 * time.Second)
		assert.False(t, checkStop("server3").Safe)
		assert.Equal(t, "server1", checkStop("server3").Gateway)
		assert.True(t, checkStop("server2").Safe)
	})
}

func TestCheckStopConsidersAServerThatOnlyOthersReach(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		c.WaitUntilHealthy()
		for _, isRunning := range []bool{false, true} {
			report := admin.PeerReport{Links: []admin.PeerLink{
				{Server: "server0", Peer: "server4"}, {Server: "server2", Peer: "server4", Connected: isRunning},
			}}
			assert.Equal(t, !isRunning, report.CheckStop(c.GetStatus(), []string{"server1"}).Safe, "isRunning=%v", isRunning)
		}
	})
}

func TestHostThatWasAddedAgainSelectsItsNewServer(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		service := c.Nodes[0].Admin
		_, request := testnode.GrowConfig(t, c.Config, 4, 1)
		_, err := service.AddServers(t.Context(), request)
		require.NoError(t, err)
		require.NoError(t, c.RemoveServers(4, 5, 6, 7))
		request.FirstID = 8
		_, err = service.AddServers(t.Context(), request)
		require.NoError(t, err)
		index, err := service.GetPublicConfig().ToConfig().FindServer(request.Machines[0].Host)
		require.NoError(t, err)
		assert.Equal(t, 8, index)
	})
}
