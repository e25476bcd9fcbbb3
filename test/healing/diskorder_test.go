package healing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/testutil/testnode"
)

// runWithExchangedDisks starts test with damagedServer stopped. Its first path last held the disk of set 1,
// and all other servers have restarted since.
func runWithExchangedDisks(t *testing.T, test func(*fixture, admin.DiskRequest)) {
	runSimulation(t, testnode.Options{ServerCount: 4, DisksPerServer: 2}, func(f *fixture) {
		f.cluster.Stop(damagedServer)
		fs := f.cluster.FS(damagedServer)
		require.NoError(f, fs.Rename(testnode.DiskPath(0), "/unmounted"))
		require.NoError(f, fs.Rename(testnode.DiskPath(1), testnode.DiskPath(0)))
		require.NoError(f, fs.Rename("/unmounted", testnode.DiskPath(1)))
		f.cluster.Restart(damagedServer)
		f.cluster.WaitUntilHealthy()
		time.Sleep(time.Second)
		f.cluster.Stop(damagedServer)
		for index := range damagedServer {
			f.cluster.Restart(index)
		}
		f.waitForVotingDisks(6)
		test(f, admin.DiskRequest{Server: "server3", Path: testnode.DiskPath(0)})
	})
}

func TestDeclarationForStoppedServerSelectsTheLastSetOfThePath(t *testing.T) {
	runWithExchangedDisks(t, func(f *fixture, request admin.DiskRequest) {
		report, err := f.cluster.Nodes[0].Admin.DeclareLost(f.Context(), request)
		require.NoError(f, err)
		require.Equal(f, 1, report.Set)
	})
}

func TestReplacementDoesNotTakeTheSetOfAnUnmountedDisk(t *testing.T) {
	runWithExchangedDisks(t, func(f *fixture, request admin.DiskRequest) {
		fs := f.cluster.FS(damagedServer)
		require.NoError(f, fs.RemoveAll(request.Path))
		require.NoError(f, fs.Rename(testnode.DiskPath(1), "/unmounted"))
		f.cluster.Restart(damagedServer)
		replaced, err := f.cluster.Nodes[0].Admin.ReplaceDisk(f.Context(), request)
		require.NoError(f, err)
		require.Equal(f, 1, replaced.Set)
		require.NoError(f, fs.Rename("/unmounted", testnode.DiskPath(1)))
		f.cluster.WaitUntilHealthy()
	})
}

func TestServerWithoutPeersDoesNotGuessTheSetOfANewDisk(t *testing.T) {
	runWithExchangedDisks(t, func(f *fixture, request admin.DiskRequest) {
		fs := f.cluster.FS(damagedServer)
		require.NoError(f, fs.RemoveAll(request.Path))
		require.NoError(f, fs.Rename(testnode.DiskPath(1), "/unmounted"))
		for index := range damagedServer {
			f.cluster.Stop(index)
		}
		f.cluster.Restart(damagedServer)
		commands := f.cluster.Nodes[damagedServer].Admin
		_, err := commands.ReplaceDisk(f.Context(), request)
		require.ErrorContains(f, err, "most servers are unreachable")

		for index := range damagedServer {
			f.cluster.Restart(index)
		}
		f.waitForVotingDisks(6)
		time.Sleep(5 * time.Second) // The server reconnects to its peers.
		replaced, err := commands.ReplaceDisk(f.Context(), request)
		require.NoError(f, err)
		require.Equal(f, 1, replaced.Set)
		require.NoError(f, fs.Rename("/unmounted", testnode.DiskPath(1)))
		f.cluster.WaitUntilHealthy()
	})
}

func TestDeclarationIgnoresAPathThatAnotherDiskHasTaken(t *testing.T) {
	runWithExchangedDisks(t, func(f *fixture, request admin.DiskRequest) {
		fs := f.cluster.FS(damagedServer)
		require.NoError(f, fs.RemoveAll(testnode.DiskPath(1)))
		require.NoError(f, fs.Rename(request.Path, testnode.DiskPath(1)))
		f.cluster.Restart(damagedServer)
		f.waitForVotingDisks(7)
		time.Sleep(5 * time.Second)
		f.cluster.Stop(damagedServer)
		report, err := f.cluster.Nodes[0].Admin.DeclareLost(f.Context(), request)
		require.NoError(f, err)
		require.Equal(f, 0, report.Set)
	})
}
