package metrics_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/metrics"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/testutil/testclient"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

const (
	costServerCount = 16
	// maxReplyBytes exceeds an overview of these servers, and the description of one with its request.
	maxReplyBytes = 2500
)

// cost has, for each running server, its lookups in the index and the bytes of small messages that it has received.
type cost struct{ lookupCounts, receivedBytes []int64 }

func readCost(nodes []*server.Node) (total cost) {
	for _, node := range nodes {
		var receivedBytes uint64
		for _, peer := range node.Transport.PeerStats() {
			receivedBytes += peer.ReceivedBytes[transport.Small]
		}
		total.lookupCounts = append(total.lookupCounts, int64(node.Replicas.Store(0).Stats().IndexLookups))
		total.receivedBytes = append(total.receivedBytes, int64(receivedBytes))
	}
	return total
}

func (c cost) subtract(other cost) cost {
	for index := range c.lookupCounts {
		c.lookupCounts[index] -= other.lookupCounts[index]
		c.receivedBytes[index] -= other.receivedBytes[index]
	}
	return c
}

// measureCost runs request requestCount times at once on each node. It returns the excess over an idle period, in ascending order.
func measureCost(nodes []*server.Node, requestCount int, request func(*server.Node)) cost {
	const period = 5 * time.Second
	measurePeriod := func(requestCount int) cost {
		before := readCost(nodes)
		var requests sync.WaitGroup
		for _, node := range slices.Repeat(nodes, requestCount) {
			requests.Go(func() { request(node) })
		}
		time.Sleep(period)
		requests.Wait()
		return readCost(nodes).subtract(before)
	}
	idle := measurePeriod(0)
	excess := measurePeriod(requestCount).subtract(idle)
	slices.Sort(excess.lookupCounts)
	slices.Sort(excess.receivedBytes)
	return excess
}

// runWithBacklog provides the running nodes of a cluster whose last server is paused and has missed many writes.
func runWithBacklog(t *testing.T, test func(*testing.T, *testnode.Cluster, []*server.Node)) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: costServerCount})
		time.Sleep(3 * time.Second) // Every disk has polled its peers.
		c.Network.Pause(c.Address(costServerCount - 1))
		time.Sleep(3 * time.Second)
		var writers sync.WaitGroup
		for index := range 600 {
			writers.Go(func() {
				_, err := c.Nodes[0].Records.Write(t.Context(), record.Key{Name: fmt.Sprint("Key", index)}, record.Write{})
				assert.NoError(t, err)
			})
		}
		writers.Wait()
		time.Sleep(time.Minute) // The compaction of the log, which looks keys up, ends.
		test(t, c, c.Nodes[:costServerCount-1])
	})
}

func TestScrapesOfAllServersCostOneStatus(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, c *testnode.Cluster, nodes []*server.Node) {
		const scrapeCount = 2
		scrape := func(node *server.Node) {
			client := testclient.NewForHandler(node.NewHTTPHandler(c.Config, slog.New(slog.DiscardHandler)), testnode.AccessKey, testnode.SecretKey)
			assert.Contains(t, client.RequireStatus(t, http.MethodGet, metrics.Path, "", http.StatusOK), `skerry_cluster_state{state="degraded"} 1`)
		}
		actual := measureCost(nodes, scrapeCount, scrape)
		last := len(nodes) - 1
		require.LessOrEqual(t, actual.lookupCounts[last], int64(10))
		require.Less(t, actual.receivedBytes[last-1], int64(scrapeCount*maxReplyBytes))
		require.Less(t, actual.receivedBytes[last], int64(costServerCount*maxReplyBytes), "the server that gathers the status")
	})
}

func TestConcurrentStatusRequestsShareTheirWork(t *testing.T) {
	runWithBacklog(t, func(t *testing.T, _ *testnode.Cluster, nodes []*server.Node) {
		// The first request runs alone, and all others wait for the second evaluation.
		const evaluationCount = 2
		actual := measureCost(nodes, 50, func(node *server.Node) {
			assert.Equal(t, health.Degraded, node.Admin.GetStatus(t.Context()).State)
		})
		last := len(nodes) - 1
		require.LessOrEqual(t, actual.lookupCounts[last], int64(10))
		require.Less(t, actual.receivedBytes[last], int64(evaluationCount*costServerCount*maxReplyBytes))
	})
}

func TestScrapeIgnoresTheViewOfAServerThatIsCutOff(t *testing.T) {
	runWithCluster(t, func(t *testing.T, f fixture) {
		for isolated := 1; isolated < len(f.Nodes); isolated++ {
			f.WaitUntilHealthy()
			for peer := 1; peer < len(f.Nodes); peer++ {
				f.Network.SetBlackhole(f.Address(isolated), f.Address(peer), peer != isolated)
			}
			time.Sleep(5 * time.Second)
			f.assertSamples(`skerry_set_has_quorum{set="0"} 1`)
			f.Network.ClearFaults()
		}
	})
}
