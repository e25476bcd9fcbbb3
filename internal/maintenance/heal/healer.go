package heal

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/base/worker"
	"skerry/internal/maintenance/erase"
	"skerry/internal/maintenance/gc"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/pack"
	"skerry/internal/maintenance/repair"
	"skerry/internal/maintenance/sweep"
	"skerry/internal/maintenance/transcode"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 4 * time.Second
)

// healer owns the background tasks of one attached disk.
type healer struct {
	*local.Disk
	rebuilder *repair.Rebuilder
	sweeper   *sweep.Sweeper
	collector *gc.Collector
	expirer   *gc.Expirer
	eraser    *erase.Eraser
	packer    *pack.Packer

	packDamage *pack.DamageReport

	// failures belong to the tasks that find or repair damage. The others affect only free space.
	failures []*worker.Failure

	progressMutex sync.Mutex // keeps the samples of concurrent callers in order
	progress      progressTracker
	lastIdle      facts
	isRebuild     bool
	// isResumingRebuild is set from the start of a disk with an unfinished rebuild until its backlog is known.
	isResumingRebuild atomic.Bool

	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func startHealer(d *local.Disk, settings Settings, requests *sweep.Requests) *healer {
	ctx, cancel := context.WithCancel(context.Background())
	repairer := repair.NewRepairer(d)
	collector := gc.NewCollector(d, settings.GarbageGrace)
	finder := gc.NewFinder(collector)
	// The last third of the limit is for finding a dead member, for outages and for garbage collection.
	settings.Packs.MaxDeadAge = cmp.Or(settings.Packs.MaxDeadAge, settings.ErasureLimit/3*2)
	packer := pack.New(d, settings.Packs)
	stored := loadProgress(d.Store)
	h := &healer{
		Disk:      d,
		rebuilder: repair.NewRebuilder(repairer, finder.ObserveChanges),
		sweeper:   sweep.NewSweeper(repairer, settings.SweepCycle, requests),
		collector: collector,
		expirer:   &gc.Expirer{Disk: d, UploadExpiry: settings.UploadExpiry, TombstoneAge: settings.TombstoneAge},
		eraser:    erase.New(repairer, packer, finder, settings.ErasureLimit),
		packer:    packer,
		progress:  progressTracker{doneCost: stored.GetDoneCost()},
		isRebuild: stored.IsRebuild,
		cancel:    cancel,
	}
	h.isResumingRebuild.Store(stored.IsRebuild)
	h.packDamage = pack.NewDamageReport(h.packer)
	transcodePolicy := transcode.DefaultPolicy()
	transcodePolicy.GarbageGrace = settings.GarbageGrace
	for _, task := range []worker.Task{
		{Name: "extent healing", Owner: fair.Repair, Step: h.rebuilder.RunStep, Wakeup: h.rebuilder.Wakeup, Failure: h.trackFailure()},
		{Name: "extent healing in physical order", Owner: fair.Repair, Step: h.rebuilder.RunPhysicalStep, Wakeup: h.rebuilder.PhysicalWakeup},
		{Name: "repair queue", Owner: fair.Repair, Step: repairer.RunQueueStep, Failure: h.trackFailure()},
		{Name: "scheduled sweep", Owner: fair.Sweep, Step: h.sweeper.RunScheduledStep, Failure: h.trackFailure()},
		{Name: "on-demand sweep", Owner: fair.Sweep, Step: h.sweeper.RunRequestedStep, Wakeup: requests.Wakeup, Failure: h.trackFailure()},
		{Name: "sweep after a queue overflow", Owner: fair.Sweep, Step: h.sweeper.RunOverflowStep, Failure: h.trackFailure()},
		{Name: "garbage search", Owner: fair.Collection, Step: finder.RunChangesStep},
		{Name: "garbage scan", Owner: fair.Collection, Step: finder.RunScanStep},
		{Name: "search for moved extents", Owner: fair.Collection, Step: gc.NewForeignFinder(finder).RunStep},
		{Name: "garbage collection", Owner: fair.Collection, Step: collector.RunStep},
		{Name: "transcoding", Step: transcode.New(d, transcodePolicy).RunStep},
		{Name: "packing", Owner: fair.Move, Step: h.packer.RunPackingStep},
		{Name: "compaction of packs", Owner: fair.Move, Step: h.packer.RunCompactionStep},
		{Name: "members of damaged packs", Owner: fair.Repair, Step: h.packDamage.RunStep, Wakeup: h.packDamage.Wakeup},
		{Name: "upload expiry", Owner: fair.Expiry, Step: h.expirer.RunExpiryStep},
		{Name: "tombstone purge", Owner: fair.Purge, Step: h.expirer.RunPurgeStep},
		{Name: "erasure of log segments", Owner: fair.System, Step: h.eraser.RunLogStep},
		{Name: "search for superseded revisions", Owner: fair.Collection, Step: h.eraser.RunRecordStep},
		{Name: "requested erasure", Step: h.eraser.ServeRequests},
		{Name: "state of the set", Step: d.RunSetStateStep},
		{Name: "progress measurement", Step: h.runProgressStep},
	} {
		task.Step = h.stopOnDiskFailure(task.Step)
		task.Backoff = clock.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
		task.Logger = d.Logger
		h.tasks.Go(func() { task.Run(ctx) })
	}
	return h
}

func (h *healer) hasLargeBacklog() bool {
	if h.isResumingRebuild.Load() && !h.rebuilder.GetStatus().IsBehind {
		h.isResumingRebuild.Store(false)
	}
	return h.isResumingRebuild.Load() || h.rebuilder.HasLargeBacklog()
}

func (h *healer) trackFailure() *worker.Failure {
	failure := &worker.Failure{}
	h.failures = append(h.failures, failure)
	return failure
}

// findStallCause returns "" unless a sweep or a repair keeps failing.
func (h *healer) findStallCause() string {
	for _, failure := range h.failures {
		if err := failure.GetError(); err != nil {
			return err.Error()
		}
	}
	return ""
}

func (h *healer) stopOnDiskFailure(step worker.Step) worker.Step {
	return func(ctx context.Context) (time.Duration, error) {
		if err := h.Store.Err(); err != nil {
			h.cancel()
			return 0, err
		}
		return step(ctx)
	}
}

func (h *healer) stop() {
	h.cancel()
	h.Store.WaitForUsers(func() {
		h.tasks.Wait()
		if err := h.Queue.Save(); err != nil {
			h.Logger.Debug("the latest damage reports were not saved", "error", err)
		}
	})
}
