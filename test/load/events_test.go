package load

import (
	"encoding/json"
	"flag"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
	"skerry/internal/object/event"
	"skerry/internal/server"
	"skerry/internal/testutil/virtualtime"
)

var measuresEvents = flag.Bool("events", false, "run TestLatencyWithEvents")

// webhook records the time from each event's commit to its arrival.
type webhook struct {
	isDown atomic.Bool
	mutex  sync.Mutex
	delays []time.Duration
}

func (h *webhook) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var message struct {
		Records []struct{ EventTime time.Time }
	}
	if h.isDown.Load() || json.NewDecoder(r.Body).Decode(&message) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range message.Records {
		h.delays = append(h.delays, time.Since(record.EventTime))
	}
}

func (h *webhook) takeP99() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delays := slices.Sorted(slices.Values(h.delays))
	h.delays = nil
	return delays[len(delays)*99/100]
}

// All sets get the peak load, so that the lane is on busy disks.
func TestLatencyWithEvents(t *testing.T) {
	if !*measuresEvents {
		t.Skip("needs -events")
	}
	virtualtime.Test(t, func(t *testing.T) {
		c, receiver := startCluster(t, heal.Settings{}), &webhook{}
		listener, err := c.webhooks.Listen("webhook:80")
		require.NoError(t, err)
		httpServer := &http.Server{Handler: receiver}
		go func() { _ = httpServer.Serve(listener) }()
		defer httpServer.Close()
		_, err = c.Nodes[0].Keys.AddTarget(t.Context(), "webhook", event.Webhook{URL: "http://webhook", BatchSize: event.DefaultBatchSize}, false)
		require.NoError(t, err)
		sender := c.createClient("pipeline")
		var coldKeys, writtenKeys []string
		for set := range groupCount {
			coldKeys, writtenKeys = append(coldKeys, c.createObjects("cold", set, coldKeyCount)...), append(writtenKeys, c.generateKeys("manifest", set, 1000)...)
		}
		reads, writes := c.startGenerator(groupCount*coldReadRate, coldKeys, sender.getObject), c.startGenerator(groupCount*writeRate, writtenKeys, sender.putObject)
		var periods []interval
		measure := func(name string) {
			time.Sleep(2 * time.Second)
			start := time.Now()
			time.Sleep(8 * time.Second)
			periods = append(periods, interval{name: name, start: start, end: time.Now()})
		}
		measure("no rule")
		require.Equal(t, http.StatusOK, sender.sendRequest(request{method: http.MethodPut, target: "?notification", body: []byte("<NotificationConfiguration><QueueConfiguration>" +
			"<Queue>arn:aws:sqs:::webhook</Queue><Event>s3:ObjectCreated:*</Event></QueueConfiguration></NotificationConfiguration>")}).Code)
		measure("events")
		delay := receiver.takeP99()
		t.Logf("p99 from a commit to its event: %v", delay)
		assert.Less(t, delay, time.Second)
		receiver.isDown.Store(true)
		measure("webhook down")
		receiver.isDown.Store(false)
		measure("webhook back")
		busiest := slices.MaxFunc(c.Nodes, func(a, b *server.Node) int {
			return int(a.Outbox.Stats().CommitCount) - int(b.Outbox.Stats().CommitCount)
		})
		time.AfterFunc(4*time.Second, func() { c.Network.Pause(c.Address(busiest.Transport.Self())) })
		time.AfterFunc(2*time.Second, func() { c.removeGateway(busiest.Transport.Self()) })
		measure("owner paused")
		reads.stop()
		writes.stop()
		c.Network.ClearFaults()
		for _, period := range periods {
			read, write := reads.summarizeInterval(period), writes.summarizeInterval(period)
			t.Logf("%s: GET p99=%v, PUT p50=%v p99=%v", period.name, read.p99, write.p50, write.p99)
			assert.Zero(t, read.failureCount+write.failureCount, period.name)
		}
	})
}
