package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/scheduler"
)

const (
	// repairStepSize is the maximum size of one read. A hard disk transfers it
	// in about 20 ms, so seeks take less than a third of a rebuild.
	repairStepSize = 4 << 20
	// maxRepairBytes bounds the source buffers of a server's repairs. Busy hard disks take half a
	// second for a batch, so the rebuild's floor rate needs about eight batches of 48 MiB.
	maxRepairBytes = 512 << 20
)

// Admit is called before each I/O step of a repair, and returns the step's size:
// maxSize or a smaller multiple of the block size. A nil Admit does not delay.
type Admit func(ctx context.Context, maxSize int) int

func (s *Service) findLocalShardIndex(set int, e Extent) int {
	return e.findShardIndex(s.sets.Get(set).Position, s.geometry.DiskCount)
}

// getLocalShardSize returns 0 if the local disk stores only a placeholder.
func (s *Service) getLocalShardSize(set int, e Extent) int {
	if !e.HasShardAt(s.sets.Get(set).Position) {
		return 0
	}
	return e.ShardSize()
}

// walkLocalShard calls step for consecutive ranges of the local shard of e, and
// returns the number of bytes processed.
func (s *Service) walkLocalShard(ctx context.Context, set int, e Extent, admit Admit, step func(shardRange) error) (int64, error) {
	r := shardRange{index: s.findLocalShardIndex(set, e)}
	for ; r.offset < s.getLocalShardSize(set, e); r.offset += r.length {
		r.length = min(repairStepSize, e.ShardSize()-r.offset)
		if admit != nil {
			r.length = admit(ctx, r.length)
		}
		err := ctx.Err()
		if err == nil {
			err = step(r)
		}
		if err != nil {
			return int64(r.offset), err
		}
	}
	return int64(r.offset), nil
}

// RepairItem names a local shard to rebuild.
type RepairItem struct {
	Extent Extent
	// Owner is copied from another disk if it is nil.
	Owner []byte
}

// repairTask is a RepairItem in progress.
type repairTask struct {
	RepairItem
	err error
}

// RepairShard is RepairShards for one extent. It returns the number of bytes written.
func (s *Service) RepairShard(ctx context.Context, set int, e Extent, owner []byte, admit Admit) (int64, error) {
	if err := s.RepairShards(ctx, set, []RepairItem{{Extent: e, Owner: owner}}, admit)[0]; err != nil {
		return 0, err
	}
	return int64(s.getLocalShardSize(set, e)), nil
}

// RepairShards decodes the local shards of items from the other disks, durably replaces whatever the
// local disk holds, and returns the error of each item. Consecutive items with up to 4.5 MiB of shards
// share one request to each source, and one local flush. In the order of ListShards, that is usually
// one seek on each source.
func (s *Service) RepairShards(ctx context.Context, set int, items []RepairItem, admit Admit) []error {
	store, err := s.findStore(set)
	if err != nil {
		return slices.Repeat([]error{err}, len(items))
	}
	r := shardRepairer{service: s, set: set, store: store, admit: admit}
	tasks := make([]repairTask, len(items))
	for index, item := range items {
		tasks[index].RepairItem = item
		r.addTask(ctx, &tasks[index])
	}
	r.flushBatch(ctx)

	errs := make([]error, len(items))
	for index, task := range tasks {
		if task.err != nil {
			errs[index] = fmt.Errorf("repair %v: %w", task.Extent, task.err)
			continue
		}
		s.counters.repairedShards.Add(1)
		s.counters.repairedBytes.Add(uint64(s.getLocalShardSize(set, task.Extent)))
	}
	return errs
}

// shardRepairer is the state of one RepairShards.
type shardRepairer struct {
	service   *Service
	set       int
	store     *disk.Store
	admit     Admit
	batch     []*repairTask
	batchSize int
}

func (r *shardRepairer) addTask(ctx context.Context, task *repairTask) {
	s := r.service
	if !task.Extent.fitsGeometry(s.geometry.DiskCount) {
		task.err = wire.ErrMalformed
	} else if task.Owner == nil {
		task.Owner, task.err = s.FetchOwner(ctx, r.set, task.Extent.ID)
	}
	if task.err == nil && task.Owner == nil {
		task.err = fmt.Errorf("no disk has a shard: %w", ErrUnavailable)
	}
	if task.err != nil {
		return
	}
	size := s.getLocalShardSize(r.set, task.Extent)
	if size > repairStepSize {
		task.err = r.repairLargeShard(ctx, task.RepairItem)
		return
	}
	if r.batchSize+size > 2*scheduler.MaxTransferSize { // two groups of 8 MiB parts
		r.flushBatch(ctx)
	}
	r.batch = append(r.batch, task)
	r.batchSize += size
}

func (r *shardRepairer) flushBatch(ctx context.Context) {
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
func (r *shardRepairer) repairBatch(ctx context.Context) error {
	spans := make([]*span, len(r.batch))
	for index, task := range r.batch {
		spans[index] = &span{extent: task.Extent}
		if size := r.service.getLocalShardSize(r.set, task.Extent); size > 0 {
			spans[index].ranges = []shardRange{{index: r.service.findLocalShardIndex(r.set, task.Extent), length: size}}
		}
	}
	stored, err := r.decodeSpans(ctx, spans)
	if err != nil {
		return err
	}
	var shards []disk.WholeShard
	for index, task := range r.batch {
		task.err = spans[index].err
		if task.err == nil {
			defer buffer.Put(stored[index])
			shards = append(shards, disk.WholeShard{NewShard: disk.NewShard{ID: task.Extent.ID, Owner: task.Owner}, Data: stored[index]})
		}
	}
	return r.store.PutExtents(disk.Heal, shards...)
}

func (r *shardRepairer) repairLargeShard(ctx context.Context, item RepairItem) error {
	e := item.Extent
	file := shardFile{store: r.store, priority: disk.Heal}
	defer file.abortUnlessCommitted()
	_, err := r.service.walkLocalShard(ctx, r.set, e, r.admit, func(step shardRange) error {
		target := &span{extent: e, ranges: []shardRange{step}}
		stored, err := r.decodeSpans(ctx, []*span{target})
		if err := cmp.Or(err, target.err); err != nil {
			return err
		}
		defer buffer.Put(stored[0])
		return file.applyWrite(writeHeader{
			NewShard:      disk.NewShard{ID: e.ID, Owner: item.Owner},
			maxStoredSize: int(e.storedShardSize()),
			storedOffset:  computeStoredSize(step.offset),
			commit:        step.end() == e.ShardSize(),
		}, stored[0])
	})
	return err
}

// decodeSpans returns the range of each span with its checksums, in a buffer from buffer.Get. A span
// has at most one range. The result is nil for a span without one, or with an error.
func (r *shardRepairer) decodeSpans(ctx context.Context, spans []*span) ([][]byte, error) {
	s := r.service
	g := gatherer{service: s, set: s.sets.Get(r.set), policy: s.healReads}
	var sourceBytes int64
	for _, target := range spans {
		if len(target.ranges) > 0 {
			g.spans = append(g.spans, target)
			sourceBytes += int64(target.ranges[0].length * target.extent.DataShards)
		}
	}
	stored := make([][]byte, len(spans))
	if sourceBytes == 0 {
		return stored, nil
	}
	if err := s.repairMemory.Acquire(ctx, sourceBytes); err != nil {
		return nil, err
	}
	defer s.repairMemory.Release(sourceBytes)
	defer g.releaseBuffers()
	if err := g.run(ctx); err != nil {
		return nil, err
	}
	for index, target := range spans {
		if len(target.ranges) == 0 || target.err != nil {
			continue
		}
		decoded := target.ranges[0]
		stored[index] = copyToStoredForm(target.extent.ID, decoded.index, decoded.offset, target.data[0])
	}
	return stored, nil
}

// FetchOwner returns the WriteRequest.Owner of an extent from any disk that holds a shard. It returns
// nil, and no error, if a write quorum lacks the extent, which is then not part of any object.
func (s *Service) FetchOwner(ctx context.Context, set int, id disk.ExtentID) ([]byte, error) {
	diskErrors := []error{ErrUnavailable}
	absentCount := 0
	for position := range s.sets.Get(set).ResponsivePositions().Positions() {
		callContext, cancel := context.WithTimeout(ctx, stallTimeout)
		owner, err := s.callDisk(callContext, set, position, transport.Small, rpc.GetExtentOwner, s.newRequest(set), id[:])
		cancel()
		if err == nil {
			return owner, nil
		}
		diskErrors = append(diskErrors, describeDiskError(position, err))
		if errors.Is(err, disk.ErrNotFound) {
			absentCount++
		}
	}
	if absentCount >= s.geometry.WriteQuorum() {
		return nil, nil
	}
	return nil, fmt.Errorf("fetch owner of extent id=%x: %w", id[:], errors.Join(diskErrors...))
}
