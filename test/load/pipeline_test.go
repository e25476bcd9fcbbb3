package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	// busySet gets the peak load. Loading the others too would triple the time of each test.
	busySet = 0
	// Of a set's 1,111 requests per second at the peak, these need its disks.
	coldReadRate = 350
	writeRate    = 230
	coldKeyCount = 3000
)

// pipeline is the workload whose latency the cluster must hold.
type pipeline struct {
	t             *testing.T
	reads, writes *generator
}

func (c *cluster) startPipeline(sender *client, coldKeys []string) pipeline {
	p := pipeline{
		t:      c.t,
		reads:  c.startGenerator(coldReadRate, coldKeys, sender.getObject),
		writes: c.startGenerator(writeRate, c.generateKeys("manifest", busySet, 1000), sender.putObject),
	}
	const warmUpTime = 2 * time.Second
	time.Sleep(warmUpTime)
	return p
}

// assertLatency stops the pipeline. In period, it must have had no failure, and no operation a p99 above limit.
func (p pipeline) assertLatency(period interval, limit time.Duration) {
	p.t.Helper()
	p.reads.stop()
	p.writes.stop()
	for operation, g := range map[string]*generator{"GET": p.reads, "PUT": p.writes} {
		result := g.summarizeInterval(period)
		p.t.Logf("%s (%v): %s p99=%v failureCount=%d", period.name, period.end.Sub(period.start), operation, result.p99, result.failureCount)
		assert.Zero(p.t, result.failureCount, "failures of %s in %q", operation, period.name)
		assert.LessOrEqual(p.t, result.p99, limit, "p99 of %s in %q", operation, period.name)
	}
}
