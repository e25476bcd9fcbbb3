package diskcopy_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/diskcopy"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestSuspendedDisksReturnToServiceWithoutTheTarget(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		node := c.Nodes[0]
		source := &diskcopy.Source{FS: c.FS(0), Disks: node.Disks, LayoutRecord: node.LayoutRecord, Pacer: node.Pacer, Gate: node.Gate}
		suspension, err := source.Suspend(t.Context(), diskcopy.SuspendRequest{Disks: []int{0}})
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		_, err = source.ListFiles(0)
		require.NoError(t, err)
		time.Sleep(50 * time.Second)
		require.Equal(t, health.Degraded, c.GetStatus().State, "a request extends the suspension")

		time.Sleep(10 * time.Second)
		c.WaitUntilHealthy()
		require.Zero(t, c.GetStatus().Servers[0].Disks[0].FailureCount)
		request := diskcopy.ResumeRequest{Token: suspension.Token, Replacements: []topology.DiskReplacement{suspension.Disks[0].DiskReplacement}}
		require.ErrorContains(t, source.Resume(t.Context(), request), "returned to service", "the files may have changed")
	})
}
