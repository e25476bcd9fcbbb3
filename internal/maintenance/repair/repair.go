// Package repair restores the shards that a disk lacks. Repairer consumes the disk's repair queue.
// Rebuilder finds the extent shards of the records that package replica has copied.
package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"skerry/internal/base/worker"
	"skerry/internal/extent"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

const (
	recordBatchSize    = local.ExtentMapBatchSize
	inspectConcurrency = 8
)

// job is the work on the extent shards of one record.
type job struct {
	name   string
	verify repairqueue.Selection
	shards []*missingShard
	// err is the reason why shards may be incomplete.
	err error
}

func newJobs(names []string) []*job {
	jobs := make([]*job, len(names))
	for index, name := range names {
		jobs[index] = &job{name: name}
	}
	return jobs
}

func (j *job) findFailure() error {
	failure := j.err
	for _, shard := range j.shards {
		failure = cmp.Or(failure, shard.err)
	}
	return failure
}

func listShards(jobs []*job) (shards []*missingShard) {
	for _, job := range jobs {
		shards = append(shards, job.shards...)
	}
	return shards
}

// Repairer is the repair path that rebuilds, reads and sweeps share. It is safe for concurrent use.
type Repairer struct {
	*local.Disk

	mutex sync.Mutex
	// running holds the shards under repair.
	running  map[disk.ExtentID]*missingShard
	repaired Amount
	// backlog is what the Rebuilder has found missing, less what has been repaired since.
	backlog Amount
	// lostShards wait for room in the queue.
	lostShards []repairqueue.Item
}

// NewRepairer returns the Repairer of d.
func NewRepairer(d *local.Disk) *Repairer {
	return &Repairer{Disk: d, running: map[disk.ExtentID]*missingShard{}}
}

// HasBacklog reports whether a rebuild or a catch-up has found shards that it has yet to repair.
func (r *Repairer) HasBacklog() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.backlog.ShardCount > 0
}

// HasLargeBacklog reports whether the backlog fills several batches.
func (r *Repairer) HasLargeBacklog() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.backlog.ByteCount >= minPhysicalPassBytes
}

// inspectRecords fills in the missing shards of jobs, and returns those that need repair.
func (r *Repairer) inspectRecords(ctx context.Context, jobs []*job) []*job {
	r.admitRecords(ctx, len(jobs))
	return r.inspectAdmittedRecords(ctx, jobs)
}

func (r *Repairer) inspectAdmittedRecords(ctx context.Context, jobs []*job) []*job {
	names := make([]string, len(jobs))
	for index, job := range jobs {
		names[index] = job.name
	}
	extentMaps := r.ReadExtentMaps(ctx, names)
	worker.RunConcurrently(jobs, inspectConcurrency, func(index int, job *job) { r.findMissingShards(ctx, job, extentMaps[index]) })
	return slices.DeleteFunc(slices.Clone(jobs), func(job *job) bool { return len(job.shards) == 0 && job.err == nil })
}

func (r *Repairer) admitRecords(ctx context.Context, count int) {
	for count > 0 {
		count -= r.Pacer.AdmitRecords(ctx, r.Set.Index, count)
	}
}

func (r *Repairer) findMissingShards(ctx context.Context, job *job, extentMap local.ExtentMap) {
	job.err = cmp.Or(extentMap.Err, extentMap.SizeErr)
	for _, e := range extentMap.Extents {
		shard, err := r.inspectShard(ctx, e, job.verify.Contains(e.ID))
		job.err = cmp.Or(job.err, err)
		if shard != nil {
			job.shards = append(job.shards, shard)
		}
	}
	if len(job.shards) > 0 {
		job.shards[len(job.shards)-1].completesObject = true
	}
}

// inspectShard returns nil unless the local shard of e is absent or, with verify, corrupt.
func (r *Repairer) inspectShard(ctx context.Context, e extent.Extent, verify bool) (*missingShard, error) {
	r.Store.WaitForUpload(ctx, e.ID)
	err := r.Shards().CheckShard(e)
	isAbsent := err != nil
	if err == nil && verify {
		_, err = r.Shards().VerifyShard(ctx, e, nil)
	}
	if !extent.IsDamage(err) {
		return nil, err
	}
	shard := &missingShard{extent: e, isAbsent: isAbsent}
	if e.HasShardAt(r.Set.Position) {
		shard.size = int64(e.ShardSize())
	}
	return shard, nil
}

// repairJobs rebuilds the missing shards of inspected jobs, in order, and queues the jobs that
// fail. It returns an error only if ctx has ended.
func (r *Repairer) repairJobs(ctx context.Context, jobs []*job) error {
	r.repairShards(ctx, slices.Values(listShards(jobs)), false)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for _, job := range jobs {
		if failure := job.findFailure(); failure != nil {
			r.Queue.AddFailure(repairqueue.Item{Kind: repairqueue.Extents, Key: job.name}, repairqueue.Failure{Err: failure})
		}
	}
	return nil
}
