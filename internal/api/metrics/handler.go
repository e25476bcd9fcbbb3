package metrics

import (
	"context"
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"skerry/internal/api/admin"
	"skerry/internal/api/admission"
	"skerry/internal/api/audit"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	extentclient "skerry/internal/extent/client"
	"skerry/internal/extent/fetch"
	extentrepair "skerry/internal/extent/repair"
	extentserver "skerry/internal/extent/server"
	"skerry/internal/kv"
	"skerry/internal/kv/lock"
)

// Path is the metrics endpoint on the S3 port.
const Path = "/-/metrics"

// maxActiveScrapes bounds the peer traffic that scrapes cause.
const maxActiveScrapes = 8

// Sources holds the services of one server.
type Sources struct {
	Recorder      *Recorder
	Admin         *admin.CommandServer
	Audit         *audit.Log
	Admission     *admission.Controller
	Transport     *transport.Transport
	Locks         *lock.Manager
	Records       *kv.Store
	Extents       *extentclient.Client
	ExtentFetcher *fetch.Fetcher
	ExtentServer  *extentserver.Server
	Reconstructor *extentrepair.Reconstructor
}

// NewHandler returns the handler for Path. It does not authenticate requests.
func NewHandler(sources Sources, logger *slog.Logger) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(&collector{Sources: sources},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(prometheus.Gatherers{registry, sources.Recorder.registry}, promhttp.HandlerOpts{
		MaxRequestsInFlight: maxActiveScrapes, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	})
}

// collector reads the Sources during a scrape.
type collector struct {
	Sources
	uploads uploadCache
}

// Describe sends nothing, because the series depend on the state of the cluster.
func (*collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c *collector) Collect(output chan<- prometheus.Metric) {
	e := emitter{output: output}
	status := c.Admin.GetStatus(context.Background())
	self := c.Transport.Self()
	collectCluster(e, status)
	collectLayout(e, status)
	name := topology.FormatServerName(self)
	if server := status.FindServer(name); server != nil {
		collectServer(e, server)
	}
	e.emitCounter("skerry_audit_dropped_lines_total", c.Audit.GetDroppedCount(), "Audit log lines that could not be written.")
	collectAdmission(e, c.Admission)
	collectLoad(e, c.Admin.GetLocalLoad())
	collectRecords(e, c.Records.Stats())
	collectLeases(e, c.Locks.Stats())
	collectExtents(e, c.Extents.Stats(), c.ExtentFetcher.Stats(), c.ExtentServer.Stats(), c.Reconstructor.Stats())
	for _, peer := range c.Transport.PeerStats() {
		peerName := topology.FormatServerName(peer.Peer)
		if peer.Peer != self && status.FindServer(peerName) != nil {
			collectPeer(e.withLabel("peer", peerName), peer)
		}
	}
	if isFirstOnlineServer(status, name) {
		c.uploads.collectUploads(e, c.Admin)
	}
}
