package load

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admission"
	"skerry/internal/maintenance/heal"
	"skerry/internal/testutil/virtualtime"
)

func TestBulkDeletionAndPurgeLeaveThePipelineFast(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const requestCount, keysPerRequest = 64, 100
		c := startCluster(t, heal.Settings{TombstoneAge: 5 * time.Second})
		deletedKeys := c.createObjects("temporary", busySet, requestCount*keysPerRequest)
		p := c.startPipeline(c.createClient("pipeline"), c.createObjects("cold", busySet, coldKeyCount))
		cleaner := c.createClient("cleaner")
		cleaner.timeout = time.Minute

		deleteKeys := func(keys []string) {
			var requests sync.WaitGroup
			for batch := range slices.Chunk(keys, keysPerRequest) {
				requests.Go(func() { assert.Equal(t, len(batch), cleaner.deleteObjects(batch)) })
			}
			requests.Wait()
		}
		deletion := measureInterval("deletion", func() { deleteKeys(deletedKeys) })
		purge := measureInterval("purge", func() {
			require.Eventually(t, func() bool { return c.countPurgedTombstones() >= len(deletedKeys) }, time.Minute, time.Second)
		})
		// The deletion alone has too few samples for a percentile.
		p.assertLatency(interval{name: "cleanup", start: deletion.start, end: purge.end}, 150*time.Millisecond)
		p.assertLatency(purge, 150*time.Millisecond)
		const minDeletionRate = 64_000 / 30.0
		assert.Greater(t, float64(len(deletedKeys))/deletion.end.Sub(deletion.start).Seconds(), minDeletionRate)

		// The requests queue only if they meet at one gateway.
		cleaner.gatewayCount = 1
		deleteKeys(deletedKeys[:len(deletedKeys)/2])
		assert.Equal(t, cleaner.accessKeyID, c.findSaturatingOwners()[admission.ResourceSetDeletions])
	})
}

func (c *cluster) countPurgedTombstones() (count int) {
	for disk := range c.GetStatus().AllDisks() {
		count += int(disk.Heal.Space.PurgedTombstones)
	}
	return count
}
