// Package load tests that a cluster on hard disks holds its peak load through bursts, cleanups, reboots and outages.
//
// The tests run in virtual time, so their latencies do not depend on the machine. Processors
// are infinitely fast there: only disks, the network, queues and timers take time.
package load

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admission"
	"skerry/internal/base/worker"
	"skerry/internal/maintenance/heal"
	"skerry/internal/server"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

const (
	// The cluster has three groups of 16 servers, as in production, but one set in each instead of 12.
	groupCount      = 3
	serversPerGroup = 16
	bucket          = "bucket"
	// The caches are so small that most reads of a set's keys miss them.
	objectCacheBytes = 64 << 10
	indexCacheBytes  = 1 << 20
)

// cluster is a testnode.Cluster behind a load balancer.
type cluster struct {
	*testnode.Cluster
	t *testing.T
	// webhooks is the network between the servers and the targets of events.
	webhooks *memnet.Network
	// gateways has nil for each server that the load balancer omits.
	gateways [groupCount * serversPerGroup]atomic.Pointer[http.Handler]
}

func startCluster(t *testing.T, settings heal.Settings) *cluster {
	c := &cluster{t: t, webhooks: memnet.New(0)}
	c.Cluster = testnode.Start(t, testnode.Options{
		ServerCount: len(c.gateways), HasHardDisks: true, Heal: settings,
		Configure: func(options *server.NodeOptions) {
			configuration := *options.Config
			configuration.Memory.ObjectCache = objectCacheBytes
			configuration.Memory.IndexCache = indexCacheBytes
			options.Config = &configuration
			options.DialWebhook = c.webhooks.Dialer("cluster")
		},
	})
	c.Network.SetDefaultLink(memnet.Link{Delay: 100 * time.Microsecond})
	for index := range c.gateways {
		c.addGateway(index)
	}
	require.Equal(t, http.StatusOK, c.createClient("administrator").sendRequest(request{method: http.MethodPut}).Code)
	return c
}

func (c *cluster) addGateway(index int) {
	c.gateways[index].Store(new(c.Nodes[index].NewHTTPHandler(c.Config, slog.New(slog.DiscardHandler))))
}

func (c *cluster) removeGateway(index int) { c.gateways[index].Store(nil) }

// selectGateway returns the first gateway at or after the server with the given index, modulo the number of servers.
func (c *cluster) selectGateway(index int) http.Handler {
	for ; ; index++ {
		if handler := c.gateways[index%len(c.gateways)].Load(); handler != nil {
			return *handler
		}
	}
}

// listServers returns the indexes of the group that stores set.
func (c *cluster) listServers(set int) (indexes []int) {
	for _, disk := range c.Topology.Sets[set].Disks {
		indexes = append(indexes, disk.Server)
	}
	slices.Sort(indexes)
	return indexes
}

// generateKeys returns count keys of set.
func (c *cluster) generateKeys(prefix string, set, count int) (keys []string) {
	for number := 0; len(keys) < count; number++ {
		key := fmt.Sprintf("%s/%d", prefix, number)
		if c.Topology.LocateSet(bucket, key) == set {
			keys = append(keys, key)
		}
	}
	return keys
}

// createObjects stores count objects in set, and returns their keys.
func (c *cluster) createObjects(prefix string, set, count int) []string {
	loader, keys := c.createClient("loader"), c.generateKeys(prefix, set, count)
	c.loadKeys(keys, func(_ int, key string) { assert.True(c.t, loader.putObject(key)) })
	return keys
}

// loadKeys calls store for each of keys, while disks take no time.
func (c *cluster) loadKeys(keys []string, store func(index int, key string)) {
	const concurrency = 256
	c.SetDisksInstant(true)
	defer c.SetDisksInstant(false)
	worker.RunConcurrently(keys, concurrency, store)
}

// findSaturatingOwners returns what an operator sees: the largest owner of each kind of saturated resource.
func (c *cluster) findSaturatingOwners() map[admission.Resource]string {
	owners := map[admission.Resource]string{}
	for _, summary := range c.GetRunningNode().Admin.GetLoad(c.t.Context()).Summarize() {
		if len(summary.Saturated) > 0 {
			owners[summary.Resource] = summary.Owners[0].Name
		}
	}
	return owners
}
