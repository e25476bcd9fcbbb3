package simulation

import (
	"time"

	"skerry/test/history/versions"
)

// listVersionSchedules returns the schedules that replace those of listSchedules in some seeds with versions.
func listVersionSchedules() []schedule {
	return []schedule{
		{name: "outdatedMode", run: (*injector).writeUnderOutdatedMode},
		{name: "interruptedRows", run: (*injector).interruptCommitOfRows},
		{name: "versionsInFlight", run: (*injector).overlapCommitsOfVersions},
		{name: "lateWriteAfterRemoval", run: (*injector).removeVersionBeforeLateWrite},
	}
}

// reserveKey keeps the workload from the least popular key until release is called. hosts begins with its holder.
func (in *injector) reserveKey() (key objectKey, hosts []*host, release func()) {
	key = objectKey{group: in.plan.groupCount - 1, index: keysPerGroup - 1}
	in.load.reservedKey.Store(&key)
	return key, in.drawGroup(in.findHolder(key.getBucket(), key.String()), in.plan.DiskCount), func() { in.load.reservedKey.Store(nil) }
}

// newDirectClient returns a client with a right clock, which sends all requests to gateway.
func (in *injector) newDirectClient(gateway *host, timeout time.Duration) *client {
	c := in.load.newClient()
	c.gateway, c.timeout, c.clockSkew, c.usesProxy = gateway.process.Load(), timeout, 0, false
	return c
}

// writeUnderOutdatedMode enables versioning while a key's holder and other disks are cut off, which write the key when they return.
func (in *injector) writeUnderOutdatedMode() {
	key, hosts, release := in.reserveKey()
	defer release()
	outdated, others := hosts[:drawElement(in.random, 1, in.plan.ParityCount)], hosts[in.plan.ParityCount:]
	writer, operator := in.newDirectClient(hosts[0], time.Second), in.newDirectClient(others[0], requestTimeout)
	if in.load.hasChangedMode.Load() {
		_ = operator.setMode(key, versions.Suspended)
	}
	for range 2 { // The first write requests the partition lock.
		writer.gateway.runInProcess(writer.gateway.Records.ReleaseIdleLocks)
		writer.putContent(key, 100)
	}
	links := append(listLinks(outdated, hosts[len(outdated):]), listLinks(hosts[len(outdated):], outdated)...)
	setLinks := func(isCut bool) {
		for _, l := range links {
			in.network.SetBlackhole(l.from.address, l.to.address, isCut)
		}
	}
	setLinks(true)
	_ = operator.setMode(key, versions.Enabled)
	for range in.random.IntN(3) {
		operator.putContent(key, 100)
	}
	if in.random.drawBool(0.5) {
		writer.gateway.runInProcess(writer.gateway.Records.ReleaseIdleLocks)
	}
	setLinks(false)
	for range 3 {
		drawElement(in.random, writer.putUnconditionally, writer.putUnconditionally, writer.deleteObject)(key)
	}
	operator.listVersionsOfKey(key)
}

// interruptCommitOfRows lets a commit with rows reach too few disks, and stops its holder. The other disks then answer reads of those rows.
func (in *injector) interruptCommitOfRows() {
	key, hosts, release := in.reserveKey()
	defer release()
	writer := in.newDirectClient(hosts[0], time.Second)
	_ = writer.setMode(key, versions.Enabled)
	for range 2 + in.random.IntN(2) {
		writer.putContent(key, 100)
	}
	if in.random.drawBool(0.5) {
		writer.removeVersion(key)
	}
	reachedCount := drawElement(in.random, in.plan.WriteQuorum()-1, 1+in.random.IntN(in.plan.WriteQuorum()-1))
	reached, missed := hosts[:reachedCount], hosts[reachedCount:]
	in.changeLinks(listLinks(hosts[:1], missed), 3*time.Second, in.network.SetBlackhole)
	writer.timeout = 4 * (in.plan.link.Delay + in.plan.link.Jitter + in.plan.maxFsyncLatency)
	drawElement(in.random, writer.putUnconditionally, writer.putUnconditionally, writer.removeVersion)(key)
	in.crashHost(hosts[0], 100)
	in.resetConnections(hosts[0])
	in.crashFor(hosts[0], drawElement(in.random, 0, 3*time.Second))
	// Catch-up cannot copy the rows in time.
	in.addDelay(listLinks(reached[1:], missed), 2*time.Second, in.random.drawDuration(time.Millisecond, 100*time.Millisecond))
	reader := in.newDirectClient(missed[0], 3*time.Second)
	reader.statObject(key)
	in.superviseHosts(0, nil)
	for _, h := range missed {
		in.newDirectClient(h, time.Second).downloadVersionsOfKey(key)
	}
}

// overlapCommitsOfVersions slows the commits of a key, so that each change finds the previous ones in flight. They may then all fail.
func (in *injector) overlapCommitsOfVersions() {
	const requestCount = 10
	key, hosts, release := in.reserveKey()
	defer release()
	operator := in.newDirectClient(hosts[0], time.Second)
	_ = operator.setMode(key, versions.Enabled)
	for range 2 {
		for range 4 {
			operator.putContent(key, 100)
		}
		delay := in.random.drawDuration(20*time.Millisecond, 80*time.Millisecond)
		in.addDelay(listLinks(hosts[:1], hosts[1:]), 8*delay, delay)
		failureIndex := in.random.IntN(2 * requestCount)
		for index := range requestCount {
			c := in.newDirectClient(drawElement(in.random, hosts[0], hosts[0], hosts[1]), 3*time.Second)
			send := drawElement(in.random, c.putUnconditionally, c.removeVersion, c.removeVersion, c.removeVersion, c.tagVersion, c.statObject, c.readVersion)
			c.clients.Go(func() { send(key) })
			time.Sleep(delay / 4)
			if index == failureIndex {
				in.changeLinks(listLinks(hosts[:1], hosts[1+in.random.IntN(in.plan.ParityCount):]), 2*time.Second, in.network.SetBlackhole)
			}
		}
		in.superviseHosts(3*time.Second, nil)
		operator.listVersionsOfKey(key)
	}
}

// removeVersionBeforeLateWrite makes an old version current again, just before a delayed write of its key arrives.
func (in *injector) removeVersionBeforeLateWrite() {
	key, hosts, release := in.reserveKey()
	defer release()
	operator, writer := in.newDirectClient(hosts[0], time.Second), in.newDirectClient(hosts[1], time.Second)
	_ = operator.setMode(key, versions.Enabled)
	for range 2 {
		operator.putContent(key, 100)
	}
	delay := reorderingLimit + time.Second + min(in.getMajorityClockError(), maxOverwriteDelay)
	in.cutClientLinksFor(hosts[1:2], delay+time.Second)
	writer.usesProxy = true
	writer.clients.Go(func() { writer.putUnconditionally(key) })
	in.superviseHosts(delay, nil)
	if listed := operator.listAllVersions(key, key.String(), maxPageSize); len(listed) > 0 {
		operator.removeVersionByID(key, listed[0].VersionID)
	}
	in.superviseHosts(time.Second+maxRetransmissionDelay, nil)
	operator.listVersionsOfKey(key)
}
