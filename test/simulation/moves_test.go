package simulation

import (
	"context"
	"slices"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/base/clock"
	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
)

// The seeds from firstMoveSeed to firstHardwareSeed, and some later ones, move slots during their faults.
const firstMoveSeed = 1_000_000

// movePlan is the part of a scenario that changes the layout.
type movePlan struct {
	// addedDisksPerServer is 0, or the disk count of each of DiskCount further servers.
	addedDisksPerServer int
	// retiredGroup is 0 for the first servers, 1 for the added ones, and -1 for none.
	retiredGroup    int
	maxMoveInterval time.Duration
	// lagProbability is the chance that a server receives a layout late.
	lagProbability float64
	schedule       *moveSchedule // nil for none
}

func (s *scenario) addMoves(random generator) {
	s.moves = &movePlan{
		retiredGroup:    -1,
		maxMoveInterval: random.drawDuration(500*time.Millisecond, 5*time.Second),
		lagProbability:  drawElement(random, 0, 0.05, 0.3),
	}
	s.faultDuration += 10 * time.Second
	s.hasExtents = s.hasExtents || random.drawBool(0.3)
	schedules := listMoveSchedules()
	moveScheduleIndex := random.IntN(3 * len(schedules))
	if *forcedSchedule != "" {
		moveScheduleIndex = findForcedMoveSchedule()
	}
	if moveScheduleIndex >= 0 && moveScheduleIndex < len(schedules) {
		s.moves.schedule = &schedules[moveScheduleIndex]
		s.moves.addedDisksPerServer = 1
		s.disksPerServer = 1
		s.groupCount = 12
		return
	}
	if s.scheduleIndex < len(listSchedules()) {
		// The other schedules assume that each server has a disk in every set.
		s.disksPerServer = drawElement(random, 2, 2, 3)
		return
	}
	s.moves.addedDisksPerServer = drawElement(random, 1, 1, 2)
	s.moves.retiredGroup = drawElement(random, -1, 0, 0, 1)
}

func findForcedMoveSchedule() int {
	return slices.IndexFunc(listMoveSchedules(), func(s moveSchedule) bool { return s.name == *forcedSchedule })
}

// getLayout returns the newest layout that any server has seen.
func (c *cluster) getLayout() *topology.Topology { return c.layout.Current() }

// listSets returns the sets in which h has a disk.
func (c *cluster) listSets(h *host) []int { return c.getLayout().ListServerSets(h.index) }

// followLayouts records the layouts that p receives, and delays some of them while p continues to serve.
func (c *cluster) followLayouts(p *process, tracker *topology.Tracker) {
	random := c.random.forkGenerator()
	tracker.AddPreparer(func(layout *topology.Topology) {
		if c.layout.Install(layout) {
			c.recordLayout(layout)
			offerEvent(c.layoutChanges, p.host.index)
		}
		// The Tracker's mutex is held, and a goroutine that waits for a mutex stops the standard virtual clock.
		mayLag := hasProcessClocks && c.hasRandomMoves.Load() && !c.isRecovering.Load() && layout.Epoch > topology.InitialEpoch
		if mayLag && random.drawBool(c.plan.moves.lagProbability) {
			c.addCount("delayedLayouts", 1)
			clock.Sleep(p.lifetime, random.drawDuration(10*time.Millisecond, 6*time.Second))
		}
		for p.host.maxEpoch.Load() != 0 && layout.Epoch > p.host.maxEpoch.Load() && p.lifetime.Err() == nil {
			time.Sleep(statusInterval)
		}
	})
}

func (c *cluster) recordLayout(layout *topology.Topology) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.installedLayouts = append(c.installedLayouts, layout)
}

// hasLeftSet reports whether key was foreign to its set in any layout after epoch.
func (c *cluster) hasLeftSet(key record.Key, epoch uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.installedLayouts, func(layout *topology.Topology) bool {
		if layout.Epoch <= epoch {
			return false
		}
		role, _ := key.FindRole(layout)
		return role == protocol.Foreign
	})
}

// prepareMoves stores objects in the scenario's first format, finalizes the upgrade, and adds stopped servers.
func (c *client) prepareMoves() {
	for _, key := range c.listKeys(0) {
		c.putObject(key)
	}
	if c.plan.formatVersion != format.Newest && c.finalizeUpgrade() != nil || c.plan.moves.addedDisksPerServer == 0 {
		return
	}
	grown, request := testnode.GrowConfig(c.t, c.config, c.plan.DiskCount, c.plan.moves.addedDisksPerServer)
	_, err := callServer(c, "AddServers", func(ctx context.Context, gateway *process) (admin.ResizePlan, error) {
		return gateway.Admin.AddServers(ctx, request)
	})
	if err != nil {
		return
	}
	c.config = grown
	for index := request.FirstID; index < len(grown.Servers); index++ {
		h := &host{index: index, address: grown.Servers[index].PeerAddress}
		c.hosts = append(c.hosts, h)
		c.formatHost(h)
	}
}

// shuffleSlots moves the slots of the workload to random sets. The plan
// would move each only once, and never while an earlier move is running.
func (c *client) shuffleSlots() {
	for clock.Sleep(c.lifetime, c.random.drawDuration(100*time.Millisecond, c.plan.moves.maxMoveInterval)) {
		if !c.hasRandomMoves.Load() {
			continue
		}
		key := *c.latestKey.Load()
		if c.random.drawBool(0.5) {
			c.startBurst(key, c.random.drawDuration(c.plan.link.Delay, 10*c.plan.link.Delay+c.plan.maxFsyncLatency), true)
		}
		if c.moveSlots(key) == nil && c.random.drawBool(0.5) {
			c.startBurst(key, c.random.drawDuration(time.Millisecond, time.Second), false)
		}
	}
}

func (c *client) moveSlots(key objectKey) error {
	_, err := callServer(c, "StartMove", func(ctx context.Context, gateway *process) (*topology.Topology, error) {
		return gateway.LayoutRecord.Update(ctx, func(draft *topology.Topology) error { return c.startMove(draft, key) })
	})
	return err
}

// startMove moves the workload's slots that are in the set of key.
func (w *workload) startMove(draft *topology.Topology, key objectKey) error {
	source := draft.LocateSet(key.getBucket(), key.String())
	var slots []topology.Slot
	for _, moved := range w.listKeys(temporaryGroup) {
		slots = append(slots, draft.LocateSlot(moved.getBucket(), moved.String()), draft.LocateSlot(moved.getBucket(), ""))
	}
	slots = slices.DeleteFunc(slots, func(slot topology.Slot) bool {
		return draft.GetSlotOwner(slot) != source || draft.FindMove(slot) != nil
	})
	destinations := slices.DeleteFunc(draft.ListServingSets(), func(set int) bool { return set == source || draft.Sets[set].State != topology.Active })
	if len(slots) == 0 || len(destinations) == 0 {
		return topology.ErrUnchanged
	}
	return draft.StartMove(source, destinations[int(draft.Epoch)%len(destinations)], slots)
}

func (c *client) retireGroup() error {
	var request admin.RemoveRequest
	for offset := range c.plan.DiskCount {
		request.Servers = append(request.Servers, topology.FormatServerName(c.plan.moves.retiredGroup*c.plan.DiskCount+offset))
	}
	_, err := callServer(c, "RemoveServers", func(ctx context.Context, gateway *process) (admin.ResizePlan, error) {
		return gateway.Admin.RemoveServers(ctx, request)
	})
	return err
}

// retireDuringFaults starts at a random time, and retries until it succeeds or the workload ends.
func (c *client) retireDuringFaults() {
	delay := c.random.drawDuration(time.Second, c.plan.faultDuration)
	for clock.Sleep(c.lifetime, delay) && (c.getLayout().HasSets(topology.Joining) || c.retireGroup() != nil) {
		delay = 500 * time.Millisecond
	}
}

// waitUntilSettled reports whether all moves end in a cluster without active faults.
func (in *injector) waitUntilSettled() bool {
	isSettled := func(status *health.ClusterStatus) bool {
		in.replaceUnreadableDisks(status)
		return isHealthy(status) && status.Layout.Settled && status.Layout.Epoch == in.getLayout().Epoch
	}
	// An update whose server crashed may be known to no server yet.
	operator := in.load.newClient()
	operator.mustSucceed = true
	_, err := operator.republishLayout()
	return err == nil && in.waitForStatus(isSettled)
}

func (c *client) republishLayout() (*topology.Topology, error) {
	return callServer(c, "RefreshLayout", func(ctx context.Context, gateway *process) (*topology.Topology, error) {
		return gateway.LayoutRecord.Update(ctx, func(*topology.Topology) error { return nil })
	})
}

// finishMoves waits until all data has moved, and then switches the retired servers off.
func (in *injector) finishMoves() bool {
	if !in.waitUntilSettled() {
		return false
	}
	in.addCount("layoutEpochs", int(in.getLayout().Epoch))
	for _, h := range in.hosts {
		if in.isRetired(h) {
			in.addCount("retiredServers", 1)
			in.crashHost(h, 0)
		}
	}
	return in.checkHealthy()
}

func (c *cluster) isRetired(h *host) bool {
	return c.getLayout().Servers[h.index].State == topology.Retired
}

// listGroup returns the hosts that share their sets with h.
func (c *cluster) listGroup(h *host) []*host {
	return c.hosts[h.index-h.index%c.plan.DiskCount:][:c.plan.DiskCount]
}
