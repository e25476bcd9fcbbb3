package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/health"
	"skerry/internal/cluster/topology"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testmesh"
)

const groupSize = 4

// runThreeGroups passes the servers of the last group.
func runThreeGroups(t *testing.T, test func(t *testing.T, mesh *testmesh.Mesh, group []int)) {
	testmesh.Run(t, 3*groupSize, func(t *testing.T, mesh *testmesh.Mesh) {
		layout := &topology.Topology{Sets: make([]topology.Set, 3)}
		for server, address := range mesh.Addresses {
			layout.Servers = append(layout.Servers, topology.Server{Machine: topology.Machine{PeerAddress: address}, State: topology.Active})
			set := &layout.Sets[server/groupSize]
			set.Index = server / groupSize
			set.Disks = append(set.Disks, topology.DiskRef{Server: server})
		}
		for _, server := range mesh.Servers {
			server.SetLayout(layout)
		}
		time.Sleep(10 * time.Second)
		test(t, mesh, []int{8, 9, 10, 11})
	})
}

func delayServer(mesh *testmesh.Mesh, server int, delay time.Duration) {
	for _, address := range mesh.Addresses {
		mesh.Network.SetLink(mesh.Addresses[server], address, memnet.Link{Delay: delay})
		mesh.Network.SetLink(address, mesh.Addresses[server], memnet.Link{Delay: delay})
	}
}

func requireState(t *testing.T, mesh *testmesh.Mesh, expected health.State, peers ...int) {
	t.Helper()
	for _, peer := range peers {
		require.Equal(t, expected.String(), mesh.Servers[0].Health().GetState(peer).String(), "peer=%d", peer)
	}
}

func TestRoundTripIsJudgedWithinTheGroup(t *testing.T) {
	for delay, expected := range map[time.Duration]health.State{3 * time.Millisecond: health.Busy, 40 * time.Millisecond: health.Slow} {
		runThreeGroups(t, func(t *testing.T, mesh *testmesh.Mesh, group []int) {
			delayServer(mesh, group[0], delay)
			time.Sleep(10 * time.Second)
			requireState(t, mesh, expected, group[0])
			requireState(t, mesh, health.Healthy, group[1:]...)

			for _, server := range group {
				delayServer(mesh, server, delay)
			}
			time.Sleep(health.SheddingDuration + 15*time.Second)
			requireState(t, mesh, health.Healthy, group...)
		})
	}
}

func TestAtMostAQuarterOfAGroupShedsItsKeys(t *testing.T) {
	runThreeGroups(t, func(t *testing.T, mesh *testmesh.Mesh, group []int) {
		for _, server := range group[:2] {
			delayServer(mesh, server, 10*time.Millisecond)
			time.Sleep(5 * time.Second)
		}
		requireState(t, mesh, health.Busy, group[0])
		requireState(t, mesh, health.Healthy, group[1:]...)
	})
}

func TestGroupThatRestartsTogetherNeedsNoSlowStart(t *testing.T) {
	runThreeGroups(t, func(t *testing.T, mesh *testmesh.Mesh, group []int) {
		for _, server := range group {
			mesh.Servers[server].Close()
			mesh.StartServer(server, time.Now)
		}
		time.Sleep(time.Second)
		requireState(t, mesh, health.Healthy, group...)
	})
}
