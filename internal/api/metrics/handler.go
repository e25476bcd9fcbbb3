package metrics

import (
	"context"
	"log/slog"
	"net/http"
	"slices"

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
	"skerry/internal/object/outbox"
	"skerry/internal/storage/bodycache"
)

// Path is the metrics endpoint on the S3 port.
const Path = "/-/metrics"

// maxActiveScrapes bounds the processor time that scrapes take.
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
	Outbox        *outbox.Outbox
	BodyCache     *bodycache.Cache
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
	overview := c.Admin.GetOverview(context.Background())
	server, layout, self := c.Admin.GetLocalStatus(), c.Admin.GetLocalLayout(), c.Transport.Self()
	members := layout.ListMembers()
	collectLayout(e, layout)
	if overview != nil {
		collectCluster(e, overview)
		collectMoves(e, &overview.Layout)
		overview.MarkDisks(&server)
	}
	if slices.Contains(members, self) {
		collectServer(e, &server)
	}
	e.emitCounter("skerry_audit_dropped_lines_total", c.Audit.GetDroppedCount(), "Audit log lines that could not be written.")
	collectAdmission(e, c.Admission)
	collectLoad(e, c.Admin.GetLocalLoad())
	collectRecords(e, c.Records.Stats())
	collectEvents(e, c.Outbox.Stats(), server.EventBacklogs)
	collectBodyCache(e, c.BodyCache.GetStats())
	collectLeases(e, c.Locks.Stats())
	collectExtents(e, c.Extents.Stats(), c.ExtentFetcher.Stats(), c.ExtentServer.Stats(), c.Reconstructor.Stats())
	for _, peer := range c.Transport.PeerStats() {
		if peer.Peer != self && slices.Contains(members, peer.Peer) {
			collectPeer(e.withLabel("peer", topology.FormatServerName(peer.Peer)), peer)
		}
	}
	if overview != nil && overview.FirstOnlineServer == server.Name {
		c.uploads.collectUploads(e, c.Admin)
	}
}
