package repair

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/extent"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

// maxDeliveredBytes bounds the deliveries that wait for one disk. Further ones are dropped, and the disk's own rebuild repairs those shards.
const maxDeliveredBytes = 128 << 20

// Recipient is the rebuild of a local disk, as the rebuilds of other disks see it. Its methods must be safe for concurrent use.
type Recipient interface {
	// AcceptShard reports whether the disk takes its shard of e from the rebuild of the disk at requester.
	AcceptShard(requester int, e extent.Extent) bool
	// CountDelivered is called once a delivered shard is durable.
	CountDelivered(item Item)
}

// receiver stores the shards that decoders deliver to one local disk.
type receiver struct {
	reconstructor *Reconstructor
	disk          localshard.Disk
	recipient     Recipient
	// deliveredBytes is held by each delivery in progress, and entirely once the receiver has stopped.
	deliveredBytes *semaphore.Weighted

	mutex sync.Mutex
	// writers passes the writer of a large shard from one range to the next. nil denotes a failure.
	writers map[shardOffset]chan *localshard.Writer
}

type shardOffset struct {
	id     disk.ExtentID
	offset int
}

// AcceptDeliveries lets the shared repairs of other disks store shards on target, until stop is called.
func (r *Reconstructor) AcceptDeliveries(target localshard.Disk, recipient Recipient) (stop func()) {
	v := &receiver{
		reconstructor: r, disk: target, recipient: recipient,
		deliveredBytes: semaphore.NewWeighted(maxDeliveredBytes), writers: map[shardOffset]chan *localshard.Writer{},
	}
	r.receivers.At(target.Set.Index).Store(v)
	return func() {
		r.receivers.At(target.Set.Index).CompareAndSwap(v, nil)
		_ = v.deliveredBytes.Acquire(context.Background(), maxDeliveredBytes) // Only the end of a context fails it.
		for _, pending := range v.writers {
			if writer := <-pending; writer != nil {
				writer.AbortUnlessCommitted()
			}
		}
	}
}

// ServeOffer answers rpc.OfferShards with a boolean for each range, or with nothing if the disk accepts no deliveries.
func (r *Reconstructor) ServeOffer(_ context.Context, set *quorum.Set, batch message.RepairBatch) (reply []byte) {
	if v := r.receivers.At(set.Index).Load(); v != nil {
		for _, offered := range batch.Ranges {
			reply = wire.AppendBool(reply, offered.Extent.HasShardAt(set.Position) && v.recipient.AcceptShard(batch.Requester, offered.Extent))
		}
	}
	return reply
}

// ServeDelivery handles rpc.DeliverShards, which has no reply.
func (r *Reconstructor) ServeDelivery(_ context.Context, set *quorum.Set, batch message.RepairBatch) []byte {
	size, _ := measureRanges(batch.Ranges)
	if v := r.receivers.At(set.Index).Load(); v != nil && size > 0 && v.deliveredBytes.TryAcquire(size) {
		defer v.deliveredBytes.Release(size)
		v.storeBatch(batch)
	}
	return nil
}

// storeBatch ignores failures. The disk's own rebuild finds those shards absent, and reports its errors.
func (v *receiver) storeBatch(batch message.RepairBatch) {
	var items []Item
	var shards []disk.WholeShard
	for _, delivered := range batch.Ranges {
		switch {
		case !isRangeValid(delivered, v.disk.Set) || !v.recipient.AcceptShard(batch.Requester, delivered.Extent):
		case delivered.Length == delivered.Extent.ShardSize():
			items = append(items, delivered.RepairItem)
			shards = append(shards, convertToWholeShard(delivered))
		default:
			v.storePartialRange(delivered)
		}
	}
	if len(shards) > 0 && v.disk.Store.PutExtents(disk.Heal, shards...) == nil {
		for _, item := range items {
			v.countDelivered(item)
		}
	}
}

func (v *receiver) storePartialRange(r message.RepairRange) {
	previous, next, isExpected := v.linkRange(r)
	if !isExpected {
		return
	}
	writer := v.disk.NewWriter(disk.Heal)
	if r.Offset > 0 {
		writer = <-previous
	}
	if writer != nil && writeRange(writer, r) != nil {
		writer.AbortUnlessCommitted()
		writer = nil
	}
	next <- writer
	if writer != nil && r.EndsShard() {
		v.countDelivered(r.RepairItem)
	}
}

// linkRange returns the channels from which r takes the writer of its shard, and to which it must pass it.
// A range is not expected if it repeats the latest one, or if its predecessor has not arrived.
func (v *receiver) linkRange(r message.RepairRange) (previous, next chan *localshard.Writer, isExpected bool) {
	start := shardOffset{id: r.Extent.ID, offset: r.Offset}
	end := shardOffset{id: r.Extent.ID, offset: r.Offset + r.Length}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	previous = v.writers[start]
	if v.writers[end] != nil || r.Offset > 0 && previous == nil {
		return nil, nil, false
	}
	delete(v.writers, start)
	next = make(chan *localshard.Writer, 1)
	if !r.EndsShard() {
		v.writers[end] = next
	}
	return previous, next, true
}

func (v *receiver) countDelivered(item Item) {
	v.reconstructor.countRepaired(v.disk, item.Extent)
	v.recipient.CountDelivered(item)
}
