package client

import (
	"context"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/extent"
	"skerry/internal/format/diskset"
)

// uploadRepairInterval is how soon a running upload notices a replaced disk, or retries a repair.
const uploadRepairInterval = time.Second

// uploadRepair restores the shards that the finished extents of a running Write lose with a replaced
// disk. No record references these extents yet, so the disk's rebuild omits them.
type uploadRepair struct {
	client *Client
	set    int
	// initialIncarnations precede the first extent.
	initialIncarnations [diskset.MaxDiskCount]diskset.Incarnation
	extents             atomic.Pointer[[]extent.Extent]
	cancel              context.CancelFunc // nil before the first call of setExtents
}

func (c *Client) newUploadRepair(set int) *uploadRepair {
	return &uploadRepair{client: c, set: set, initialIncarnations: c.sets.Get(set).View.State().Incarnations}
}

// setExtents takes all finished extents. The caller may append to them, and must call stop.
func (r *uploadRepair) setExtents(ctx context.Context, extents []extent.Extent) {
	r.extents.Store(&extents)
	if r.cancel == nil {
		ctx, r.cancel = context.WithCancel(ctx)
		r.client.workers.Go(func() { r.run(ctx) })
	}
}

func (r *uploadRepair) stop() {
	if r.cancel != nil {
		r.cancel()
	}
}

func (r *uploadRepair) run(ctx context.Context) {
	confirmedIncarnations, confirmedCount := r.initialIncarnations, 0
	for clock.Sleep(ctx, uploadRepairInterval) {
		incarnations, extents := r.client.sets.Get(r.set).View.State().Incarnations, *r.extents.Load()
		if incarnations != confirmedIncarnations {
			confirmedIncarnations, confirmedCount = incarnations, 0
		}
		if incarnations == r.initialIncarnations || confirmedCount == len(extents) {
			continue
		}
		// A deficit remains until the replacement has rejoined its set. Unlike in Confirm, a repair that cannot end it is worthwhile.
		if deficits, err := r.client.findDeficits(ctx, r.set, extents[confirmedCount:]); len(deficits) > 0 {
			_ = r.client.repairDeficits(ctx, r.set, deficits) // The next iteration repeats it.
		} else if err == nil {
			confirmedCount = len(extents)
		}
	}
}
