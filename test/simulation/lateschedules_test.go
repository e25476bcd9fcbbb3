package simulation

import (
	"slices"
	"time"
)

const (
	// maxRetransmissionDelay bounds how long after the end of a link outage a request arrives.
	maxRetransmissionDelay = 2 * time.Second
	// maxOverwriteDelay keeps a schedule short if clocks are so wrong that the bound on late writes is minutes.
	maxOverwriteDelay = 20 * time.Second
)

// cutClientLinks delays the requests for target, or for all servers as an outage before their proxy does.
func (in *injector) cutClientLinks(target *host) {
	in.cutClientLinksFor(drawElement(in.random, []*host{target}, []*host{target}, in.hosts), in.drawFaultDuration())
}

// cutClientLinksFor holds the requests for hosts in the clients' TCP buffers, from which they are delivered after duration.
func (in *injector) cutClientLinksFor(hosts []*host, duration time.Duration) {
	in.recordFaultEnd(duration)
	for _, h := range hosts {
		in.logEvent("cut client links server=%d duration=%v", h.index, duration)
		h.clientOutageEnd.Store(max(h.clientOutageEnd.Load(), int64(in.getElapsed()+duration)))
	}
}

// waitForClientBacklog returns once every request that a link outage has delayed is delivered.
func (in *injector) waitForClientBacklog() {
	for _, h := range in.hosts {
		if outageEnd := time.Duration(h.clientOutageEnd.Load()); outageEnd > 0 {
			in.superviseHosts(outageEnd+maxRetransmissionDelay-in.getElapsed(), nil)
		}
	}
}

// drawReachableGateway returns a server that answers a client now.
func (in *injector) drawReachableGateway() *process {
	return drawElement(in.random, slices.DeleteFunc(in.listProcesses(), func(p *process) bool {
		return p.isPaused.Load() || time.Duration(p.host.clientOutageEnd.Load()) > in.getElapsed()
	})...)
}

// delayWritesBeforeGateway lets clients time out during a link outage. Their
// writes arrive after the key was written through another gateway.
func (in *injector) delayWritesBeforeGateway() {
	key := drawElement(in.random, in.load.listKeys(0)...)
	writer := in.load.newClient()
	writer.gateway = in.drawReachableGateway()
	writer.timeout = reorderingLimit
	writer.clockSkew = drawElement(in.random, 0, drawClientClockSkew(in.random))
	overwriteDelay := reorderingLimit + in.getMajorityClockError()
	if writer.clockSkew < maxOverwriteDelay {
		overwriteDelay += max(0, writer.clockSkew)
	}
	overwriteDelay = min(overwriteDelay, maxOverwriteDelay)
	duration := overwriteDelay + in.random.drawDuration(200*time.Millisecond, 15*time.Second)
	in.cutClientLinksFor([]*host{writer.gateway.host}, duration)
	writer.startWrites(key)
	in.superviseHosts(overwriteDelay-reorderingLimit, nil)
	in.overwriteAndRead(key, duration-overwriteDelay+reorderingLimit)
}

// writeWithSkewedClock requires a client with a wrong clock to replace revisions that were just written.
func (in *injector) writeWithSkewedClock() {
	key := drawElement(in.random, in.load.listKeys(0)...)
	writer := in.load.newClient()
	writer.clockSkew = drawClientClockSkew(in.random)
	writer.timeout = reorderingLimit
	writer.mustBeAdmitted = true
	for range 6 {
		drawElement(in.random, writer.putObject, writer.putObject, writer.deleteObject)(key)
		in.superviseHosts(in.random.drawDuration(time.Millisecond, 4*time.Second), nil)
	}
}

// hasFinality reports whether the sets are large enough for finalityLimit to hold.
func (s *scenario) hasFinality() bool { return s.DiskCount >= 4*s.ParityCount }

// returnWithFailedWrite lets a write reach only some disks, and removes its holder and up to ParityCount-1 of
// them. Reads return the older revision for finalityLimit, and must still do so when those servers are back.
func (in *injector) returnWithFailedWrite() {
	key := objectKey{group: in.plan.groupCount - 1, index: keysPerGroup - 1} // the least popular
	hosts := in.drawGroup(in.findHolder(key.getBucket(), key.String()), in.plan.DiskCount)
	absentCount := 1 + in.random.IntN(in.plan.ParityCount)
	reachedCount := drawElement(in.random, absentCount, absentCount+in.random.IntN(in.plan.WriteQuorum()-absentCount))
	in.load.reservedKey.Store(&key)
	defer in.load.reservedKey.Store(nil)
	writer := in.load.newClient()
	writer.gateway = hosts[0].process.Load()
	writer.clockSkew = 0
	writer.usesProxy = false
	writer.timeout = time.Second
	writer.putContent(key, 100)
	in.superviseHosts(time.Second, nil) // Without its mark, a read would rewrite that revision above the failed one.

	writer.timeout = 100 * time.Millisecond
	in.changeLinks(listLinks(hosts[:reachedCount], hosts[reachedCount:]), time.Second, in.network.SetBlackhole)
	if in.random.drawBool(0.5) {
		writer.putContent(key, drawElement(in.random, 0, 100))
	} else {
		writer.removeObject(operation{kind: writeObject, key: key})
	}
	absent := hosts[:absentCount]
	returnTime := in.removeHostsFor(absent, finalityLimit+3*time.Second)
	in.superviseHosts(time.Second, nil)
	if in.random.drawBool(0.5) {
		in.load.startBurst(key, 0, false)
	}
	in.waitForFinality(absent...)
	reader := in.load.newClient()
	reader.gateway = hosts[len(hosts)-1].process.Load()
	reader.timeout = time.Second
	drawElement(in.random, reader.getObject, reader.listOneKey)(key)

	in.superviseHosts(time.Until(returnTime), nil)
	in.load.startBurst(key, in.random.drawDuration(10*time.Millisecond, 5*time.Second), false)
	in.superviseHosts(5*time.Second, nil)
	in.load.startBurst(key, 0, false)
	in.superviseHosts(time.Second, nil)
}

// removeHostsFor crashes, pauses or isolates hosts.
func (in *injector) removeHostsFor(hosts []*host, duration time.Duration) (returnTime time.Time) {
	crash := func(h *host, duration time.Duration) {
		in.crashHost(h, 100)
		in.resetConnections(h)
		in.crashFor(h, duration)
	}
	isolate := func(h *host, duration time.Duration) {
		address := h.address
		in.logEvent("isolate server=%d duration=%v", h.index, duration)
		in.network.Pause(address)
		in.undoAfter(duration, func() { in.network.Resume(address) })
	}
	remove := drawElement(in.random, crash, crash, in.pauseFor, isolate)
	for _, h := range hosts {
		remove(h, duration)
	}
	return time.Now().Add(duration)
}

// waitForFinality lets finalityLimit pass. No fault may be active on other hosts than absent. If a write
// quorum of every set votes throughout, the outcomes of all earlier writes are final afterwards.
func (in *injector) waitForFinality(absent ...*host) {
	startTime := in.getElapsed()
	voters := slices.DeleteFunc(slices.Clone(in.hosts), in.isRetired)
	minVoterCount := len(voters) - in.plan.ParityCount
	lacksQuorum := func() bool {
		voters = slices.DeleteFunc(voters, func(h *host) bool { return slices.Contains(absent, h) || !in.isVoting(h.process.Load()) })
		return len(voters) < minVoterCount
	}
	if in.plan.hasFinality() && !in.superviseUntil(finalityLimit, lacksQuorum) {
		in.logEvent("outcomes are final")
		in.addCount("finalityPeriods", 1)
		in.load.history.addQuorumPeriod(period{start: startTime, end: in.getElapsed()})
	}
}
