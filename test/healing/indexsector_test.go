package healing

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

func TestDiskWithBadIndexSectorReportsItsRebuildAndReturns(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		f.putObject("small", inlineSize)
		f.putObject("medium", loggedExtentSize)
		time.Sleep(time.Minute)
		for _, file := range f.listFiles(damagedServer, "index") {
			if strings.HasSuffix(file.path, ".sst") {
				f.faults[damagedServer].BadSectors.Add(file.path, 0)
			}
		}
		clearDelay := f.faults[damagedServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: ".log", Delay: 5 * time.Second})
		_, err := f.cluster.Nodes[damagedServer].Healer.StartSweep(heal.SweepRequest{})
		require.NoError(f, err)

		f.cluster.WaitForStatus(func(status *health.ClusterStatus) bool {
			return status.Servers[damagedServer].Disks[0].State == "opening"
		})
		status := f.cluster.GetStatus()
		require.Equal(f, health.Degraded, status.State)
		require.Regexp(f, `^opening: rebuilding its index, \d+% of the log read`, status.Problems[0].Detail)
		f.putObject("missed", loggedExtentSize)

		clearDelay()
		f.cluster.WaitUntilHealthy()
		require.EqualValues(f, 1, f.cluster.GetStatus().Servers[damagedServer].Disks[0].FailureCount)
		f.requireFullRedundancy()
	})
}
