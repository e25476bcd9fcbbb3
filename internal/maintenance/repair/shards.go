package repair

import (
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"skerry/internal/extent"
	extentrepair "skerry/internal/extent/repair"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/container"
)

const (
	// A batch is one request to each source, and one read there if its shards are adjacent.
	maxBatchShards = 256
	// batchConcurrency keeps the sources and the local disk busy at the same time, and lets
	// batches share its flushes. It bounds their memory, and covers 4 s of a rebuild at the peak load.
	batchConcurrency = 26
)

// Amount measures extent shards.
type Amount struct {
	ObjectCount, ShardCount, ByteCount int64
	// TraversalCost is that of the pass over the records that follows their inspection, in bytes for the pacer.
	TraversalCost int64
}

func (a Amount) add(other Amount) Amount {
	a.ObjectCount += other.ObjectCount
	a.ShardCount += other.ShardCount
	a.ByteCount += other.ByteCount
	a.TraversalCost += other.TraversalCost
	return a
}

// Subtract returns the difference, or zero in each field where other is larger.
func (a Amount) Subtract(other Amount) Amount {
	a.ObjectCount = max(0, a.ObjectCount-other.ObjectCount)
	a.ShardCount = max(0, a.ShardCount-other.ShardCount)
	a.ByteCount = max(0, a.ByteCount-other.ByteCount)
	a.TraversalCost = max(0, a.TraversalCost-other.TraversalCost)
	return a
}

// missingShard is an extent whose local shard is absent or corrupt.
type missingShard struct {
	extent extent.Extent
	size   int64 // 0 if the disk stores only a placeholder
	// parent is copied from a peer, during the repair if it is nil. The record's name would be
	// wrong for a part's extent, and could hide the part's reference from garbage collection.
	parent   []byte
	isAbsent bool
	// completesObject is set on one shard per record, so that objects can be counted in any order.
	completesObject bool
	// done is closed when the attempt ends. It is nil before the attempt.
	done chan struct{}
	err  error
}

func (s *missingShard) getAmount() Amount {
	amount := Amount{ShardCount: 1, ByteCount: s.size}
	if s.completesObject {
		amount.ObjectCount = 1
	}
	return amount
}

// repairShards rebuilds shards in batches of consecutive ones, and sets the err of those that fail.
// isShared is as in extentrepair.Options.
func (r *Repairer) repairShards(ctx context.Context, shards iter.Seq[*missingShard], isShared bool) {
	var batches errgroup.Group
	batches.SetLimit(batchConcurrency)
	getMaxBytes := func() int64 { return r.Pacer.SelectBatchBytes(r.Set.Index) }
	for batch := range splitIntoBatches(shards, getMaxBytes) {
		batchBytes := sumShardSizes(batch)
		// Batches that waited for the pacer at the same time would all start at the same time.
		options := extentrepair.Options{IsShared: isShared}
		if batchBytes <= pace.MaxBatchBytes {
			r.admitBatch(ctx, int(batchBytes))
		} else {
			options.Admit = r.admitBytes // one large shard, in several steps
		}
		batches.Go(func() error {
			r.repairBatch(ctx, batch, options)
			return nil
		})
	}
	_ = batches.Wait() // Errors are reported per shard.
}

func (r *Repairer) admitBytes(ctx context.Context, maxSize int) int {
	return r.Pacer.AdmitBytes(ctx, r.Set.Index, maxSize)
}

func (r *Repairer) admitBatch(ctx context.Context, size int) {
	for size > 0 {
		size -= r.admitBytes(ctx, size)
	}
}

// splitIntoBatches yields batches of up to getMaxBytes, or of one larger shard.
func splitIntoBatches(shards iter.Seq[*missingShard], getMaxBytes func() int64) iter.Seq[[]*missingShard] {
	return func(yield func([]*missingShard) bool) {
		var batch []*missingShard
		for shard := range shards {
			batch = append(batch, shard)
			for len(batch) > maxBatchShards || len(batch) > 1 && sumShardSizes(batch) > getMaxBytes() {
				end := findBatchEnd(batch)
				if !yield(batch[:end:end]) {
					return
				}
				batch = batch[end:]
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// findBatchEnd omits the last of at least two shards, and if possible its whole group of parts. A group
// is adjacent on every source, so a boundary within it would cost each of them one more seek.
// It omits less than half a group: a short batch costs every source a seek too.
func findBatchEnd(shards []*missingShard) int {
	for end := len(shards) - 1; end > max(0, len(shards)-1-container.GroupLength/2); end-- {
		next := shards[end].extent
		startsUpload := extent.GetDataID(next.ID) != extent.GetDataID(shards[end-1].extent.ID)
		if startsUpload || next.StartsGroup {
			return end
		}
	}
	return len(shards) - 1
}

func sumShardSizes(shards []*missingShard) (size int64) {
	for _, shard := range shards {
		size += shard.size
	}
	return size
}

// repairBatch repairs each shard once, even if the queue and the rebuild both found it absent.
func (r *Repairer) repairBatch(ctx context.Context, batch []*missingShard, options extentrepair.Options) {
	claimed, attempts := r.claimShards(batch)
	r.rebuildShards(ctx, slices.DeleteFunc(slices.Clone(claimed), func(shard *missingShard) bool {
		return shard.isAbsent && r.Shards().CheckShard(shard.extent) == nil
	}), options)
	r.releaseShards(claimed)
	for index, attempt := range attempts {
		if attempt != batch[index] {
			<-attempt.done
			batch[index].err = attempt.err
		}
	}
}

// claimShards returns the shards of batch that were not under repair. attempts has, for each
// shard, the one whose result it shares: itself, if it is claimed.
func (r *Repairer) claimShards(batch []*missingShard) (claimed, attempts []*missingShard) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, shard := range batch {
		if r.running[shard.extent.ID] == nil {
			shard.done = make(chan struct{})
			r.running[shard.extent.ID] = shard
			claimed = append(claimed, shard)
		}
		attempts = append(attempts, r.running[shard.extent.ID])
	}
	return claimed, attempts
}

func (r *Repairer) releaseShards(claimed []*missingShard) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, shard := range claimed {
		delete(r.running, shard.extent.ID)
		close(shard.done)
	}
}

func (r *Repairer) rebuildShards(ctx context.Context, shards []*missingShard, options extentrepair.Options) {
	items := make([]extentrepair.Item, len(shards))
	for index, shard := range shards {
		items[index] = extentrepair.Item{Extent: shard.extent, Parent: shard.parent, CompletesObject: shard.completesObject}
	}
	for index, err := range r.Reconstructor.RepairShards(ctx, r.Shards(), items, options) {
		shards[index].err = err
		if err == nil {
			r.countRepaired(shards[index].getAmount())
		}
	}
}

func (r *Repairer) countRepaired(amount Amount) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.repaired = r.repaired.add(amount)
	r.backlog = r.backlog.Subtract(amount)
}
