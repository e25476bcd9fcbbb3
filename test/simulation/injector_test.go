package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/heal"
)

const supervisionInterval = 5 * time.Millisecond

// hostFaults is what the injector has done to one host.
type hostFaults struct {
	restartTime, resumeTime time.Time
	snapshots               []*vfs.MemFS
	// hasLostData lasts from a wipe, rollback or declaration of loss until the disks have caught up.
	hasLostData bool
	// restoredProcess was restored with its memory, and still reports the state from before the loss.
	restoredProcess *process
	// hasBitRot also covers bad sectors. It lasts until a wipe, because the damage may be found at any later time.
	hasBitRot bool
	// isBeingCopied lasts from the start of a hardware move until its new machine starts.
	isBeingCopied bool
}

func (f *hostFaults) isDamaged() bool { return f.hasLostData || f.hasBitRot || f.isBeingCopied }

// injector injects faults within the fault model: any number of servers may be
// slow, unreachable or down, but at most ParityCount of a set are damaged at a time.
type injector struct {
	*cluster
	load   *workload
	faults []hostFaults // by host
	// hasAuditedExtent is set once a schedule has written an extent, which the workload may never do.
	hasAuditedExtent bool
	// activeFaults ends when all faults stop.
	activeFaults context.Context
	// newestFaultEnd is when the newest fault ends, and lastFaultEnd when all have ended.
	newestFaultEnd, lastFaultEnd time.Time
	// fullReportEnd is the time from which no holder takes a filled disk for full.
	fullReportEnd time.Time

	hardwareMove      *hardwareMove // nil if none is running
	hardwareMoveCount int
}

// injectFaults returns after the scenario's faultDuration, with every host running and no fault active.
func (in *injector) injectFaults() {
	var stopFaults context.CancelFunc
	in.activeFaults, stopFaults = context.WithCancel(context.Background())
	in.superviseHosts(time.Second, nil)
	for _, h := range in.hosts {
		in.takeSnapshot(h)
	}
	firstDuration := time.Duration(in.random.Float64() * float64(in.plan.faultDuration))
	in.injectRandomFaults(firstDuration)
	if in.plan.moves != nil && in.plan.moves.schedule != nil {
		in.runMoveSchedule()
	} else {
		in.runSchedule()
	}
	in.injectRandomFaults(in.plan.faultDuration - firstDuration)
	stopFaults()
	for index := range in.faults {
		in.faults[index].restartTime = time.Time{}
	}
	// Ending a pause early would move a frozen clock backwards.
	for _, state := range in.faults {
		in.superviseHosts(time.Until(state.resumeTime), nil)
	}
	in.waitForClientBacklog()
	in.superviseHosts(min(spaceReportDelay, time.Until(in.fullReportEnd)), nil)
	in.superviseHosts(supervisionInterval, nil)
}

func (in *injector) injectRandomFaults(duration time.Duration) {
	kinds := listFaultKinds()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline) && !in.hasViolation(); {
		in.superviseHosts(in.random.drawDuration(20*time.Millisecond, in.plan.maxFaultInterval), nil)
		in.takeSnapshot(drawElement(in.random, in.hosts...))
		kind, target := kinds[in.random.drawIndex(in.plan.faultWeights)], in.waitForTrigger()
		if in.plan.movesHardware && in.completeHardwareMove() && in.random.drawBool(0.7) {
			in.startHardwareMove(drawElement(in.random, target, drawElement(in.random, in.hosts...)))
		}
		in.injectFault(kind, target)
		key := *in.load.latestKey.Load()
		if in.random.drawBool(0.5) {
			in.load.startBurst(key, 0, true)
		}
		if in.random.drawBool(0.7) {
			in.load.startBurst(key, time.Until(in.newestFaultEnd), in.random.drawBool(0.3))
		}
		if in.random.drawBool(0.05) {
			in.waitForRecovery()
		}
	}
	in.waitForHardwareMove()
}

func (in *injector) injectFault(kind faultKind, target *host) {
	in.logEvent("fault %s server=%d", kind.name, target.index)
	in.addCount("fault."+kind.name, 1)
	kind.inject(in, target)
}

// waitForRecovery lets the active faults end, and reports whether the cluster becomes healthy.
func (in *injector) waitForRecovery() bool {
	in.isRecovering.Store(true)
	defer in.isRecovering.Store(false)
	in.waitForHardwareMove()
	in.superviseHosts(max(0, time.Until(in.lastFaultEnd))+2*supervisionInterval, nil)
	return in.checkHealthy()
}

// waitForTrigger waits for a moment at which a fault is likely to matter, and returns the host concerned.
func (in *injector) waitForTrigger() *host {
	if in.plan.moves != nil && in.random.drawBool(0.4) {
		// The server that publishes a layout is usually the mover.
		if publisher := in.superviseHosts(time.Second, in.layoutChanges); publisher != nil {
			time.Sleep(in.random.drawDuration(time.Microsecond, 20*in.plan.link.Delay+4*in.plan.maxFsyncLatency))
			return drawElement(in.random, publisher, drawElement(in.random, in.hosts...))
		}
	}
	if events := drawElement(in.random, nil, in.fsyncStarts, in.writeStarts, in.writeStarts, in.acknowledgments, in.acknowledgments); events != nil {
		if target := in.superviseHosts(time.Second, events); target != nil {
			if events == in.writeStarts {
				// A write takes up to four round trips and one fsync.
				time.Sleep(time.Duration(in.random.Int64N(int64(8*in.plan.link.Delay + 4*in.plan.link.Jitter))))
			}
			return target
		}
	}
	return drawElement(in.random, in.hosts...)
}

// superviseHosts restarts and resumes hosts when they are due, for duration or until events names a host.
func (in *injector) superviseHosts(duration time.Duration, events <-chan int) *host {
	for deadline := time.Now().Add(duration); ; {
		// A pass can take virtual time. The last must begin after the deadline, so that it starts every host that was due by then.
		isLastPass := !time.Now().Before(deadline)
		for _, h := range in.hosts {
			in.superviseHost(h, &in.faults[h.index])
		}
		if isLastPass {
			return nil
		}
		select {
		case index := <-events:
			return in.hosts[index]
		case <-time.After(min(supervisionInterval, time.Until(deadline))):
		}
	}
}

func (in *injector) superviseHost(h *host, state *hostFaults) {
	switch p := h.process.Load(); {
	case p == nil:
		if !time.Now().Before(state.restartTime) {
			in.startHost(h)
		}
	case p.isPaused.Load():
		if !time.Now().Before(state.resumeTime) {
			in.logEvent("resume server=%d", h.index)
			p.isPaused.Store(false)
			p.latestPause.Load().endTime.Store(int64(in.getElapsed()))
			p.resumeGoroutines()
			in.network.Resume(h.address)
		}
	case p == state.restoredProcess:
		if !in.isVoting(p) {
			state.restoredProcess = nil
		}
	case state.hasLostData && in.hasCaughtUp(p):
		in.logEvent("caught up server=%d", h.index)
		state.hasLostData = false
	}
}

// superviseUntil reports whether isReached became true within timeout.
func (in *injector) superviseUntil(timeout time.Duration, isReached func() bool) bool {
	for deadline := time.Now().Add(timeout); !isReached(); in.superviseHosts(supervisionInterval, nil) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// getReplicaStatus requires that p is not paused. The status reads the stall.Monitor of p,
// which would take the difference between the global clock and that of p for a stall.
func (p *process) getReplicaStatus(set int) (status replica.Status) {
	p.runInProcess(func() { status = p.Replicas.Status(set) })
	return status
}

func (in *injector) isVoting(p *process) bool {
	for _, set := range in.listSets(p.host) {
		if !p.getReplicaStatus(set).Voting {
			return false
		}
	}
	return true
}

// hasCaughtUp trusts the server's own report, as an operator would before replacing the next disk.
func (in *injector) hasCaughtUp(p *process) bool {
	for _, set := range in.listSets(p.host) {
		status := p.getReplicaStatus(set)
		if !status.Voting || status.QueuedCount > 0 {
			return false
		}
		var phase heal.Phase
		p.runInProcess(func() { phase = p.Healer.Status(set).Phase })
		if (in.plan.hasExtents || in.hasAuditedExtent) && phase != heal.PhaseIdle {
			return false
		}
	}
	return true
}

func (in *injector) takeSnapshot(h *host) {
	if p := h.process.Load(); p == nil || !p.isPaused.Load() {
		state := &in.faults[h.index]
		state.snapshots = append(state.snapshots, h.cloneSyncedData())
		in.logEvent("snapshot server=%d index=%d", h.index, len(state.snapshots)-1)
	}
}

// selectDamageTarget returns preferred if the fault model allows damaging it, or else a host that is already damaged.
func (in *injector) selectDamageTarget(preferred *host) *host {
	var damaged []*host
	for _, h := range in.listGroup(preferred) {
		if h != preferred && in.faults[h.index].isDamaged() {
			damaged = append(damaged, h)
		}
	}
	if len(damaged) < in.plan.ParityCount {
		return preferred
	}
	return drawElement(in.random, damaged...)
}

// drawFaultDuration covers both sides of every protocol timeout.
func (in *injector) drawFaultDuration() time.Duration {
	return in.random.drawDuration(drawElement(in.random, 10*time.Millisecond, 300*time.Millisecond), 12*time.Second)
}

func (in *injector) recordFaultEnd(duration time.Duration) time.Time {
	end := time.Now().Add(duration)
	if in.newestFaultEnd = end; end.After(in.lastFaultEnd) {
		in.lastFaultEnd = end
	}
	return end
}

// undoAfter calls undo after duration, or when all faults stop.
func (in *injector) undoAfter(duration time.Duration, undo func()) {
	in.recordFaultEnd(duration)
	in.background.Go(func() {
		select {
		case <-time.After(duration):
		case <-in.activeFaults.Done():
		}
		undo()
	})
}

// drawGroup returns first and count-1 other hosts of its sets. These are often its successors, which it asks first.
func (in *injector) drawGroup(first *host, count int) []*host {
	group := []*host{first}
	members := in.listGroup(first)
	distances := in.random.Perm(len(members) - 1)
	if in.random.drawBool(0.5) {
		slices.Sort(distances)
	}
	for _, distance := range distances[:count-1] {
		group = append(group, members[(first.index+1+distance)%len(members)])
	}
	return group
}
