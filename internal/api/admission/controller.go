// Package admission decides when a server starts to work on an S3 request, and refuses what it cannot serve in time.
//
// A small request holds a slot only while the cluster works on it: its body is read before, and its response
// is written after. A streamed transfer or a large XML document holds bytes of a buffer pool instead, unless
// its client is slow. Slow clients therefore cannot starve the others.
package admission

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"skerry/internal/base/clock"
)

const (
	defaultMaxRequests      = 1024
	defaultMaxBufferedBytes = 2 << 30

	// TransferReservationBytes covers the buffers that one transfer holds outside
	// the shared read-ahead and stripe budgets of package extent.
	TransferReservationBytes = 1 << 20

	// maxAnonymousRequests bounds the work that precedes authentication. It has its
	// own gate, so that anonymous clients cannot take the capacity of signed requests.
	maxAnonymousRequests = 32
)

// Pool identifies a budget of buffer memory.
type Pool int

// The pools are separate, so that transfers in one direction cannot block those in the other.
const (
	Uploads Pool = iota
	Downloads
	Documents
	poolCount
)

// Options configures NewController.
type Options struct {
	// MaxRequests bounds the small requests that execute at once. 0 means 1,024.
	MaxRequests int
	// MaxBufferedBytes bounds the buffers that streamed transfers reserve, half
	// for uploads and half for downloads. Large XML bodies get a further quarter. 0 means 2 GiB.
	MaxBufferedBytes int64
}

// Stats is the current state of a Controller.
type Stats struct {
	ActiveRequests, QueuedRequests, BufferedBytes int64
}

// Controller is the admission control of one server.
type Controller struct {
	requests, anonymous *gate
	pools               [poolCount]*gate
	cpu                 *cpuGate
	refusals            refusalSchedule
}

// NewController returns a Controller. It has no goroutines.
func NewController(options Options) *Controller {
	transferBytes := cmp.Or(options.MaxBufferedBytes, defaultMaxBufferedBytes) / 2
	maxRequests := cmp.Or(options.MaxRequests, defaultMaxRequests)
	return &Controller{
		requests:  newGate(int64(maxRequests), 1),
		anonymous: newGate(maxAnonymousRequests, 1),
		pools: [poolCount]*gate{
			Uploads:   newGate(transferBytes, TransferReservationBytes),
			Downloads: newGate(transferBytes, TransferReservationBytes),
			Documents: newGate(transferBytes/2, TransferReservationBytes),
		},
		cpu:      newCPUGate(minRequestsPerProcessor*runtime.GOMAXPROCS(0), maxRequests, measureSchedulingDelay),
		refusals: refusalSchedule{interval: time.Second / time.Duration(refusalsPerSecond*runtime.GOMAXPROCS(0))},
	}
}

// Stats returns the current state.
func (c *Controller) Stats() Stats {
	cpuWaiterCount := int64(c.cpu.countWaiters()) // These hold slots of c.requests.
	stats := Stats{
		ActiveRequests: max(c.requests.used.Load()-cpuWaiterCount, 0),
		QueuedRequests: cpuWaiterCount + c.requests.queued.Load(),
	}
	for _, pool := range c.pools {
		stats.QueuedRequests += pool.queued.Load()
		stats.BufferedBytes += pool.used.Load()
	}
	return stats
}

// DelayRefusal waits until the server may send another SlowDown response, or until ctx ends.
func (c *Controller) DelayRefusal(ctx context.Context) { clock.Sleep(ctx, c.refusals.reserveDelay()) }
