package membership_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/membership"
	"skerry/internal/object/access"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const groupSize = 4

func startCluster(t *testing.T, disksPerServer int) *testnode.Cluster {
	return testnode.Start(t, testnode.Options{ServerCount: groupSize, DisksPerServer: disksPerServer})
}

func keepDraft(*topology.Topology) error { return nil }

// settleEmptyCluster takes a few epochs where the movers take hundreds. That is correct only while no slot has a key.
func settleEmptyCluster(t *testing.T, c *testnode.Cluster) {
	_, err := c.GetRunningNode().LayoutRecord.Update(t.Context(), func(draft *topology.Topology) error {
		draft.Moves = nil
		for _, move := range draft.PlanMoves() {
			require.NoError(t, draft.StartMove(move.Source, move.Destination, move.Slots))
			draft.Moves = nil
		}
		return nil
	})
	require.NoError(t, err)
	c.WaitUntilSettled()
}

func TestConcurrentUpdatesSurviveHandoversOfTheRecord(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const updatesPerServer, updatesPerHandover = 6, 8
		c := startCluster(t, 4)
		var updates errgroup.Group
		for _, node := range c.Nodes {
			// Without gossip, each server has to follow the forwarding pointers.
			record := &membership.Record{Layout: topology.NewTracker(c.Topology), Records: node.Records}
			for range updatesPerServer {
				updates.Go(func() error {
					_, err := record.Update(t.Context(), func(draft *topology.Topology) error {
						draft.Sets[0].TokenFloor++
						draft.RecordSet = int(draft.Sets[0].TokenFloor / updatesPerHandover)
						return nil
					})
					return err
				})
			}
		}
		require.NoError(t, updates.Wait())
		const updateCount = groupSize * updatesPerServer
		layout, err := c.Nodes[2].Layout.WaitForEpoch(t.Context(), topology.InitialEpoch+updateCount, time.Hour)
		require.NoError(t, err)
		require.EqualValues(t, updateCount, layout.Sets[0].TokenFloor)
		require.Equal(t, 3, layout.RecordSet)
	})
}

func TestServersLearnTheLayoutWithoutItsRecord(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.Stop(3)
		published, err := c.Nodes[0].LayoutRecord.Update(t.Context(), keepDraft)
		require.NoError(t, err)
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, published, c.Nodes[2].Layout.Current())
		for id := range 3 {
			c.Crash(id)
		}
		// Server 2 has the layout on its disk, and passes it to server 3. The two have no quorum.
		for _, id := range []int{2, 3} {
			c.Restart(id)
			time.Sleep(time.Second)
			require.Equal(t, published, c.Nodes[id].Layout.Current(), "server=%d", id)
		}
	})
}

func TestNewGroupReplacesTheInitialOne(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 2)
		key, err := c.Nodes[0].Keys.CreateKey(t.Context(), access.CreateRequest{Role: access.ReadOnly})
		require.NoError(t, err)
		added := c.AddServers(groupSize, 3)
		settleEmptyCluster(t, c)
		outdatedImage := c.FS(added[0]).CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, c.RemoveServers(0, 1, 2, 3))
		settleEmptyCluster(t, c)
		_, err = c.Nodes[1].Keys.LookupKey(t.Context(), key.ID)
		require.NoError(t, err, "a retired server serves its clients until it is stopped")

		time.Sleep(time.Second)
		c.Close()
		c.SetFS(added[0], outdatedImage)
		for _, id := range added {
			c.Restart(id)
		}
		c.WaitUntilHealthy()
		status := c.GetStatus()
		require.Equal(t, []string{"server0", "server1", "server2", "server3"}, status.Layout.RetiredServers)
		require.Len(t, status.Servers, groupSize)
		require.Len(t, status.Sets, 3)
		require.Empty(t, status.Problems)
		node := c.Nodes[added[0]]
		require.NoError(t, node.Admin.CheckReadiness())
		require.NoError(t, node.Admin.GetUpgradeStatus(t.Context()).CheckFinalizable())
		_, err = node.Keys.LookupKey(t.Context(), key.ID)
		require.NoError(t, err)
	})
}

func TestServersThatDoNotRunYetLeaveTheClusterHealthy(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		_, request := testnode.GrowConfig(t, c.Config, groupSize, 1)
		for range 2 {
			plan, err := c.Nodes[1].Admin.AddServers(t.Context(), request)
			require.NoError(t, err, "the request is idempotent")
			require.Equal(t, []int{1}, plan.Sets)
		}
		request.Machines[0].PeerAddress = "other.invalid:1"
		_, err := c.Nodes[1].Admin.AddServers(t.Context(), request)
		require.ErrorContains(t, err, "lists 4 servers, but the cluster has had 8")

		time.Sleep(5 * time.Second)
		status := c.GetStatus()
		require.Equal(t, health.Healthy, status.State)
		require.Len(t, status.Layout.JoiningServers, groupSize)
		require.Equal(t, groupSize, status.CountProblems()[health.ProblemUnfinishedChange])
		require.ErrorContains(t, c.RemoveServers(0, 1, 2, 3), "start them first")
		require.NoError(t, c.RemoveServers(4, 5, 6, 7))
		require.True(t, c.GetStatus().Layout.Settled)
		require.Empty(t, c.GetStatus().Problems)
	})
}

func TestAddedServerChangesItsAddressAndRack(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 1)
		id := c.AddServers(groupSize, 1)[1]
		settleEmptyCluster(t, c)
		c.Stop(id)
		edited, err := c.Config.WithServers(nil)
		require.NoError(t, err)
		edited.Servers[id].PeerAddress = "moved" + strconv.Itoa(id) + ".invalid:1"
		edited.Servers[id].Rack = "rack2"
		c.Config = edited
		c.Restart(id)
		c.WaitUntilHealthy()
		time.Sleep(5 * time.Second)
		require.Equal(t, edited.Servers[id].Machine, c.Nodes[0].Layout.Current().Servers[id].Machine)
	})
}
