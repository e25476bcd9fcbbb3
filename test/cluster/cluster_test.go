package cluster_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"skerry/internal/cli/bench"
	"skerry/test/cluster"
)

func TestMain(m *testing.M) {
	cluster.Main(m)
}

// runBench loads a data set, and then runs `skerry bench` while injectFaults
// runs. The command fails on any wrong answer.
func runBench(t *testing.T, c *cluster.Cluster, injectFaults func(), arguments ...string) *bench.Report {
	t.Helper()
	arguments = slices.Concat([]string{"bench"}, arguments, []string{"--config", c.ConfigFile, "--warm-up=0s", "--json"})
	_, err := c.RunCommand(append(arguments, "--phase=load")...)
	require.NoError(t, err)

	var group errgroup.Group
	var output []byte
	group.Go(func() (err error) {
		output, err = c.RunCommand(append(arguments, "--phase=run")...)
		return err
	})
	injectFaults()
	commandErr := group.Wait()
	var report bench.Report
	require.NoError(t, json.Unmarshal(output, &report), "command error: %v", commandErr)
	t.Log(report.FormatText(bench.TextOptions{Seconds: true}))
	require.NoError(t, commandErr)
	assert.Zero(t, report.AuditFailures)
	return &report
}

func TestPipelineWithPausedServerAndReplacedDisk(t *testing.T) {
	// Without a bound, each request that finds all connections busy starts a TLS handshake.
	// On a busy machine these take the processors from the requests, which then time out.
	const maxInFlightFlag = "--max-in-flight=64"
	c := cluster.New(t, cluster.Options{ServerCount: 8, DisksPerServer: 2, HTTPS: true})
	report := runBench(t, c, func() {
		time.Sleep(time.Second)
		c.Pause(1)
		c.ReplaceDisk(2, 0)
		time.Sleep(6 * time.Second)
		c.Resume(1)
	}, "pipeline", "--keys=1000", "--manifests=50", "--files=2", "--file-size=8MiB", "--rate=300", "--duration=10s", maxInFlightFlag)
	assert.Zero(t, report.Total.All.Failed+report.Total.Caught.Failed)
	c.WaitForState("healthy", time.Minute)
	c.Stop(c.ListServers()...)
}

// Every server fails in turn, so the lock holder of the counter does too.
func TestCounterWhileEachServerIsPausedAndKilled(t *testing.T) {
	c := cluster.New(t, cluster.Options{ServerCount: 4})
	report := runBench(t, c, func() {
		for _, server := range c.ListServers() {
			time.Sleep(500 * time.Millisecond)
			c.Pause(server)
			time.Sleep(1500 * time.Millisecond)
			c.Restart(server)
		}
	}, "counter", "--duration=15s")
	require.NotNil(t, report.Counter)
	assert.Positive(t, report.Counter.Acknowledged)
}
