package server

import (
	"log/slog"
	"net/http"
	"slices"
	"strings"

	"skerry/internal/api/console"
	"skerry/internal/api/metrics"
	"skerry/internal/api/s3api"
	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/internal/object/access"
	"skerry/internal/object/access/webidentity"
)

// NewHTTPHandler returns the handler of the S3 port: S3, health checks, the
// admin API, metrics and the console.
func (n *Node) NewHTTPHandler(cluster *config.Config, logger *slog.Logger) http.Handler {
	internalRoutes := http.NewServeMux()
	handler := s3api.NewHandler(s3api.Options{
		Buckets: n.Buckets, Objects: n.Objects, Uploads: n.Uploads, Configurations: n.Configurations,
		Keys: n.Keys, Region: cluster.S3.Region, Domains: cluster.S3.Domains, Encryption: n.Admin,
		IsServerHost: n.isServerHost, TrustedProxies: cluster.Audit.TrustedProxies,
		Issuers:   webidentity.NewVerifier(cluster.Issuers, n.Keys.GetTime, logger),
		Admission: n.Admission, Internal: n.Audit.WrapHandler(internalRoutes), Audit: n.Audit, Observe: n.observeRequest, Logger: logger,
	})
	n.Admin.RegisterRoutes(internalRoutes)
	internalRoutes.Handle("GET "+metrics.Path, n.Admin.RequireRole(access.Monitor, metrics.NewHandler(metrics.Sources{
		Recorder: n.Metrics, Admin: n.Admin, Audit: n.Audit, Admission: n.Admission, Transport: n.Transport,
		Locks: n.Locks, Records: n.Records, Extents: n.Extents, Outbox: n.Outbox, BodyCache: n.BodyCache,
		ExtentFetcher: n.ExtentFetcher, ExtentServer: n.ExtentServer, Reconstructor: n.Reconstructor,
	}, logger)))
	internalRoutes.Handle(console.Path,
		console.NewHandler(console.Options{Admin: n.Admin, Keys: n.Keys, SessionKey: console.DeriveSessionKey(cluster)}))
	return n.Admin.TrackRequests(handler, handler.IsInternal)
}

func (n *Node) isServerHost(host string) bool {
	return slices.ContainsFunc(n.Layout.Current().Servers, func(server topology.Server) bool { return strings.EqualFold(server.Host, host) })
}

func (n *Node) observeRequest(observation s3api.Observation) {
	n.Metrics.ObserveRequest(observation)
	n.Traffic.RecordRequest(observation.Operation, observation.Status, observation.Duration, observation.Bulk)
	if !observation.Bulk {
		n.Pacer.ObserveClientLatency(observation.Duration)
	}
}
