package simulation

import (
	"context"
	"slices"
	"time"

	"skerry/internal/format/revisioned"
)

// schedule is a sequence of faults and requests that random choices reach too rarely.
// It starts on a healthy cluster, and the workload continues beside it.
type schedule struct {
	name string
	run  func(*injector)
}

func listSchedules() []schedule {
	return []schedule{
		{name: "stalledGateway", run: (*injector).stallGateway},
		{name: "stalledHolder", run: (*injector).stallHolder},
		{name: "slowWrite", run: (*injector).overtakeSlowWrite},
		{name: "clientLinkOutage", run: (*injector).delayWritesBeforeGateway},
		{name: "skewedClient", run: (*injector).writeWithSkewedClock},
		{name: "fullSet", run: (*injector).writeToFullSet},
		{name: "returningFailedWrite", run: (*injector).returnWithFailedWrite},
		{name: "replacementAfterPurge", run: (*injector).replaceDisksAfterPurge},
		{name: "replacementDuringCommit", run: (*injector).replaceDiskDuringCommit},
		{name: "replacementDuringUpload", run: (*injector).replaceDiskDuringUpload},
		{name: "readDuringCatchUp", run: (*injector).readDuringCatchUp},
		{name: "isolatedSpeculation", run: (*injector).isolateSpeculativeWrite},
		{name: "hotKey", run: (*injector).overloadKey},
		{name: "transcode", run: (*injector).transcodeDuringFault},
		{name: "memoryRestore", run: (*injector).restoreWithMemory},
		{name: "stalledDecoder", run: (*injector).stallDecoder},
		{name: "crashedDecoder", run: (*injector).crashDecoder},
		{name: "corruptDecoderSource", run: (*injector).corruptDecoderSource},
	}
}

func (in *injector) runSchedule() {
	schedules, index := listSchedules(), in.plan.scheduleIndex
	if in.plan.versions != nil && in.plan.versions.scheduleIndex >= 0 {
		schedules, index = listVersionSchedules(), in.plan.versions.scheduleIndex
	}
	if in.plan.locks != nil && in.plan.locks.hasSchedule {
		schedules, index = []schedule{{name: lateReleaseSchedule, run: (*injector).renewHoldBeforeLateRelease}}, 0
	}
	if in.plan.packs != nil && in.plan.packs.scheduleIndex >= 0 {
		schedules, index = listPackSchedules(), in.plan.packs.scheduleIndex
	}
	if index >= len(schedules) || in.hasViolation() || !in.waitForRecovery() {
		return
	}
	selected := schedules[index]
	in.superviseHosts(0, nil) // notices the hosts that have caught up
	in.logEvent("schedule %s", selected.name)
	in.addCount("schedule."+selected.name, 1)
	selected.run(in)
}

func (in *injector) findHolder(bucket, key string) (holder *host) {
	p := in.listProcesses()[0]
	p.runInProcess(func() { holder = in.hosts[p.Records.FindHolder(p.Objects.LocateObject(bucket, key))] })
	return holder
}

// drawLongDelay returns a delay after which a write must not replace what was written meanwhile.
func (in *injector) drawLongDelay() time.Duration {
	return reorderingLimit + in.random.drawDuration(500*time.Millisecond, 4*time.Second)
}

// stallGateway pauses a gateway, whose proxy keeps the connection open, before or during a write.
func (in *injector) stallGateway() {
	key := drawElement(in.random, in.load.listKeys(0)...)
	delay := in.drawLongDelay()
	writer := in.load.newClient()
	writer.usesProxy = true
	holder := in.findHolder(key.getBucket(), key.String())
	writer.gateway = drawElement(in.random, in.drawGroup(holder, 2)...).process.Load()
	if in.random.drawBool(0.5) {
		in.pauseFor(writer.gateway.host, delay)
	}
	writer.startWrites(key)
	time.Sleep(in.random.drawDuration(time.Microsecond, 8*in.plan.link.Delay+in.plan.maxFsyncLatency))
	in.pauseFor(writer.gateway.host, delay)
	in.overwriteAndRead(key, delay)
}

// stallHolder leaves writes in the queue or the socket buffer of a paused holder. Their clients
// disconnect or their gateway crashes before a failover, so nothing fences them.
func (in *injector) stallHolder() {
	key := drawElement(in.random, in.load.listKeys(0)...)
	delay := in.drawLongDelay()
	hosts := in.drawGroup(in.findHolder(key.getBucket(), key.String()), 2)
	writer := in.load.newClient()
	writer.usesProxy = false
	writer.gateway = hosts[1].process.Load()
	writer.timeout = 50 * time.Millisecond
	writer.startWrites(key)
	time.Sleep(in.random.drawDuration(in.plan.link.Delay/2, 3*in.plan.link.Delay+in.plan.link.Jitter))
	in.pauseFor(hosts[0], delay)
	if in.random.drawBool(0.5) {
		in.crashFor(hosts[1], 0)
	}
	in.overwriteAndRead(key, delay)
}

func (in *injector) overtakeSlowWrite() {
	key := drawElement(in.random, in.load.listKeys(0)...)
	writer := in.load.newClient()
	writer.usesProxy = true
	writer.bodyDelay = in.drawLongDelay()
	writer.startWrites(key)
	if in.random.drawBool(0.5) {
		in.overwriteAndRead(key, writer.bodyDelay)
		return
	}
	// The key is first overwritten between the gateway's check of the slow write and its commit.
	in.load.reservedKey.Store(&key)
	defer in.load.reservedKey.Store(nil)
	in.superviseHosts(writer.bodyDelay-in.random.drawDuration(time.Microsecond, 4*in.plan.link.Delay+in.plan.maxFsyncLatency), nil)
	in.startOverwrites(key)
	in.readRepeatedly(key)
}

// startWrites sends several writes, because some have a condition.
func (c *client) startWrites(key objectKey) {
	for range 3 {
		send := drawElement(c.random, c.putObject, c.putObject, c.deleteObject)
		if c.plan.versions != nil && c.random.drawBool(0.2) {
			send = c.removeVersion
		}
		c.clients.Go(func() { send(key) })
	}
}

// overwriteAndRead writes key just after reorderingLimit, and reads it after the delay of an older write.
func (in *injector) overwriteAndRead(key objectKey, delay time.Duration) {
	endTime := time.Now().Add(delay)
	in.superviseHosts(reorderingLimit+time.Millisecond, nil)
	in.startOverwrites(key)
	in.superviseHosts(time.Until(endTime), nil)
	in.readRepeatedly(key)
}

func (in *injector) startOverwrites(key objectKey) {
	writer := in.load.newClient()
	writer.gateway = in.drawReachableGateway()
	writer.startWrites(key)
}

func (in *injector) readRepeatedly(key objectKey) {
	for range 2 {
		in.load.startBurst(key, 100*time.Millisecond, false)
		in.superviseHosts(500*time.Millisecond, nil)
	}
}

// replaceDisksAfterPurge restarts the whole cluster with empty disks, after a purge and a compaction.
func (in *injector) replaceDisksAfterPurge() {
	operator := in.load.newClient()
	operator.timeout = requestTimeout
	for _, key := range in.load.listKeys(0)[:keysPerGroup] {
		operator.putObject(key)
		operator.deleteObject(key)
		if in.plan.versions != nil {
			operator.removeListedVersions(key, drawElement(in.random, 0.5, 1))
		}
	}
	in.superviseHosts(100*time.Millisecond, nil)
	for set := range in.config.Topology.Sets {
		// A concurrent purge may make this one fail.
		purgedCount, _ := callServer(operator, "Purge", func(ctx context.Context, gateway *process) (int, error) {
			return gateway.Replicas.Purge(ctx, set, func(revisioned.Record) bool { return true })
		})
		in.addCount("purgedTombstones", purgedCount)
	}
	in.superviseHosts(3*in.plan.checkpointInterval, nil)
	hosts := in.drawGroup(drawElement(in.random, in.hosts...), len(in.hosts))
	in.cutPower(nil)
	in.wipeServers(hosts[0])
	hasBadSectors := func(h *host) bool { return len(h.badSectors.List()) > 0 }
	if in.plan.DiskCount < 4*in.plan.ParityCount || slices.ContainsFunc(hosts, hasBadSectors) {
		in.waitForRecovery()
		return
	}
	// Any write quorum of such a set must recover without the other servers.
	stopped := hosts[in.plan.WriteQuorum():]
	for _, h := range stopped {
		in.faults[h.index].restartTime = time.Now().Add(2 * recoveryTimeout)
	}
	isNotVoting := func(h *host) bool { return h.process.Load() == nil || !in.isVoting(h.process.Load()) }
	if !in.superviseUntil(recoveryTimeout, func() bool { return !slices.ContainsFunc(hosts[:in.plan.WriteQuorum()], isNotVoting) }) {
		in.reportViolation("recovery: a write quorum does not vote after timeout=%v without the other servers", recoveryTimeout)
	}
	for _, h := range stopped {
		in.faults[h.index].restartTime = in.recordFaultEnd(0)
	}
}

// readDuringCatchUp lets a holder miss a write, and then validate its cached revision
// with the only server that it reaches, which has joined its set with an empty disk.
func (in *injector) readDuringCatchUp() {
	key := drawElement(in.random, in.load.listKeys(0)...)
	hosts := in.drawGroup(in.findHolder(key.getBucket(), key.String()), len(in.hosts))
	holder, wiped, others := hosts[0], hosts[1], hosts[2:]
	if in.selectDamageTarget(wiped) != wiped {
		return
	}
	reader := in.load.newClient()
	reader.gateway = holder.process.Load()
	reader.statObject(key)
	in.changeLinks(listLinks(hosts[1:], hosts[:1]), 3*time.Second, in.network.SetBlackhole)
	writer := in.load.newClient()
	writer.gateway = others[0].process.Load()
	writer.timeout = time.Second
	writer.putObject(key)

	in.crashFor(wiped, 0)
	in.faults[wiped.index].hasLostData = true
	in.wipeHost(wiped, &in.faults[wiped.index])
	in.startHost(wiped)
	in.network.SetBlackhole(wiped.address, holder.address, false)
	in.addDelay(listLinks(others, hosts[1:2]), time.Second, 10*time.Millisecond)
	in.superviseUntil(time.Second, func() bool { return wiped.process.Load().getReplicaStatus(0).Joined })
	reader.statObject(key)
}

// transcodeDuringFault replaces the extents of a large object by smaller copies, during a random fault and a burst of requests.
func (in *injector) transcodeDuringFault() {
	key := objectKey{group: in.plan.groupCount - 1}
	operator := in.load.newClient()
	operator.timeout = requestTimeout
	operator.gateway = in.drawReachableGateway()
	in.hasAuditedExtent = true
	operator.putContent(key, min(in.plan.DiskCount<<19, 5<<20))
	in.load.clients.Go(func() {
		_, _ = callServer(operator, "TranscodeObject", func(ctx context.Context, gateway *process) (struct{}, error) {
			name := gateway.Objects.LocateObject(key.getBucket(), key.String()).Name
			return struct{}{}, gateway.References.TranscodeObject(ctx, name, func(context.Context, int64) { in.addCount("transcodedPieces", 1) })
		})
	})
	time.Sleep(in.random.drawDuration(in.plan.link.Delay, 30*in.plan.link.Delay+4*in.plan.maxFsyncLatency))
	in.load.startBurst(key, 0, in.random.drawBool(0.5))
	kind := drawElement(in.random, listFaultKinds()...)
	in.injectFault(kind, drawElement(in.random, operator.gateway.host, drawElement(in.random, in.hosts...)))
	in.load.startBurst(key, time.Until(in.newestFaultEnd), false)
}

// restoreWithMemory takes a snapshot of a running virtual machine, reboots the machine,
// and later restores the snapshot. The old process continues, with its old disks.
func (in *injector) restoreWithMemory() {
	key := *in.load.latestKey.Load()
	holder := in.findHolder(key.getBucket(), key.String())
	h := in.selectDamageTarget(drawElement(in.random, in.drawGroup(holder, 2)...))
	state := &in.faults[h.index]
	saved := h.process.Load()
	savedFS := h.fs
	savedSectors := h.badSectors
	h.fs = h.cloneSyncedData()
	h.badSectors = copyBadSectors(savedSectors)
	state.hasLostData = true // The saved process may acknowledge a write before it stops.
	in.pauseFor(h, in.random.drawDuration(500*time.Millisecond, 8*time.Second))
	saved.dialFaultCount.Add(1)
	saved.listener.replaceInner(nil)
	in.startHost(h)

	in.load.startBurst(key, time.Until(state.resumeTime)/2, true)
	in.superviseHosts(time.Until(state.resumeTime), nil)

	in.crashHost(h, 0)
	in.resetConnections(h)
	in.logEvent("restore server=%d with its memory", h.index)
	h.fs = savedFS
	h.badSectors = savedSectors
	saved.listener.replaceInner(in.openListener(h))
	saved.dialFaultCount.Add(-1)
	h.process.Store(saved)
	state.hasLostData = true
	state.restoredProcess = saved
	user := in.load.newClient()
	user.gateway = saved
	in.load.clients.Go(func() { drawElement(user.random, user.getObject, user.listOneKey, user.putObject)(key) })
	in.load.startBurst(key, 0, in.random.drawBool(0.3))
	in.superviseHosts(time.Second, nil)
}
