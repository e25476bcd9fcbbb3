package events

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/api/sigv4"
	"skerry/internal/maintenance/health"
	"skerry/internal/object/event"
	"skerry/internal/server"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

// fixture is a cluster in virtual time, with the buckets of createBuckets and their webhook.
type fixture struct {
	*testnode.Cluster
	*client
	t        *testing.T
	receiver *receiver
	// webhooks is the network between the servers and the webhooks.
	webhooks     *memnet.Network
	areDisksFull atomic.Bool

	mutex    sync.Mutex
	gateways []http.Handler
}

func runWithFixture(t *testing.T, options testnode.Options, test func(*fixture)) {
	virtualtime.Test(t, func(t *testing.T) {
		f := &fixture{t: t, webhooks: memnet.New(options.Seed)}
		options.Configure = func(node *server.NodeOptions) {
			node.DialWebhook, node.Store.FS = f.webhooks.Dialer("cluster"), faultfs.NewFillable(node.Store.FS, &f.areDisksFull)
		}
		f.Cluster = testnode.Start(t, options)
		f.Network.SetDefaultLink(memnet.Link{Delay: 200 * time.Microsecond})
		f.client = &client{signer: sigv4.NewSigner(testnode.AccessKey, testnode.SecretKey, sigv4.DefaultRegion), selectGateway: f.selectGateway}
		f.updateGateways()
		f.receiver = f.addTarget(targetName)
		f.createBuckets(t)
		test(f)
	})
}

func (f *fixture) addTarget(name string) *receiver {
	listener, err := f.webhooks.Listen(name + ":80")
	require.NoError(f.t, err)
	added := &receiver{}
	httpServer := &http.Server{Handler: added}
	go func() { _ = httpServer.Serve(listener) }()
	f.t.Cleanup(func() { _ = httpServer.Close() })
	_, err = f.GetRunningNode().Keys.AddTarget(f.t.Context(), name, event.Webhook{URL: "http://" + name, BatchSize: event.DefaultBatchSize}, false)
	require.NoError(f.t, err)
	return added
}

// updateGateways sends further requests to the servers that are running.
func (f *fixture) updateGateways() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.gateways = nil
	for _, node := range f.Nodes {
		if node != nil {
			f.gateways = append(f.gateways, node.NewHTTPHandler(f.Config, slog.New(slog.DiscardHandler)))
		}
	}
}

func (f *fixture) selectGateway(number int) (string, http.RoundTripper) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return "http://skerry.invalid", handlerTransport{handler: f.gateways[number%len(f.gateways)]}
}

type handlerTransport struct{ handler http.Handler }

func (h handlerTransport) RoundTrip(sent *http.Request) (*http.Response, error) {
	received := httptest.NewRequestWithContext(sent.Context(), sent.Method, sent.URL.RequestURI(), sent.Body)
	received.Host, received.Header, received.ContentLength = sent.Host, sent.Header, sent.ContentLength
	recorder := httptest.NewRecorder()
	h.handler.ServeHTTP(recorder, received)
	return recorder.Result(), nil
}

// waitForDelivery outlasts the resolution of every intent, and then waits for the end of the backlog.
func (f *fixture) waitForDelivery() {
	time.Sleep(20 * time.Second)
	f.WaitForStatus(func(status *health.ClusterStatus) bool { return len(status.ListEventBacklogs()) == 0 })
}

// takeEvents returns the result of takeSummaries for the acknowledged writes, whose events must take less than a second.
func (f *fixture) takeEvents() []string {
	time.Sleep(time.Second)
	return f.receiver.takeSummaries()
}
