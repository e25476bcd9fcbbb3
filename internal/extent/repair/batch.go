package repair

import (
	"cmp"
	"context"
	"fmt"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/fetch"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/message"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/scheduler"
)

// Item names a local shard to rebuild.
type Item struct {
	Extent extent.Extent
	// Owner is copied from another disk if it is nil.
	Owner []byte
}

// repairTask is a Item in progress.
type repairTask struct {
	Item
	err error
}

// RepairShards decodes the local shards of items from the other disks, durably replaces whatever the
// local disk holds, and returns the error of each item. Consecutive items with up to 4.5 MiB of shards
// share one request to each source, and one local flush. In the order of ListShards, that is usually
// one seek on each source.
func (r *Reconstructor) RepairShards(ctx context.Context, target localshard.Disk, items []Item, admit localshard.Admit) []error {
	run := repairRun{reconstructor: r, disk: target, admit: admit}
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
		r.repairedShards.Add(1)
		r.repairedBytes.Add(uint64(target.GetShardSize(task.Extent)))
	}
	return errs
}

// repairRun is the state of one RepairShards.
type repairRun struct {
	reconstructor *Reconstructor
	disk          localshard.Disk
	admit         localshard.Admit
	batch         []*repairTask
	batchSize     int
}

func (r *repairRun) addTask(ctx context.Context, task *repairTask) {
	if !task.Extent.FitsGeometry(r.disk.Set.DiskCount) {
		task.err = wire.ErrMalformed
	} else if task.Owner == nil {
		task.Owner, task.err = r.reconstructor.FetchOwner(ctx, r.disk.Set.Index, task.Extent.ID)
	}
	if task.err == nil && task.Owner == nil {
		task.err = fmt.Errorf("no disk has a shard: %w", extent.ErrUnavailable)
	}
	if task.err != nil {
		return
	}
	size := r.disk.GetShardSize(task.Extent)
	if size > localshard.MaxStepSize {
		task.err = r.repairLargeShard(ctx, task.Item)
		return
	}
	if r.batchSize+size > 2*scheduler.MaxTransferSize { // two groups of 8 MiB parts
		r.flushBatch(ctx)
	}
	r.batch = append(r.batch, task)
	r.batchSize += size
}

func (r *repairRun) flushBatch(ctx context.Context) {
	for size := r.batchSize; size > 0 && r.admit != nil && ctx.Err() == nil; {
		size -= r.admit(ctx, size)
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
	spans := make([]*fetch.Span, len(r.batch))
	for index, task := range r.batch {
		spans[index] = &fetch.Span{Extent: task.Extent}
		if size := r.disk.GetShardSize(task.Extent); size > 0 {
			spans[index].Ranges = []extent.ShardRange{{Index: r.disk.FindShardIndex(task.Extent), Length: size}}
		}
	}
	stored, err := r.decodeSpans(ctx, spans)
	if err != nil {
		return err
	}
	var shards []disk.WholeShard
	for index, task := range r.batch {
		task.err = spans[index].Err
		if task.err == nil {
			defer buffer.Put(stored[index])
			shards = append(shards, disk.WholeShard{NewShard: disk.NewShard{ID: task.Extent.ID, Owner: task.Owner}, Data: stored[index]})
		}
	}
	return r.disk.Store.PutExtents(disk.Heal, shards...)
}

func (r *repairRun) repairLargeShard(ctx context.Context, item Item) error {
	e := item.Extent
	file := r.disk.NewWriter(disk.Heal)
	defer file.AbortUnlessCommitted()
	_, err := r.disk.WalkShard(ctx, e, r.admit, func(step extent.ShardRange) error {
		target := &fetch.Span{Extent: e, Ranges: []extent.ShardRange{step}}
		stored, err := r.decodeSpans(ctx, []*fetch.Span{target})
		if err := cmp.Or(err, target.Err); err != nil {
			return err
		}
		defer buffer.Put(stored[0])
		return file.ApplyWrite(message.WriteHeader{
			NewShard:      disk.NewShard{ID: e.ID, Owner: item.Owner},
			MaxStoredSize: int(e.StoredShardSize()),
			StoredOffset:  extent.ComputeStoredSize(step.Offset),
			Commit:        step.End() == e.ShardSize(),
		}, stored[0])
	})
	return err
}

// decodeSpans returns the range of each span with its checksums, in a buffer from buffer.Get. A span
// has at most one range. The result is nil for a span without one, or with an error.
func (r *repairRun) decodeSpans(ctx context.Context, spans []*fetch.Span) ([][]byte, error) {
	g := r.reconstructor.fetcher.NewGatherer(r.disk.Set.Index, transport.Heal, 0)
	var sourceBytes int64
	for _, target := range spans {
		if len(target.Ranges) > 0 {
			g.Spans = append(g.Spans, target)
			sourceBytes += int64(target.Ranges[0].Length * target.Extent.DataShards)
		}
	}
	stored := make([][]byte, len(spans))
	if sourceBytes == 0 {
		return stored, nil
	}
	if err := r.reconstructor.sourceMemory.Acquire(ctx, sourceBytes); err != nil {
		return nil, err
	}
	defer r.reconstructor.sourceMemory.Release(sourceBytes)
	defer g.ReleaseBuffers()
	if err := g.Run(ctx); err != nil {
		return nil, err
	}
	for index, target := range spans {
		if len(target.Ranges) == 0 || target.Err != nil {
			continue
		}
		decoded := target.Ranges[0]
		stored[index] = extent.CopyToStoredForm(target.Extent.ID, decoded.Index, decoded.Offset, target.Data[0])
	}
	return stored, nil
}
