package load

import (
	"context"
	"encoding/base64"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/virtualtime"
)

func TestRollingRebootLeavesThePipelineFast(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, heal.Settings{})
		keys := c.createLargeIndex()
		p := c.startPipeline(c.createClient("pipeline"), keys)
		reboot := measureInterval("reboot", func() {
			for _, index := range c.listServers(busySet)[:6] {
				c.rebootServer(index)
			}
			time.Sleep(2 * time.Second)
		})
		p.assertLatency(reboot, 100*time.Millisecond)
	})
}

// rebootServer follows the procedure of a rolling reboot for one server.
func (c *cluster) rebootServer(index int) {
	c.removeGateway(index)
	time.Sleep(time.Until(c.Nodes[index].Admin.StartDraining(context.Background())))
	c.PowerOff(index)
	c.Restart(index)
	c.WaitUntilHealthy()
	c.addGateway(index)
}

// createLargeIndex stores objects with 2 KB of metadata each, and returns their keys.
// With short records, lookups would read the whole index within a second.
func (c *cluster) createLargeIndex() []string {
	loader, keys := c.createClient("loader"), c.generateKeys("cold", busySet, 2*coldKeyCount)
	c.loadKeys(keys, func(index int, key string) {
		metadata := base64.StdEncoding.EncodeToString(testbytes.Generate(index, 1500))
		response := loader.sendRequest(request{method: http.MethodPut, target: "/" + key, body: generateBody(key), metadata: metadata})
		assert.Equal(c.t, http.StatusOK, response.Code)
	})
	for _, index := range c.listServers(busySet) {
		require.NoError(c.t, c.Nodes[index].Replicas.Store(busySet).Checkpoint())
	}
	return keys
}
