package heal

import (
	"context"
	"sync"

	"skerry/internal/storage/disk"
)

// healer owns the background tasks of one attached disk.
type healer struct {
	*localDisk
	queue      *repairQueue
	repairer   *repairer
	follower   *follower
	sweeper    *sweeper
	collector  *collector
	maintainer *maintainer
	rates      rateMeter

	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func startHealer(options Options, store *disk.Store, requests *sweepRequests) *healer {
	identity := store.Identity()
	options.Logger = options.Logger.With("set", identity.Set)
	local := &localDisk{Options: options, store: store, set: identity.Set, position: identity.Position}
	ctx, cancel := context.WithCancel(context.Background())
	h := &healer{localDisk: local, cancel: cancel, queue: loadRepairQueue(local)}
	h.repairer = &repairer{localDisk: local, queue: h.queue}
	h.collector = newCollector(local)
	finder := newGarbageFinder(h.collector)
	h.follower = newFollower(h.repairer, finder.observeChanges)
	h.sweeper = newSweeper(h.repairer, requests)
	h.maintainer = &maintainer{localDisk: local}

	for name, step := range map[string]taskStep{
		"extent healing":     h.follower.runStep,
		"repair queue":       h.repairer.runQueueStep,
		"scheduled sweep":    h.sweeper.runScheduledStep,
		"on-demand sweep":    h.sweeper.runRequestedStep,
		"garbage search":     finder.runChangesStep,
		"garbage scan":       finder.runScanStep,
		"garbage collection": h.collector.runStep,
		"upload expiry":      h.maintainer.runExpiryStep,
		"tombstone purge":    h.maintainer.runPurgeStep,
		"rate measurement":   h.runRateStep,
	} {
		h.tasks.Go(func() { local.runTask(ctx, name, step) })
	}
	return h
}

func (h *healer) stop() {
	h.cancel()
	h.tasks.Wait()
}
