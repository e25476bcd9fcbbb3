// Package s3api serves the S3 HTTP API: addressing, authentication,
// authorization, admission control, and the encoding of requests and responses.
// Package object implements the semantics.
package s3api

import (
	"cmp"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"skerry/internal/api/audit"
	"skerry/internal/api/sigv4"
	"skerry/internal/base/clock"
	"skerry/internal/object"
	"skerry/internal/object/access"
)

// Options configures NewHandler.
type Options struct {
	Objects *object.Service
	Keys    *access.KeyStore
	// Region is reported as the location of every bucket. "" means us-east-1.
	Region string
	// Domains enables virtual-host addressing for the hosts BUCKET.DOMAIN.
	Domains []string
	// MaxRequests bounds the small requests that execute at once. 0 means 1,024.
	MaxRequests int
	// MaxBufferedBytes bounds the buffers that streamed transfers reserve, half
	// for uploads and half for downloads. Large XML bodies get a further quarter. 0 means 2 GiB.
	MaxBufferedBytes int64
	// Internal, if set, receives path-style requests under /-/, which is no valid bucket name.
	Internal http.Handler
	// Observe, if set, is called after every S3 request and must not block.
	Observe func(Observation)
	// IsEncrypted states that every disk is encrypted.
	IsEncrypted bool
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

// Stats is the current state of admission control.
type Stats struct {
	ActiveRequests, QueuedRequests, BufferedBytes int64
}

// Handler is the S3 endpoint of one server.
type Handler struct {
	options  Options
	objects  *object.Service
	routes   *router
	verifier sigv4.Verifier

	requests, uploads, downloads, documents *gate
	corsLookups                             *gate
	cpu                                     *cpuGate
	refusals                                refusalSchedule

	lastErrorLogSecond atomic.Int64
}

// NewHandler returns a Handler. It has no goroutines.
func NewHandler(options Options) *Handler {
	options.Region = cmp.Or(options.Region, sigv4.DefaultRegion)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	transferBytes := cmp.Or(options.MaxBufferedBytes, defaultMaxBufferedBytes) / 2
	maxRequests := cmp.Or(options.MaxRequests, defaultMaxRequests)
	return &Handler{
		options:     options,
		objects:     options.Objects,
		routes:      buildRouter(),
		requests:    newGate(int64(maxRequests), 1),
		cpu:         newCPUGate(minRequestsPerProcessor*runtime.GOMAXPROCS(0), maxRequests, measureSchedulingDelay),
		uploads:     newGate(transferBytes, transferReservationBytes),
		downloads:   newGate(transferBytes, transferReservationBytes),
		documents:   newGate(transferBytes/2, transferReservationBytes),
		corsLookups: newGate(maxCORSLookups, 1),
		refusals:    refusalSchedule{interval: time.Second / time.Duration(refusalsPerSecond*runtime.GOMAXPROCS(0))},
	}
}

// Stats returns the current state of admission control.
func (h *Handler) Stats() Stats {
	cpuWaiterCount := int64(h.cpu.countWaiters()) // These hold slots of h.requests.
	return Stats{
		ActiveRequests: max(h.requests.used.Load()-cpuWaiterCount, 0),
		QueuedRequests: cpuWaiterCount + h.requests.queued.Load() + h.uploads.queued.Load() + h.downloads.queued.Load() + h.documents.queued.Load(),
		BufferedBytes:  h.uploads.used.Load() + h.downloads.used.Load() + h.documents.used.Load(),
	}
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(w http.ResponseWriter, httpRequest *http.Request) {
	hostBucket := findHostBucket(httpRequest.Host, h.options.Domains)
	if hostBucket == "" && h.options.Internal != nil && strings.HasPrefix(httpRequest.URL.Path, "/-/") {
		h.options.Internal.ServeHTTP(w, httpRequest)
		return
	}
	r := newRequest(h, w, httpRequest)
	defer r.releaseResources()
	if err := r.serve(hostBucket); err != nil {
		if errors.Is(err, errSlowDown) {
			r.releaseResources()
			clock.Sleep(r.ctx, h.refusals.reserveDelay())
		}
		r.writeError(err)
	}
	r.recordAuditEntry()
	if h.options.Observe != nil {
		r.observation.Duration = time.Since(r.started)
		r.observation.BytesReceived = r.body.receivedBytes
		h.options.Observe(r.observation)
	}
}
