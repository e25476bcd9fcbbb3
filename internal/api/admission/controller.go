// Package admission decides when a server starts to work on an S3 request, and refuses what it cannot serve in time.
//
// A small request holds a slot only while the cluster works on it: its body is read before, and its response
// is written after. A streamed transfer or a large XML document holds bytes of a buffer pool instead, unless
// its client is slow. Slow clients therefore cannot starve the others. Each of these resources is a fair.Semaphore,
// which gives the access keys equal shares.
package admission

import (
	"cmp"
	"context"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/cluster/credit"
)

const (
	defaultMaxRequests      = 1024
	defaultMaxBufferedBytes = 2 << 30

	// TransferReservationBytes covers the buffers that one transfer holds outside
	// the shared read-ahead and stripe budgets of package extent.
	TransferReservationBytes = 1 << 20

	// maxAnonymousRequests bounds the work that precedes authentication. It has its
	// own limit, so that anonymous clients cannot take the capacity of signed requests.
	maxAnonymousRequests = 32

	// poolReserveDivisor gives the part of a pool that no single access key can take.
	poolReserveDivisor = 8

	// maxBulkWait is the wait of a transfer or a batch. It leaves time to execute within deltalake's 30-second timeout.
	maxBulkWait = 15 * time.Second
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
	// MaxRequests is the number of slots for small requests, as a soft limit of fair.Semaphore. 0 means 1,024.
	MaxRequests int
	// MaxBufferedBytes bounds the buffers that streamed transfers reserve, half
	// for uploads and half for downloads. Large XML bodies get a further quarter. 0 means 2 GiB.
	MaxBufferedBytes int64
	// NewWriteWindow returns the credits for small writes to set. With nil, they need none.
	NewWriteWindow func(set int) *credit.Window
	// HasHardDisks, if set, reports whether this server has hard disks, and so probably the others too.
	HasHardDisks func() bool
}

// Stats is the current state of a Controller.
type Stats struct {
	ActiveRequests, QueuedRequests, BufferedBytes int64
}

// Controller is the admission control of one server.
type Controller struct {
	processors *processorLimiter
	anonymous  *fair.Semaphore
	pools      [poolCount]*fair.Semaphore
	batchKeys  *fair.Semaphore
	// waitingResponses has the bytes of the encoded responses that wait for the Documents pool. It does not queue.
	waitingResponses *fair.Semaphore
	refusals         refusalSchedule
	logins           loginLimiter
	newWriteWindow   func(set int) *credit.Window // may be nil
	hasHardDisks     func() bool                  // may be nil

	mutex sync.Mutex // protects sets
	sets  map[int]setQueues

	accessKeyIDs sync.Map // string by fair.Owner
}

// NewController returns a Controller. It has no goroutines.
func NewController(options Options) *Controller {
	transferBytes := cmp.Or(options.MaxBufferedBytes, defaultMaxBufferedBytes) / 2
	maxRequests := cmp.Or(options.MaxRequests, defaultMaxRequests)
	processorCount := runtime.GOMAXPROCS(0)
	return &Controller{
		processors: newProcessorLimiter(minRequestsPerProcessor*processorCount, maxRequests, measureSchedulingDelay),
		anonymous:  fair.NewSemaphore(fair.SemaphoreOptions{Limit: maxAnonymousRequests, MaxWait: maxProcessorWait}),
		pools: [poolCount]*fair.Semaphore{
			Uploads:   newPool(transferBytes, maxBulkWait),
			Downloads: newPool(transferBytes, maxBulkWait),
			Documents: newPool(transferBytes/2, maxBulkWait),
		},
		waitingResponses: newPool(transferBytes/2, 0),
		batchKeys:        fair.NewSemaphore(fair.SemaphoreOptions{Limit: maxBatchKeys, IsLimitSoft: true, MaxWait: maxBulkWait}),
		refusals:         refusalSchedule{interval: time.Second / time.Duration(refusalsPerSecond*processorCount)},
		newWriteWindow:   options.NewWriteWindow,
		hasHardDisks:     options.HasHardDisks,
		logins:           loginLimiter{queues: map[netip.Prefix]*loginQueue{}},
		sets:             map[int]setQueues{},
	}
}

func newPool(byteCount int64, maxWait time.Duration) *fair.Semaphore {
	reserve := byteCount / poolReserveDivisor
	return fair.NewSemaphore(fair.SemaphoreOptions{Limit: byteCount - reserve, Reserve: reserve, MaxWait: maxWait})
}

// setQueues holds the work that waits for one set.
type setQueues struct {
	writes     *credit.Window // may be nil
	batchSteps *fair.Semaphore
}

func (c *Controller) getSetQueues(set int) setQueues {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queues, found := c.sets[set]
	if !found {
		queues.batchSteps = fair.NewSemaphore(fair.SemaphoreOptions{Limit: maxBatchStepsPerSet})
		if c.newWriteWindow != nil {
			queues.writes = c.newWriteWindow(set)
		}
		c.sets[set] = queues
	}
	return queues
}

// WithAccessKey returns a context whose work belongs to an authenticated access key.
func (c *Controller) WithAccessKey(ctx context.Context, accessKeyID string) context.Context {
	owner := fair.HashAccessKey(accessKeyID)
	if c.FindAccessKeyID(owner) == "" {
		c.accessKeyIDs.Store(owner, accessKeyID)
	}
	return fair.WithOwner(ctx, owner)
}

// FindAccessKeyID returns "" unless owner is an access key that has sent this server a request.
func (c *Controller) FindAccessKeyID(owner fair.Owner) string {
	stored, _ := c.accessKeyIDs.Load(owner)
	accessKeyID, _ := stored.(string)
	return accessKeyID
}

// Stats returns the current state.
func (c *Controller) Stats() Stats {
	slots := c.processors.slots.GetOccupancy()
	stats := Stats{ActiveRequests: slots.HeldWeight, QueuedRequests: slots.QueuedCount + c.batchKeys.GetOccupancy().QueuedCount}
	for _, pool := range c.pools {
		buffers := pool.GetOccupancy()
		stats.QueuedRequests += buffers.QueuedCount
		stats.BufferedBytes += buffers.HeldWeight
	}
	return stats
}

// DelayRefusal waits until the server may send another SlowDown response, or until ctx ends.
func (c *Controller) DelayRefusal(ctx context.Context) { clock.Sleep(ctx, c.refusals.reserveDelay()) }
