package repair

import (
	"cmp"
	"context"
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
)

// Options configures one call of RepairShards.
type Options struct {
	// Admit paces the repair, unless it is nil.
	Admit localshard.Admit
	// IsShared also gives their shards of the same extents to the disks that accept deliveries.
	IsShared bool
}

// repairTask is an Item in progress.
type repairTask struct {
	Item
	err error
}

// RepairShards decodes the local shards of items from the other disks, durably replaces whatever the
// local disk holds, and returns the error of each item. Consecutive items with up to message.MaxRepairSize
// bytes share one request to each source, and one local flush. In the order of ListShards, that is usually
// one seek on each source.
func (r *Reconstructor) RepairShards(ctx context.Context, target localshard.Disk, items []Item, options Options) []error {
	run := repairRun{Options: options, reconstructor: r, disk: target}
	tasks := make([]repairTask, len(items))
	for index, item := range items {
		tasks[index].Item = item
		run.addTask(ctx, &tasks[index])
	}
	run.flushBatch(ctx)

	errs := make([]error, len(items))
	for index, task := range tasks {
		if task.err != nil {
			errs[index] = fmt.Errorf("repair %v: %w", task.Extent, task.err)
			continue
		}
		r.countRepaired(target, task.Extent)
	}
	return errs
}

// repairRun is the state of one RepairShards.
type repairRun struct {
	Options
	reconstructor *Reconstructor
	disk          localshard.Disk
	batch         []*repairTask
	batchSize     int
}

func (r *repairRun) addTask(ctx context.Context, task *repairTask) {
	if !task.Extent.FitsGeometry(r.disk.Set.DiskCount) {
		task.err = wire.ErrMalformed
	} else if task.Parent == nil {
		task.Parent, task.err = r.reconstructor.FetchParent(ctx, r.disk.Set.Index, task.Extent.ID)
	}
	if task.err == nil && task.Parent == nil {
		task.err = fmt.Errorf("no disk has a shard: %w", extent.ErrUnavailable)
	}
	if task.err != nil {
		return
	}
	size, maxSize := r.disk.GetShardSize(task.Extent), r.getMaxRequestSize()
	if size > min(localshard.MaxStepSize, maxSize) {
		task.err = r.repairLargeShard(ctx, task.Item)
		return
	}
	if r.batchSize+size > maxSize {
		r.flushBatch(ctx)
	}
	r.batch = append(r.batch, task)
	r.batchSize += size
}

func (r *repairRun) getMaxRequestSize() int {
	return r.reconstructor.getBalancer(r.disk.Set).getMaxRequestSize()
}

// admitStep is the localshard.Admit of a large shard.
func (r *repairRun) admitStep(ctx context.Context, maxSize int) int {
	maxSize = min(maxSize, r.getMaxRequestSize())
	if r.Admit == nil {
		return maxSize
	}
	return r.Admit(ctx, maxSize)
}

func (r *repairRun) flushBatch(ctx context.Context) {
	for size := r.batchSize; size > 0 && r.Admit != nil && ctx.Err() == nil; {
		size -= r.Admit(ctx, size)
	}
	err := r.repairBatch(ctx)
	for _, task := range r.batch {
		task.err = cmp.Or(task.err, err)
	}
	r.batch = nil
	r.batchSize = 0
}

// repairBatch sets the error of each task that cannot be decoded, and returns an error that applies to all.
func (r *repairRun) repairBatch(ctx context.Context) error {
	var shards []disk.WholeShard
	var ranges []message.RepairRange
	var decodedTasks []*repairTask
	for _, task := range r.batch {
		whole := message.RepairRange{RepairItem: task.Item, Length: r.disk.GetShardSize(task.Extent)}
		if isPlaceholder := whole.Length == 0; isPlaceholder {
			shards = append(shards, convertToWholeShard(whole))
			continue
		}
		ranges = append(ranges, whole)
		decodedTasks = append(decodedTasks, task)
	}
	result := r.reconstructor.obtainRanges(ctx, r.disk.Set, ranges, r.IsShared)
	defer result.releaseBuffers()
	for index, task := range decodedTasks {
		task.err = result.errs[index]
		if task.err == nil {
			shards = append(shards, convertToWholeShard(result.ranges[index]))
		}
	}
	return r.disk.Store.PutExtents(disk.Heal, shards...)
}

func (r *repairRun) repairLargeShard(ctx context.Context, item Item) error {
	writer := r.disk.NewWriter(disk.Heal)
	defer writer.AbortUnlessCommitted()
	_, err := r.disk.WalkShard(ctx, item.Extent, r.admitStep, func(step extent.ShardRange) error {
		ranges := []message.RepairRange{{RepairItem: item, Offset: step.Offset, Length: step.Length}}
		result := r.reconstructor.obtainRanges(ctx, r.disk.Set, ranges, r.IsShared)
		defer result.releaseBuffers()
		if result.errs[0] != nil {
			return result.errs[0]
		}
		return writeRange(writer, result.ranges[0])
	})
	return err
}

func convertToWholeShard(r message.RepairRange) disk.WholeShard {
	return disk.WholeShard{NewShard: disk.NewShard{ID: r.Extent.ID, Parent: r.Parent}, Data: r.Stored}
}

// writeRange commits the shard after its last range.
func writeRange(writer *localshard.Writer, r message.RepairRange) error {
	return writer.ApplyWrite(message.WriteHeader{
		NewShard:      disk.NewShard{ID: r.Extent.ID, Parent: r.Parent},
		MaxStoredSize: int(r.Extent.StoredShardSize()),
		StoredOffset:  extent.ComputeStoredSize(r.Offset),
		Commit:        r.EndsShard(),
	}, r.Stored)
}
