// Package s3api serves the S3 HTTP API: addressing, authentication,
// authorization, and the encoding of requests and responses.
// Package object implements the semantics, and package admission decides when a request runs.
package s3api

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"skerry/internal/api/admission"
	"skerry/internal/api/audit"
	"skerry/internal/api/s3header"
	"skerry/internal/api/sigv4"
	"skerry/internal/object"
	"skerry/internal/object/access"
	"skerry/internal/object/access/webidentity"
	"skerry/internal/object/bucket"
	"skerry/internal/object/bucketconfig"
	"skerry/internal/object/multipart"
)

// Options configures NewHandler.
type Options struct {
	Buckets        *bucket.Catalog
	Objects        *object.Store
	Uploads        *multipart.Coordinator
	Keys           *access.KeyStore
	Configurations *bucketconfig.Cache
	// Region is reported as the location of every bucket. "" means us-east-1.
	Region string
	// Domains enables virtual-host addressing for the hosts BUCKET.DOMAIN.
	Domains []string
	// IsServerHost, if set, reports whether a host name is a server's own, which names no bucket even under Domains.
	IsServerHost func(host string) bool
	// Admission may be nil, for a controller with the default limits.
	Admission *admission.Controller
	// Internal, if set, receives path-style requests under /-/, which is no valid bucket name.
	Internal http.Handler
	// Observe, if set, is called after every S3 request and must not block.
	Observe func(Observation)
	// Encryption may be nil, for a cluster that may store plaintext.
	Encryption EncryptionState
	// TrustedProxies may name the client and its protocol for the conditions of policies.
	TrustedProxies []netip.Prefix
	// Issuers may be nil, for a cluster that trusts no web identity.
	Issuers *webidentity.Verifier
	// Audit may be nil.
	Audit  *audit.Log
	Logger *slog.Logger
}

// Observation describes one finished request.
type Observation struct {
	Operation string // the S3 API name, or "Unknown"
	Status    int    // 499 if the client disconnected before the response
	Duration  time.Duration
	FirstByte time.Duration
	// Bulk marks a streamed transfer, whose Duration depends on its size and on the client.
	Bulk                     bool
	BytesReceived, BytesSent int64
}

// Handler is the S3 endpoint of one server.
type Handler struct {
	options  Options
	buckets  *bucket.Catalog
	objects  *object.Store
	uploads  *multipart.Coordinator
	routes   *router
	verifier sigv4.Verifier

	lastErrorLogSecond atomic.Int64
}

// NewHandler returns a Handler. It has no goroutines.
func NewHandler(options Options) *Handler {
	options.Region = cmp.Or(options.Region, sigv4.DefaultRegion)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Issuers = cmp.Or(options.Issuers, &webidentity.Verifier{})
	if options.Admission == nil {
		options.Admission = admission.NewController(admission.Options{})
	}
	return &Handler{
		options: options,
		buckets: options.Buckets,
		objects: options.Objects,
		uploads: options.Uploads,
		routes:  buildRouter(),
	}
}

// findHostBucket returns "" for a path-style request.
func (h *Handler) findHostBucket(httpRequest *http.Request) string {
	hostBucket := s3header.FindHostBucket(httpRequest.Host, h.options.Domains)
	if host, _, _ := strings.Cut(httpRequest.Host, ":"); hostBucket != "" && h.options.IsServerHost != nil && h.options.IsServerHost(host) {
		return ""
	}
	return hostBucket
}

// IsInternal reports whether Options.Internal serves httpRequest.
func (h *Handler) IsInternal(httpRequest *http.Request) bool {
	return h.options.Internal != nil && strings.HasPrefix(httpRequest.URL.Path, "/-/") && h.findHostBucket(httpRequest) == ""
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(w http.ResponseWriter, httpRequest *http.Request) {
	if h.IsInternal(httpRequest) {
		w.Header().Set("Cache-Control", "no-store") // These responses depend on the time, the credentials and Accept.
		h.options.Internal.ServeHTTP(w, httpRequest)
		return
	}
	r := newRequest(h, w, httpRequest)
	defer r.releaseResources()
	if err := r.serve(h.findHostBucket(httpRequest)); err != nil {
		if isRefusal(err) {
			r.releaseResources()
			h.options.Admission.DelayRefusal(r.ctx)
		}
		r.writeError(err)
	}
	r.recordAuditEntry()
	if h.options.Observe != nil {
		r.observation.Operation, r.observation.Bulk = r.operation.name, r.isBulk
		r.observation.Duration = time.Since(r.started)
		r.observation.BytesReceived = r.body.receivedBytes
		h.options.Observe(r.observation)
	}
}
