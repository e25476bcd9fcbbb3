package diskcopy_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/diskcopy"
	"skerry/internal/server"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/knownbug"
	"skerry/internal/testutil/testdisk"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestBindingActivatesTheCopyAndStopsItsOriginal(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 1})
		node := c.Nodes[0]
		source := &diskcopy.Source{FS: c.FS(0), Disks: node.Disks, LayoutRecord: node.LayoutRecord, Pacer: node.Pacer}
		suspension, err := source.Suspend(t.Context(), diskcopy.SuspendRequest{Disks: []int{0}})
		require.NoError(t, err)
		closed := suspension.Disks[0]
		machine := c.Topology.Servers[0].Machine
		fs := vfs.NewMem()
		require.NoError(t, volume.PrepareImage(fs, machine.Disks[0]))
		require.NoError(t, volume.StageImageIdentity(fs, machine.Disks[0], closed.Identity))
		activateCopies := func() []string {
			paths, err := diskcopy.ActivateCopies(fs, node.Layout.Current(), 0, machine.Disks)
			require.NoError(t, err)
			return paths
		}
		require.Empty(t, activateCopies())

		replacements := []topology.DiskReplacement{closed.DiskReplacement}
		require.NoError(t, source.Resume(t.Context(), diskcopy.ResumeRequest{Token: suspension.Token, Machine: machine, Replacements: replacements}))
		require.Equal(t, machine.Disks, activateCopies())
		select {
		case <-node.Disks.Replaced():
		case <-time.After(time.Minute):
			require.Fail(t, "the original has returned to service")
		}
	})
}

func TestActivationDeletesOnlyUnfinishedCopies(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		node := c.Nodes[0]
		fs, paths := vfs.NewMem(), []string{"/bound", "/unfinished", "/unbound", "/foreign"}
		for _, path := range paths {
			require.NoError(t, volume.PrepareImage(fs, path))
			testdisk.WriteTestFile(t, fs, path+"/log/0000000000000000.log", []byte("content"))
		}
		testdisk.WriteTestFile(t, fs, "/foreign/log/access.log", nil)
		source := &diskcopy.Source{FS: c.FS(0), Disks: node.Disks, LayoutRecord: node.LayoutRecord, Pacer: node.Pacer}
		suspension, err := source.Suspend(t.Context(), diskcopy.SuspendRequest{Disks: []int{0}})
		require.NoError(t, err)
		require.NoError(t, volume.StageImageIdentity(fs, "/bound", suspension.Disks[0].Identity))
		unboundIdentity, _, err := volume.NewImageIdentity(c.FS(0), testnode.DiskPath(0))
		require.NoError(t, err)
		require.NoError(t, volume.StageImageIdentity(fs, "/unbound", unboundIdentity))
		listEmptyPaths := func() []string {
			_, err := diskcopy.ActivateCopies(fs, node.Layout.Current(), 0, paths)
			require.NoError(t, err)
			return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return volume.CheckEmpty(fs, path) != nil })
		}
		require.Empty(t, listEmptyPaths(), "an interrupted copy must be able to resume")

		require.NoError(t, source.Resume(t.Context(), diskcopy.ResumeRequest{
			Token: suspension.Token, Machine: c.Topology.Servers[0].Machine, Replacements: []topology.DiskReplacement{suspension.Disks[0].DiskReplacement},
		}))
		require.Equal(t, []string{"/unfinished", "/unbound"}, listEmptyPaths())
	})
}

// convertToCopy replaces the disk of server 0 by an image with the same files, and stops the server.
func convertToCopy(t *testing.T, c *testnode.Cluster, machineID string) {
	node, machine := c.Nodes[0], c.Topology.Servers[0].Machine
	source := &diskcopy.Source{
		FS: c.FS(0), Disks: node.Disks, LayoutRecord: node.LayoutRecord, Pacer: node.Pacer, Fingerprint: machine.ComputeFingerprint(machineID),
	}
	suspension, err := source.Suspend(t.Context(), diskcopy.SuspendRequest{Disks: []int{0}})
	require.NoError(t, err)
	closed := suspension.Disks[0]
	request := diskcopy.ResumeRequest{Token: suspension.Token, Machine: machine, Replacements: []topology.DiskReplacement{closed.DiskReplacement}}
	require.NoError(t, source.Resume(t.Context(), request))
	<-node.Disks.Replaced()
	c.Stop(0)
	require.NoError(t, volume.StageImageIdentity(c.FS(0), testnode.DiskPath(0), closed.Identity))
	require.NoError(t, volume.ActivateImage(c.FS(0), testnode.DiskPath(0)))
}

func TestReplacedMachineIsRecognizedByItsMachineID(t *testing.T) {
	for _, test := range []struct {
		successorID, emptyID string
		isRefused            bool
	}{
		{"new", "old", true},
		{"new", "new", false},
		{"new", "third", false},
		{"old", "old", false},
	} {
		virtualtime.Test(t, func(t *testing.T) {
			machineID := "old"
			c := testnode.Start(t, testnode.Options{
				ServerCount: 4, Configure: func(options *server.NodeOptions) { options.MachineID = machineID },
			})
			isRefused := func(id string) bool {
				machineID = id
				c.Restart(0)
				select {
				case <-c.Nodes[0].Replaced():
					return true
				case <-time.After(10 * time.Second):
					return false
				}
			}
			convertToCopy(t, c, machineID)
			require.False(t, isRefused(test.successorID), "test=%v", test)
			c.Stop(0)
			c.SetFS(0, vfs.NewCrashableMem())
			require.Equal(t, test.isRefused, isRefused(test.emptyID), "test=%v", test)
			if test.successorID == "old" {
				var violation error
				if !isRefused("old") {
					violation = errors.New("it keeps running")
				}
				knownbug.Expect(t, "a replaced machine with its successor's address, paths and machine ID is not recognized", violation)
			}
		})
	}
}

func TestEachCopyIsSweptOnce(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 1})
		isSweptAfter := func(restartServer func()) bool {
			time.Sleep(time.Minute) // The periodic sweep ends, or pauses for days.
			previousSweep := c.Nodes[0].Healer.Status(0).Sweep.LastCompleted
			restartServer()
			time.Sleep(time.Minute)
			return c.Nodes[0].Healer.Status(0).Sweep.LastCompleted.After(previousSweep)
		}
		for copyCount := range 2 {
			require.False(t, isSweptAfter(func() { c.Restart(0) }), "copyCount=%d", copyCount)
			require.True(t, isSweptAfter(func() {
				convertToCopy(t, c, "")
				c.Restart(0)
			}), "copyCount=%d", copyCount)
		}
	})
}
