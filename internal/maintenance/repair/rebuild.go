package repair

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"skerry/internal/base/worker"
	"skerry/internal/extent"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

const (
	rebuildStateName = "heal/extents"
	idleInterval     = time.Second
	// catchUpInterval applies until the disk votes.
	catchUpInterval = idleInterval / 4
	// maxRecordStall is how long extents wait for a copy of records that makes no progress.
	maxRecordStall = 5 * time.Second
)

// Status describes the extent shards of a disk. The amounts start when it is attached.
type Status struct {
	// Backlog is what the Rebuilder has found missing, and has yet to repair.
	Backlog, Repaired Amount
	// IsBehind means that Backlog omits records that the inspection has yet to reach. Otherwise it
	// covers those that the disk had when its replica had copied InspectedRecordCount of them.
	IsBehind             bool
	InspectedRecordCount uint64
	// IsComplete holds for the records that the disk had when its replica had copied
	// CopiedRecordCount of them. Records that clients write later need no check, because
	// a commit requires enough durable shards without this disk's.
	IsComplete        bool
	CopiedRecordCount uint64
	completeStep      uint64 // the value of stepCount when IsComplete was last established
}

// Rebuilder gives the disk a shard of every extent that its records reference.
//
// It keeps two positions in the disk's records. The inspection stays at the head of the change log.
// It repairs the least redundant extents, and adds the others to the backlog. The repair position
// follows and repairs those, after a pass in physical order has done the bulk of a large backlog.
// Without a backlog the two are equal and each page is read once. Only the repair position is stored.
//
// The repair position never pursues the head, which clients may advance faster. Once it starts to move,
// its end is fixed, and the inspection repairs all that it finds beyond that end.
type Rebuilder struct {
	*Repairer
	// Wakeup is for the task that calls RunStep, and PhysicalWakeup for that of RunPhysicalStep.
	Wakeup, PhysicalWakeup worker.Wakeup
	stepCount              atomic.Uint64

	observeChanges            func([]revisioned.Change)
	inspection, repair, saved traversal
	// backlogEnd is nil until the repair position starts to move.
	backlogEnd *disk.Cursor
	// catchUpEnd is the log position after which the disk has received its records as a voter.
	catchUpEnd uint64
	// RunStep sets isPhysicalPassPending once for a large backlog, and RunPhysicalStep clears it.
	hasRequestedPhysicalPass bool
	isPhysicalPassPending    atomic.Bool
	// lastRecordWork is the replica's count of copied and compared keys since lastRecordWorkTime.
	lastRecordWork     uint64
	lastRecordWorkTime time.Time

	status Status // guarded by Repairer.mutex; Backlog and Repaired are kept there
	// requiredStep is the first step that may report the disk as complete. It is guarded by Repairer.mutex.
	requiredStep uint64
}

// NewRebuilder returns a Rebuilder that passes each change of the disk's records to observeChanges.
func NewRebuilder(r *Repairer, observeChanges func([]revisioned.Change)) *Rebuilder {
	saved := local.LoadState(r.Store, rebuildStateName, decodeTraversal)
	first := saved
	// The change log of a new disk has all its records. A scan would count those again that it has received meanwhile.
	if start := r.Store.GetRunStart(); saved == (traversal{}) && start.Position == 0 {
		first = traversal{cursor: start}
	}
	return &Rebuilder{
		Repairer: r, observeChanges: observeChanges, Wakeup: r.Replicas.GetVotingWakeup(r.Set.Index), PhysicalWakeup: worker.NewWakeup(),
		inspection: first, repair: first, saved: saved, status: Status{IsBehind: true}, catchUpEnd: r.Store.Head().Position,
	}
}

// GetStatus may be called while RunStep runs.
func (b *Rebuilder) GetStatus() Status {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	status := b.status
	status.IsComplete = status.IsComplete && status.completeStep >= b.requiredStep
	// The last page does not wait for the pacer.
	status.Backlog = b.backlog.Subtract(Amount{TraversalCost: traversalPageSize * changeCost})
	status.Repaired = b.repaired
	return status
}

// addBacklog also withdraws the claim that the disk is complete.
func (b *Rebuilder) addBacklog(shards []*missingShard) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.status.IsComplete = false
	for _, shard := range shards {
		b.backlog = b.backlog.add(shard.getAmount())
	}
}

func (b *Rebuilder) markIncomplete() { b.addBacklog(nil) }

func (b *Rebuilder) markComplete(copiedRecordCount uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.backlog = Amount{}
	b.status = Status{
		InspectedRecordCount: copiedRecordCount,
		IsComplete:           true, CopiedRecordCount: copiedRecordCount, completeStep: b.stepCount.Load(),
	}
}

// RunStep inspects one page of records, and then repairs one page of the backlog.
func (b *Rebuilder) RunStep(ctx context.Context) (time.Duration, error) {
	b.stepCount.Add(1)
	records := b.Replicas.Status(b.Set.Index)
	if !records.Joined {
		b.markIncomplete()
		return catchUpInterval, nil
	}
	delay, err := b.advance(ctx, records)
	if err == nil {
		err = b.savePosition()
	}
	if err != nil {
		b.markIncomplete()
	}
	return delay, err
}

func (b *Rebuilder) advance(ctx context.Context, records replica.Status) (delay time.Duration, err error) {
	isCopyingRecords := b.trackRecordCopy(records)
	if isCopyingRecords {
		b.backlogEnd = nil // The copied records extend the backlog.
	}
	if !records.Voting {
		b.catchUpEnd = b.Store.Head().Position
	}
	isAtHead, err := b.advanceInspection(ctx, records.RepairedCount)
	hasBacklog := b.repair != b.inspection
	switch {
	case err != nil || !isAtHead:
		return 0, err
	case hasBacklog && isCopyingRecords:
		// Records go first: they are a small part of the work, and the disk votes once it has them.
		return catchUpInterval, nil
	case b.isPhysicalPassPending.Load():
		return idleInterval, nil
	case hasBacklog:
		return 0, b.advanceRepair(ctx)
	case b.Queue.IsScanDue(repairqueue.Extents):
		return 0, b.startScan()
	}
	b.hasRequestedPhysicalPass = false
	b.markComplete(records.RepairedCount)
	if !records.Voting {
		return catchUpInterval, nil
	}
	return idleInterval, nil
}

// trackRecordCopy reports whether the replica is making progress towards voting.
func (b *Rebuilder) trackRecordCopy(records replica.Status) (isCopying bool) {
	if work := records.RepairedCount + records.ComparedCount; work != b.lastRecordWork {
		b.lastRecordWork = work
		b.lastRecordWorkTime = time.Now()
	}
	return !records.Voting && time.Since(b.lastRecordWorkTime) < maxRecordStall
}

func (b *Rebuilder) advanceInspection(ctx context.Context, copiedRecordCount uint64) (isAtHead bool, err error) {
	step := b.BeginStep(ctx)
	page, err := b.inspection.readPage(ctx, b.Store)
	if err != nil {
		return false, err
	}
	b.observeChanges(page.changes)
	if page.next.isScanning {
		b.markIncomplete()
		step.Throttle()
	}
	hasBacklog := b.repair != b.inspection
	// The arrival of new records limits the work on them. A paced inspection might never reach the head,
	// for which the repair position and a status request wait.
	isPaced := !page.isLast && (b.inspection.isScanning || b.inspection.cursor.Position < b.catchUpEnd)
	for names := range slices.Chunk(page.names, recordBatchSize) {
		if isPaced {
			b.admitRecords(ctx, len(names))
		}
		jobs := b.inspectAdmittedRecords(ctx, newJobs(names))
		if len(jobs) == 0 {
			continue
		}
		b.addBacklog(listShards(jobs))
		hasBacklog = true
		if b.backlogEnd == nil {
			jobs = b.selectUrgentJobs(ctx, jobs)
		}
		if err := b.repairJobs(ctx, jobs); err != nil {
			return false, err
		}
	}
	b.moveInspection(page, copiedRecordCount)
	if !hasBacklog {
		b.repair = page.next
	} else if b.backlogEnd == nil {
		b.addTraversalCost(page.cost)
	}
	return page.isLast, nil
}

// addTraversalCost counts a page that the repair position has yet to pass.
func (b *Rebuilder) addTraversalCost(cost int64) {
	willScan := b.repair.shorten(b.Store, b.inspection.cursor) != b.repair
	scanCost := computeScanCost(b.Store)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.backlog.TraversalCost += cost
	if willScan {
		b.backlog.TraversalCost = scanCost
	}
}

func (b *Rebuilder) moveInspection(page traversalPage, copiedRecordCount uint64) {
	b.inspection = page.next
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.status.IsBehind = !page.isLast
	b.status.InspectedRecordCount = copiedRecordCount
}

// selectUrgentJobs returns the jobs with an extent that is less redundant than the rest of the
// backlog, least redundant first. Disks that are away or being rebuilt lack all extents alike,
// and so make none of them urgent.
func (b *Rebuilder) selectUrgentJobs(ctx context.Context, jobs []*job) []*job {
	var ids []disk.ExtentID
	for _, shard := range listShards(jobs) {
		ids = append(ids, shard.extent.ID)
	}
	holders, answered := b.Extents.Locate(ctx, b.Set.Index, ids)
	ignored := b.Set.AllPositions()&^answered | b.FindLostDisks() | diskset.MaskOf(b.Set.Position)
	lostCounts := map[*job]int{}
	for _, job := range jobs {
		for index, shard := range job.shards {
			lostCounts[job] = max(lostCounts[job], b.countLostShards(shard.extent, holders[index]|ignored))
		}
		holders = holders[len(job.shards):]
	}
	jobs = slices.DeleteFunc(jobs, func(job *job) bool { return lostCounts[job] == 0 })
	slices.SortStableFunc(jobs, func(first, second *job) int { return cmp.Compare(lostCounts[second], lostCounts[first]) })
	return jobs
}

// countLostShards returns the number of further shards that e needs to tolerate ParityCount failures.
func (b *Rebuilder) countLostShards(e extent.Extent, holders diskset.Mask) int {
	lostCount := e.DataShards + b.Set.ParityCount
	for position := range holders.Positions() {
		if e.HasShardAt(position) {
			lostCount--
		}
	}
	return lostCount
}

// RunPhysicalStep runs a whole pass in physical order, if RunStep has requested one. It has a task
// of its own, so that the inspection of new records never drains the batches in flight.
func (b *Rebuilder) RunPhysicalStep(ctx context.Context) (time.Duration, error) {
	if b.isPhysicalPassPending.Load() {
		newPhysicalPass(b.Repairer).run(ctx)
		b.isPhysicalPassPending.Store(false)
		b.Wakeup.Send()
	}
	return time.Hour, nil // PhysicalWakeup ends the delay.
}

func (b *Rebuilder) advanceRepair(ctx context.Context) error {
	isLargeBacklog := b.GetStatus().Backlog.ByteCount >= max(minPhysicalPassBytes, int64(b.GetSetExtentBytes())/physicalPassDivisor)
	if isLargeBacklog && !b.hasRequestedPhysicalPass {
		b.hasRequestedPhysicalPass = true
		b.isPhysicalPassPending.Store(true)
		b.PhysicalWakeup.Send()
		return nil
	}
	if b.backlogEnd == nil {
		b.backlogEnd = new(b.inspection.cursor)
	}
	page, err := b.repair.shorten(b.Store, *b.backlogEnd).readPage(ctx, b.Store)
	if err != nil {
		return err
	}
	for names := range slices.Chunk(page.names, recordBatchSize) {
		if err := b.repairJobs(ctx, b.inspectRecords(ctx, newJobs(names))); err != nil {
			return err
		}
	}
	if page.next.hasReached(*b.backlogEnd) {
		b.repair = b.inspection
		b.backlogEnd = nil
		return nil
	}
	b.repair = page.next
	b.admitBatch(ctx, int(page.cost))
	b.countRepaired(Amount{TraversalCost: page.cost})
	return nil
}

// startScan starts a scan that finds the records which the repair queue had no room for.
func (b *Rebuilder) startScan() error {
	b.markIncomplete()
	b.inspection = traversal{}
	b.repair = traversal{}
	if err := b.savePosition(); err != nil {
		return err
	}
	b.Queue.ClearOverflow(repairqueue.Extents)
	return nil
}

func (b *Rebuilder) savePosition() error {
	if b.repair == b.saved {
		return nil
	}
	if err := b.SaveState(rebuildStateName, b.repair.encode()); err != nil {
		return err
	}
	b.saved = b.repair
	return nil
}
