package repair

import (
	"context"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/extent"
	extentrepair "skerry/internal/extent/repair"
)

const (
	// deliveryTimeout exceeds the time between two batches of a rebuild at its lowest rate.
	deliveryTimeout      = 2 * time.Second
	deliveryPollInterval = 100 * time.Millisecond
)

// deliveryTracker lets the physical passes of several disks of a set share their reads.
//
// Each pass delivers the shards that it decodes to the others. Two passes at the same shard would still both
// read it, so a pass waits while it gets shards from one at a lower position. The lowest never waits. If
// that one stops or reaches shards that this disk has, the deliveries end, and so does the wait.
type deliveryTracker struct {
	*Repairer
	// lastOfferTime is when a lower position last offered a shard that the disk lacked.
	lastOfferTime atomic.Pointer[time.Time]
}

// AcceptShard implements extentrepair.Recipient. A delivery never replaces a shard, which may be quarantined.
func (t *deliveryTracker) AcceptShard(requester int, e extent.Extent) bool {
	if !extent.IsDamage(t.Shards().CheckShard(e)) {
		return false
	}
	if requester < t.Set.Position {
		t.lastOfferTime.Store(new(time.Now()))
	}
	return !t.isUnderRepair(e)
}

func (t *deliveryTracker) isUnderRepair(e extent.Extent) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.running[e.ID] != nil
}

// CountDelivered implements extentrepair.Recipient.
func (t *deliveryTracker) CountDelivered(item extentrepair.Item) {
	delivered := missingShard{size: int64(item.Extent.ShardSize()), completesObject: item.CompletesObject}
	t.countRepaired(delivered.getAmount())
}

func (t *deliveryTracker) expectsDeliveries() bool {
	lastOfferTime := t.lastOfferTime.Load()
	return lastOfferTime != nil && time.Since(*lastOfferTime) < deliveryTimeout
}

// waitUntilDue returns true once the pass should repair shard itself, or false if that has been delivered.
func (t *deliveryTracker) waitUntilDue(ctx context.Context, shard *missingShard) bool {
	if isPlaceholder := shard.size == 0; isPlaceholder || !shard.isAbsent {
		return true
	}
	for t.Shards().CheckShard(shard.extent) != nil {
		if !t.expectsDeliveries() || !clock.Sleep(ctx, deliveryPollInterval) {
			return true
		}
	}
	return false
}
