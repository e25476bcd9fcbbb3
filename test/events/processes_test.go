package events

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/sigv4"
	"skerry/internal/maintenance/health"
	"skerry/test/cluster"
)

var outageTime = flag.Duration("outage", 0, "time for which TestProcessesDeliverEveryEvent keeps its webhook down; 0 skips the test")

func TestMain(m *testing.M) {
	if flag.Parse(); *outageTime > 0 {
		cluster.Main(m)
	}
	m.Run()
}

func TestProcessesDeliverEveryEvent(t *testing.T) {
	if *outageTime == 0 {
		t.Skip("needs -outage")
	}
	c, webhook := cluster.New(t, cluster.Options{ServerCount: 8}), &receiver{}
	server := httptest.NewServer(webhook)
	defer server.Close()
	_, err := c.RunCommand("target", "add", targetName, "--webhook", server.URL, "--config", c.ConfigFile)
	require.NoError(t, err)
	endpoints := slices.Clone(c.Endpoints)
	load := &workload{client: &client{
		signer: sigv4.NewSigner(c.AccessKey, c.SecretKey, sigv4.DefaultRegion),
		selectGateway: func(number int) (string, http.RoundTripper) {
			return endpoints[number%len(endpoints)], http.DefaultTransport
		},
	}}
	load.createBuckets(t)
	stopClients := load.startClients(16, 100*time.Millisecond)
	var powerLosses []time.Time
	injectFaults := func() {
		for _, index := range c.ListServers() {
			stopBurst := load.startClients(32, 10*time.Millisecond)
			time.Sleep(200 * time.Millisecond)
			c.Pause(index)
			stopBurst()
			c.Resume(index)
			stopBurst = load.startClients(32, 10*time.Millisecond)
			time.Sleep(200 * time.Millisecond)
			c.Restart(index)
			stopBurst()
		}
		powerLosses = append(powerLosses, time.Now())
		c.Restart(c.ListServers()...)
		c.WaitForState("healthy", 2*time.Minute)
	}

	webhook.status.Store(http.StatusServiceUnavailable)
	outageEnd := time.Now().Add(*outageTime)
	injectFaults()
	c.ReplaceDisk(1, 0)
	c.WaitForState("healthy", 5*time.Minute)
	c.Start(c.AddServers(8, 1)...)
	c.WaitUntilSettled(10 * time.Minute)
	time.Sleep(time.Until(outageEnd))
	output, _ := c.RunCommand("status", "--config", c.ConfigFile)
	t.Logf("%s", output)

	webhook.status.Store(0)
	injectFaults()
	stopClients()
	time.Sleep(20 * time.Second)
	c.WaitUntil(5*time.Minute, func() error {
		var status health.ClusterStatus
		output, _ := c.RunCommand("status", "--json", "--config", c.ConfigFile)
		if err := json.Unmarshal(output, &status); err != nil || len(status.ListEventBacklogs()) == 0 {
			return err
		}
		return fmt.Errorf("backlogs=%v", status.ListEventBacklogs())
	})
	history{writes: load.writes, deliveries: webhook.listDeliveries(), versions: load.listVersions(t), powerLosses: powerLosses}.assertGuarantees(t)
}
