package bench

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"skerry/internal/base/clock"
)

const (
	// An endpoint that sent no response for probeInterval is probed, so a
	// paused server is ejected within 2*probeInterval + probeTimeout.
	probeInterval = 100 * time.Millisecond
	probeTimeout  = 250 * time.Millisecond
	// Other S3 servers answer probePath with a 4xx status, which passes too.
	probePath = "/-/health/ready"
	// Like packaging/haproxy.cfg, the balancer avoids a server that answers with overloadedHeader.
	// loadCheckPath costs the server no messages.
	loadCheckPath     = "/-/health/live"
	overloadedHeader  = "X-Skerry-Overloaded"
	loadCheckInterval = 250 * time.Millisecond
)

// balancer spreads requests over the endpoints that pass their health check.
type balancer struct {
	endpoints []*endpoint
	cancel    context.CancelFunc
	monitors  sync.WaitGroup
}

func newBalancer(options *Options) (*balancer, error) {
	b := &balancer{}
	maxIdleCount := max(1, options.MaxInFlight/len(options.Endpoints))
	dial := options.dial
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	for _, rawURL := range options.Endpoints {
		e, err := newEndpoint(rawURL, dial, options.TLS, maxIdleCount)
		if err != nil {
			return nil, err
		}
		b.endpoints = append(b.endpoints, e)
	}
	ctx, cancel := context.WithCancel(context.Background())
	b.cancel = cancel
	if len(b.endpoints) > 1 {
		for _, e := range b.endpoints {
			b.monitors.Go(func() { monitorEndpoint(ctx, e) })
			b.monitors.Go(func() { monitorLoad(ctx, e) })
		}
	}
	return b, nil
}

func (b *balancer) close() {
	b.cancel()
	b.monitors.Wait()
	for _, e := range b.endpoints {
		e.closeIdleConnections()
	}
}

// selectEndpoint returns a random endpoint. It is neither avoided nor previous
// unless there is no such endpoint.
func (b *balancer) selectEndpoint(random *rand.Rand, previous *endpoint) *endpoint {
	selected := b.endpoints[random.IntN(len(b.endpoints))]
	if selected != previous && !selected.isAvoided() {
		return selected
	}
	candidateCount := 0
	for _, e := range b.endpoints { // reservoir sampling
		if e != previous && !e.isAvoided() {
			candidateCount++
			if random.IntN(candidateCount) == 0 {
				selected = e
			}
		}
	}
	return selected
}

// isMostlyAvailable distinguishes the failure of some servers from an outage or
// overload of the whole cluster.
func (b *balancer) isMostlyAvailable() bool {
	ejectedCount := 0
	for _, e := range b.endpoints {
		if e.isEjected() {
			ejectedCount++
		}
	}
	return 2*ejectedCount <= len(b.endpoints)
}

func newProbeTransport(e *endpoint) *http.Transport {
	return &http.Transport{DialContext: e.dial, TLSClientConfig: e.tls, MaxConnsPerHost: 1, TLSHandshakeTimeout: probeTimeout}
}

func monitorLoad(ctx context.Context, e *endpoint) {
	transport := newProbeTransport(e)
	defer transport.CloseIdleConnections()
	for clock.Sleep(ctx, loadCheckInterval) {
		if header, isLive := probeEndpoint(ctx, transport, e.url+loadCheckPath); isLive {
			e.isOverloaded.Store(header.Get(overloadedHeader) != "")
		}
	}
}

func monitorEndpoint(ctx context.Context, e *endpoint) {
	transport := newProbeTransport(e)
	defer transport.CloseIdleConnections()
	for {
		responseCount := e.responseCount.Load()
		if !clock.Sleep(ctx, probeInterval) {
			return
		}
		if e.responseCount.Load() != responseCount && !e.isEjected() {
			continue
		}
		if _, isReady := probeEndpoint(ctx, transport, e.url+probePath); isReady {
			e.ejectionTime.Store(nil)
		} else if e.responseCount.Load() == responseCount && !e.isEjected() {
			e.ejectionTime.Store(new(time.Now()))
		}
	}
}

func probeEndpoint(ctx context.Context, transport *http.Transport, url string) (header http.Header, isSuccess bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probe, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, false
	}
	response, err := transport.RoundTrip(probe)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	return response.Header, drainBody(response) && response.StatusCode < http.StatusInternalServerError
}
