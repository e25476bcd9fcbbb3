package load

import (
	"flag"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/api/admission"
	"skerry/internal/maintenance/heal"
	"skerry/internal/testutil/virtualtime"
)

// burstRate is about three times the reads that the disks can serve beside the pipeline.
const burstRate = 3000

func TestBurstOfAnotherAccessKeyLeavesThePipelineFast(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, heal.Settings{})
		keys := c.createObjects("cold", busySet, coldKeyCount)
		p := c.startPipeline(c.createClient("pipeline"), keys)
		job := c.createClient("job")
		job.maxAttempts = 1

		assert.Empty(t, c.findSaturatingOwners())
		reads := c.startGenerator(burstRate, keys, job.getObject)
		burst := sleepInterval("burst", 5*time.Second)
		assert.Equal(t, map[admission.Resource]string{admission.ResourceDisk: job.accessKeyID}, c.findSaturatingOwners())
		reads.cancel()
		time.Sleep(3 * time.Second)
		recovered := sleepInterval("recovered", 2*time.Second)

		p.assertLatency(burst, 150*time.Millisecond)
		p.assertLatency(recovered, 100*time.Millisecond)
		reads.stop()
		assert.GreaterOrEqual(t, reads.summarizeInterval(burst).successRate, 800.0, "the job must get the spare capacity")
	})
}

// The clients give up long before a queue would refuse their reads, so only cancellation keeps the disks from them.
func TestAbandonedReadsDoNotDelayTheRecovery(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, heal.Settings{})
		keys := c.createObjects("cold", busySet, coldKeyCount)
		sender := c.createClient("pipeline")
		p := c.startPipeline(sender, keys)
		job := &client{cluster: c, signer: sender.signer, timeout: 30 * time.Millisecond, maxAttempts: 1}

		// With their deep queues, the disks work off up to twice burstRate without cancellation.
		reads := c.startGenerator(5*burstRate, keys, job.getObject)
		time.Sleep(time.Second)
		reads.stop()
		p.assertLatency(sleepInterval("recovered", 2*time.Second), 100*time.Millisecond)
	})
}

// maxLatencyBesideWrites is above the limit beside a burst of reads, because every commit carries the job's bytes.
const maxLatencyBesideWrites = 400 * time.Millisecond

// runWriteBurst sends the PUTs of a second access key beside the pipeline for duration.
func runWriteBurst(t *testing.T, duration time.Duration) (p pipeline, writes *generator, burst interval) {
	// That is over twice the bytes that the disks can commit.
	const writeBurstRate, bodySize = 4000, 64 << 10
	c := startCluster(t, heal.Settings{})
	p = c.startPipeline(c.createClient("pipeline"), c.createObjects("cold", busySet, 1000))
	job, body := c.createClient("job"), make([]byte, bodySize)
	job.maxAttempts = 1

	writes = c.startGenerator(writeBurstRate, c.generateKeys("job", busySet, 10_000), func(key string) bool {
		return job.sendRequest(request{method: http.MethodPut, target: "/" + key, body: body}).Code == http.StatusOK
	})
	burst = measureInterval("burst", func() {
		time.Sleep(duration)
		writes.stop()
	})
	return p, writes, burst
}

func TestWritesOfAnotherAccessKeyWaitAtTheGateways(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		p, writes, burst := runWriteBurst(t, time.Second/2)
		p.assertLatency(burst, maxLatencyBesideWrites)
		assert.GreaterOrEqual(t, writes.summarizeInterval(burst).successRate, 700.0, "the job must get the spare capacity")
	})
}

var runsSustainedBurst = flag.Bool("load.sustained", false, "run the burst of writes that needs 8 GB of memory")

func TestSustainedWritesOfAnotherAccessKeyLeaveThePipelineFast(t *testing.T) {
	if !*runsSustainedBurst {
		t.Skip("needs -load.sustained")
	}
	virtualtime.Test(t, func(t *testing.T) {
		p, writes, burst := runWriteBurst(t, 5*time.Second)
		p.assertLatency(burst, maxLatencyBesideWrites)
		assert.GreaterOrEqual(t, writes.summarizeInterval(burst).successRate, 700.0, "the job must get the spare capacity")
	})
}
