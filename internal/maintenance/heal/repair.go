package heal

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"skerry/internal/base/erasure"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/extent"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

const (
	// repairBatchSize is the number of records whose layouts are in memory at once.
	repairBatchSize = 128
	// repairConcurrency lets small shards share the sources' reads and the local
	// fsyncs. Package extent bounds the memory of concurrent repairs.
	repairConcurrency = 32
	// largeRepairConcurrency applies to shards above largeShardSize, which share nothing.
	largeRepairConcurrency = 8
	largeShardSize         = 1 << 20
	// maxWriteDuration is the age at which an unmarked version is no longer a write in flight.
	maxWriteDuration = 10 * time.Second
)

// repairJob is the work for one record.
type repairJob struct {
	name   string
	entry  queueEntry // zero unless the job comes from the queue
	shards []*missingShard
	// err is the reason why shards may be incomplete.
	err           error
	finishedCount atomic.Int64
}

// missingShard is an extent whose local shard is absent or corrupt.
type missingShard struct {
	job      *repairJob
	extent   extent.Extent
	isAbsent bool
	// lostCount is the number of shards besides the local one that the extent
	// needs to tolerate ParityCount failures again.
	lostCount int
	err       error
}

func newJobs(names []string) []*repairJob {
	jobs := make([]*repairJob, len(names))
	for index, name := range names {
		jobs[index] = &repairJob{name: name}
	}
	return jobs
}

func (s *missingShard) getSize() int64 {
	return int64(erasure.ShardSize(int(s.extent.Size), s.extent.DataShards))
}

func (j *repairJob) sumMissingBytes() (size int64) {
	for _, shard := range j.shards {
		size += shard.getSize()
	}
	return size
}

// isUrgent reports whether an extent of j has lost more redundancy than the local shard.
func (j *repairJob) isUrgent() bool {
	return slices.ContainsFunc(j.shards, func(shard *missingShard) bool { return shard.lostCount > 0 })
}

func (j *repairJob) findFailure() error {
	failure := j.err
	for _, shard := range j.shards {
		failure = cmp.Or(failure, shard.err)
	}
	return failure
}

func listShards(jobs []*repairJob) (shards []*missingShard) {
	for _, job := range jobs {
		shards = append(shards, job.shards...)
	}
	return shards
}

// repairer is the repair path that the follower, reads and sweeps share.
type repairer struct {
	*localDisk
	queue                          *repairQueue
	running                        singleflight.Group // by extent ID
	repairedObjects, repairedBytes atomic.Uint64
}

// inspectRecords fills in the missing shards of jobs, and returns those that need repair.
func (r *repairer) inspectRecords(ctx context.Context, jobs []*repairJob) []*repairJob {
	for remainingCount := len(jobs); remainingCount > 0; {
		remainingCount -= r.Pacer.AdmitRecords(ctx, remainingCount)
	}
	worker.RunConcurrently(jobs, repairConcurrency, func(_ int, job *repairJob) { r.findMissingShards(ctx, job) })
	shards := listShards(jobs)
	ids := make([]disk.ExtentID, len(shards))
	for index, shard := range shards {
		ids[index] = shard.extent.ID
	}
	holders, _ := r.Extents.Locate(ctx, r.set, ids)
	for index, shard := range shards {
		heldCount := (holders[index] | quorum.MaskOf(r.position)).Count()
		shard.lostCount = max(0, shard.extent.DataShards+r.Topology.Geometry.ParityCount-heldCount)
	}
	return slices.DeleteFunc(slices.Clone(jobs), func(job *repairJob) bool { return len(job.shards) == 0 && job.err == nil })
}

func (r *repairer) findMissingShards(ctx context.Context, job *repairJob) {
	var extents []extent.Extent
	extents, job.err = r.listExtents(ctx, job.name)
	for _, e := range extents {
		err := r.Extents.CheckShard(r.set, e)
		isAbsent := err != nil
		if err == nil && job.entry.suspects.contains(e.ID) {
			_, err = r.Extents.VerifyShard(ctx, r.set, e, nil)
		}
		if extent.IsDamage(err) {
			job.shards = append(job.shards, &missingShard{job: job, extent: e, isAbsent: isAbsent})
		} else {
			job.err = cmp.Or(job.err, err)
		}
	}
}

// repairRecords rebuilds the missing shards of inspected jobs, least redundant
// first, and queues the jobs that fail. It fails only if ctx has ended.
func (r *repairer) repairRecords(ctx context.Context, jobs []*repairJob, reportProgress func(objectCount, byteCount int64)) error {
	shards := listShards(jobs)
	// A stable sort keeps log order, in which the sources read almost sequentially.
	slices.SortStableFunc(shards, func(a, b *missingShard) int { return cmp.Compare(b.lostCount, a.lostCount) })
	largeRepairs := make(chan struct{}, largeRepairConcurrency)
	worker.RunConcurrently(shards, repairConcurrency, func(_ int, shard *missingShard) {
		if shard.getSize() > largeShardSize {
			largeRepairs <- struct{}{}
			defer func() { <-largeRepairs }()
		}
		shard.err = r.repairShard(ctx, shard)
		reportProgress(shard.job.finishedCount.Add(1)/int64(len(shard.job.shards)), shard.getSize())
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for _, job := range jobs {
		if failure := job.findFailure(); failure != nil {
			r.queue.addFailure(job.name, failure)
		} else {
			r.repairedObjects.Add(1)
		}
	}
	return nil
}

// repairShard skips a shard that the queue and the follower both found absent,
// if the other has repaired it or is doing so.
func (r *repairer) repairShard(ctx context.Context, shard *missingShard) error {
	_, err, _ := r.running.Do(string(shard.extent.ID[:]), func() (any, error) {
		if shard.isAbsent && r.Extents.CheckShard(r.set, shard.extent) == nil {
			return nil, nil
		}
		// The owner is copied from a peer. The record's name would be wrong for a
		// part's extent, and could hide the part's reference from garbage collection.
		size, err := r.Extents.RepairShard(ctx, r.set, shard.extent, nil, r.Pacer.AdmitBytes)
		r.repairedBytes.Add(uint64(size))
		return nil, err
	})
	return err
}

// runQueueStep repairs one batch of the queue.
func (r *repairer) runQueueStep(ctx context.Context) (time.Duration, error) {
	if r.queue.countPending() == 0 {
		r.queue.wakeup.wait(ctx)
		return 0, nil
	}
	worker.RunConcurrently(r.queue.listReports(), repairConcurrency, func(_ int, id disk.ExtentID) { r.resolveReport(ctx, id) })
	jobs := r.queue.listDueJobs()
	if len(jobs) == 0 {
		return minRetryDelay, nil
	}
	if err := r.repairRecords(ctx, r.inspectRecords(ctx, jobs), func(int64, int64) {}); err != nil {
		return 0, err
	}
	var err error
	for _, job := range jobs {
		if job.findFailure() == nil {
			r.queue.removeRepaired(job)
		} else if err == nil {
			// The extents of a write that never committed may be gone for good.
			err = r.resolveUnmarked(ctx, job.name)
		}
	}
	return 0, errors.Join(err, r.queue.save())
}

// resolveReport queues the records that may reference a reported extent. If no
// disk knows its owner, the extent was collected or the follower has yet to reach it.
func (r *repairer) resolveReport(ctx context.Context, id disk.ExtentID) {
	defer r.queue.removeReport(id)
	info, _ := r.store.StatExtent(id) // The owner is also known for a deleted file.
	if len(info.Owner) == 0 {
		info.Owner, _ = r.Extents.FetchOwner(ctx, r.set, id)
	}
	if objectName, isKnown := r.findObjectName(string(info.Owner)); isKnown {
		reported := suspects{ids: []disk.ExtentID{id}}
		r.queue.addSuspects(string(info.Owner), reported)
		r.queue.addSuspects(objectName, reported)
	}
}

// isAbandoned reports whether the newest of versions is an unmarked one whose writer has stopped.
func isAbandoned(versions []disk.Record) bool {
	if len(versions) == 0 || versions[len(versions)-1].Flags&disk.Marked != 0 {
		return false
	}
	value, err := record.ParseValue(versions[len(versions)-1])
	return err != nil || time.Since(value.ModTime).Abs() > maxWriteDuration
}

// resolveUnmarked commits or supersedes an abandoned version of a record. A read
// would not suffice, because its lock quorum need not include this disk.
func (r *repairer) resolveUnmarked(ctx context.Context, name string) error {
	if versions, err := r.store.Get(name); err != nil || !isAbandoned(versions) {
		return err
	}
	_, err := r.Records.Rewrite(ctx, r.makeKey(name))
	if errors.Is(err, record.ErrNotFound) || errors.Is(err, record.ErrScopeClosed) {
		return nil
	}
	return err
}
