package heal

import (
	"context"
	"slices"
	"sync"
	"time"

	"skerry/internal/storage/disk"
)

const (
	followerStateName = "heal/extents"
	followInterval    = time.Second
	// catchUpInterval applies until the disk votes.
	catchUpInterval = followInterval / 4
)

// backlog is what a follower knows about the extent shards that its disk lacks.
type backlog struct {
	objectCount, byteCount int64
	// isEmpty holds for the records that the disk had when its replica had copied
	// copiedCount of them. Records that clients write later need no check, because
	// a commit requires enough durable shards without this disk's.
	isEmpty     bool
	copiedCount uint64
}

// follower gives the disk a shard of every extent that its records reference.
//
// It runs two traversals. The survey stays at the head of the change log: it
// repairs the least redundant extents and only counts the others. The rebuild
// follows and repairs those. Without a backlog the two are at the same position
// and each page is read once. Only the rebuild's position is stored.
type follower struct {
	*repairer
	observeChanges         func([]disk.Change)
	survey, rebuild, saved traversal

	mutex   sync.Mutex
	backlog backlog
}

func newFollower(r *repairer, observeChanges func([]disk.Change)) *follower {
	saved := loadState(r.store, followerStateName, decodeTraversal)
	return &follower{repairer: r, observeChanges: observeChanges, survey: saved, rebuild: saved, saved: saved}
}

func (f *follower) getBacklog() backlog {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.backlog
}

// addBacklog also withdraws the claim that the backlog is empty.
func (f *follower) addBacklog(objectCount, byteCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.backlog = backlog{objectCount: max(0, f.backlog.objectCount+objectCount), byteCount: max(0, f.backlog.byteCount+byteCount)}
}

func (f *follower) runStep(ctx context.Context) (time.Duration, error) {
	replicaStatus := f.Replicas.Status(f.set)
	if !replicaStatus.Joined {
		f.addBacklog(0, 0)
		return catchUpInterval, nil
	}
	isAtHead, err := f.advanceSurvey(ctx)
	if err == nil && isAtHead && f.rebuild != f.survey {
		isAtHead, err = false, f.advanceRebuild(ctx)
	}
	if err == nil {
		err = f.savePosition()
	}
	if err == nil && isAtHead {
		isAtHead, err = f.rescanAfterOverflow()
	}
	if err != nil {
		f.addBacklog(0, 0)
	}
	if err != nil || !isAtHead {
		return 0, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.backlog = backlog{isEmpty: true, copiedCount: replicaStatus.RepairedCount}
	if !replicaStatus.Voting {
		return catchUpInterval, nil
	}
	return followInterval, nil
}

func (f *follower) advanceSurvey(ctx context.Context) (isAtHead bool, err error) {
	startTime := time.Now()
	page, err := f.survey.readPage(f.store)
	if err != nil {
		return false, err
	}
	f.observeChanges(page.changes)
	if page.next.isScanning {
		f.addBacklog(0, 0)
		f.throttleSince(ctx, startTime)
	}
	hasDeferred := f.rebuild != f.survey
	repairsAll := page.isLast && !hasDeferred && len(page.names) <= repairBatchSize
	for names := range slices.Chunk(page.names, repairBatchSize) {
		jobs := f.inspectRecords(ctx, newJobs(names))
		jobs = slices.DeleteFunc(jobs, func(job *repairJob) bool {
			f.addBacklog(1, job.sumMissingBytes())
			isDeferred := !repairsAll && !job.isUrgent()
			hasDeferred = hasDeferred || isDeferred
			return isDeferred
		})
		if err := f.repairRecords(ctx, jobs, f.subtractBacklog); err != nil {
			return false, err
		}
	}
	if f.survey = page.next; !hasDeferred {
		f.rebuild = page.next
	}
	return page.isLast, nil
}

func (f *follower) subtractBacklog(objectCount, byteCount int64) {
	f.addBacklog(-objectCount, -byteCount)
}

func (f *follower) advanceRebuild(ctx context.Context) error {
	page, err := f.rebuild.readPage(f.store)
	if err != nil {
		return err
	}
	for names := range slices.Chunk(page.names, repairBatchSize) {
		if err := f.repairRecords(ctx, f.inspectRecords(ctx, newJobs(names)), f.subtractBacklog); err != nil {
			return err
		}
	}
	if f.rebuild = page.next; page.isLast {
		// The rebuild has passed the survey, which must still observe every change.
		f.rebuild = f.survey
	}
	return nil
}

// rescanAfterOverflow starts a scan that finds the records which the repair queue
// had no room for.
func (f *follower) rescanAfterOverflow() (isAtHead bool, err error) {
	overflowTime := f.queue.getOverflowTime()
	if overflowTime.IsZero() || time.Since(overflowTime) < maxRetryDelay {
		return true, nil
	}
	f.addBacklog(0, 0)
	f.survey, f.rebuild = traversal{}, traversal{}
	if err = f.savePosition(); err == nil {
		f.queue.clearOverflow()
	}
	return false, err
}

// savePosition stores the queue first: it holds the failures before the position.
func (f *follower) savePosition() error {
	if err := f.queue.save(); err != nil || f.rebuild == f.saved {
		return err
	}
	if err := f.saveState(followerStateName, f.rebuild.encode()); err != nil {
		return err
	}
	f.saved = f.rebuild
	return nil
}
