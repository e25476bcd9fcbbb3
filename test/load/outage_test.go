package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/maintenance/heal"
	"skerry/internal/testutil/virtualtime"
)

// All requests have one access key and one gateway, so neither fairness nor spare gateways hide held slots.
func TestLostGroupDoesNotDelayOtherGroups(t *testing.T) {
	const lostSet, lostRate = 1, 400
	for name, loseServers := range map[string]func(c *cluster, indexes []int){
		"half of its servers stop": func(c *cluster, indexes []int) {
			for _, index := range indexes[:serversPerGroup/2] {
				c.Stop(index)
			}
		},
		"its switch drops all packets": func(c *cluster, indexes []int) {
			for _, index := range indexes {
				c.Network.Pause(c.Address(index))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				c := startCluster(t, heal.Settings{})
				sender := c.createClient("pipeline")
				sender.maxAttempts = 1
				lostKeys := c.createObjects("lost", lostSet, 20) // So few that the gateway combines requests.
				coldKeys := c.createObjects("cold", busySet, 200)
				for index := range c.gateways {
					c.removeGateway(index)
				}
				c.addGateway(c.listServers(busySet)[0])
				healthy := c.startPipeline(sender, coldKeys)
				lostReads := c.startGenerator(lostRate, lostKeys, sender.getObject)
				lostWrites := c.startGenerator(lostRate, lostKeys, sender.putObject)

				onset := measureInterval("onset", func() {
					loseServers(c, c.listServers(lostSet))
					time.Sleep(9 * time.Second) // The requests of the first 4 s wait for 4 s.
				})
				outage := sleepInterval("outage", 2*time.Second)
				lostReads.cancel()
				lostWrites.cancel()
				healthy.assertLatency(onset, 100*time.Millisecond)
				healthy.assertLatency(outage, 100*time.Millisecond)
				for _, g := range []*generator{lostReads, lostWrites} {
					g.stop()
					assert.Less(t, g.summarizeInterval(outage).p99, 100*time.Millisecond, "a set without quorum must answer at once")
				}
				// Reads under a cached lock may succeed, because their validation needs only 5 disks.
				assert.Zero(t, lostWrites.summarizeInterval(outage).successRate)
			})
		})
	}
}
