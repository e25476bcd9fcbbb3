package healing

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testnode"
)

// makeLogUnreadable waits until a server's disk is idle, and makes every sector of its log bad.
func (f *fixture) makeLogUnreadable(index int) {
	time.Sleep(time.Minute)
	for _, segment := range f.listFiles(index, "log") {
		for offset := int64(0); offset < segment.size && strings.HasSuffix(segment.path, ".log"); offset += faultfs.SectorSize {
			f.faults[index].BadSectors.Add(segment.path, offset)
		}
	}
}

func TestSweepRepairsLogWithoutReadableBlock(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		f.putObject("small", inlineSize)
		f.makeLogUnreadable(damagedServer)
		f.runSweep(damagedServer, heal.SweepRequest{})
		f.requireFullRedundancy()
	})
}

func TestExtentShardThatCompactionFindsLostIsRepairedWithoutSweep(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		f.putObject("medium", loggedExtentSize)
		f.makeLogUnreadable(damagedServer)
		_, _, _, err := f.getStore(damagedServer).ScanLog(f.Context(), 0, 100, disk.Heal)
		require.NoError(f, err)
		f.requireFullRedundancy()
	})
}

func TestSweepThatCannotAdvanceIsNotHealthy(t *testing.T) {
	runSimulation(t, testnode.Options{ServerCount: 4}, func(f *fixture) {
		f.putObject("small", 3*inlineSize)
		time.Sleep(time.Minute)
		clearFault := f.faults[damagedServer].Inject(faultfs.Fault{Operations: hookfs.Read, PathContains: "/log/", Err: syscall.EIO})
		_, err := f.cluster.Nodes[damagedServer].Healer.StartSweep(heal.SweepRequest{})
		require.NoError(f, err)
		f.waitUntil(time.Minute, "the stall is reported", func() bool { return f.getHealStatus(damagedServer).StallCause != "" })

		status := f.cluster.GetStatus()
		require.Equal(f, health.Healing, status.State)
		require.Equal(f, health.ProblemHealingStalled, status.Problems[0].Kind)
		require.Contains(f, status.Problems[0].Detail, "sweep: no block of the log is readable")

		clearFault()
		f.requireFullRedundancy()
	})
}
