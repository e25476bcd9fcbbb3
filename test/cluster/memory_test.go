package cluster_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

// GOMEMLIMIT stands in for a cgroup, which needs privileges: a server derives its limits from either in the same way.
// The runtime alone could not keep it, because buffers that are in use are not garbage.
func TestServersStayWithinTheirMemoryLimit(t *testing.T) {
	const heapLimitMiB, cgroupLimitMiB = 384, 512
	c := cluster.New(t, cluster.Options{ServerCount: 4, DisksPerServer: 1, Environment: []string{fmt.Sprintf("GOMEMLIMIT=%dMiB", heapLimitMiB)}})
	for _, workload := range []string{
		"put --size=2MiB --clients=400 --max-operations=400",
		"get --size=8MiB --keys=4 --clients=600 --max-operations=600",
	} {
		// The buffers admit a few transfers at once, so on a slow machine most clients get SlowDown for a while.
		arguments := append(strings.Fields(workload), "--endpoint="+c.Endpoints[0], "--duration=5m", "--timeout=5m", "--attempts=100", "--audit-keys=10")
		assert.Zero(t, runBench(t, c, func() {}, arguments...).Total.All.Failed)
	}
	for _, server := range c.ListServers() {
		peakMiB := readPeakResidentKiB(t, c.ProcessID(server)) >> 10
		t.Logf("server=%d peakMiB=%d", server, peakMiB)
		assert.Less(t, peakMiB, cgroupLimitMiB, "server=%d", server)
	}
}

func readPeakResidentKiB(t *testing.T, processID int) (peakKiB int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	require.NoError(t, err)
	_, value, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(value, &peakKiB)
	require.NoError(t, err)
	return peakKiB
}
