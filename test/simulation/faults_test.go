package simulation

import (
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/memnet"
)

type faultKind struct {
	name   string
	weight int
	inject func(in *injector, target *host)
}

func listFaultKinds() []faultKind {
	return []faultKind{
		{"crash", 3, (*injector).crashServer},
		{"powerCut", 2, (*injector).cutPower},
		{"crashDuringCatchUp", 2, (*injector).crashDuringCatchUp},
		{"drain", 1, (*injector).drainServer},
		{"pause", 4, (*injector).pauseServer},
		{"partition", 4, (*injector).partitionNetwork},
		{"linkLoss", 4, (*injector).blockLinks},
		{"linkDelay", 3, (*injector).delayLinks},
		{"connectionReset", 3, (*injector).resetLinks},
		{"clientLinkOutage", 3, (*injector).cutClientLinks},
		{"diskError", 2, (*injector).failDisk},
		{"fullDisks", 2, (*injector).fillDisks},
		{"wipe", 2, (*injector).wipeServers},
		{"rollback", 3, (*injector).rollBackServers},
		{"lagThenDataLoss", 3, (*injector).loseDataAfterLag},
		{"declaredLoss", 1, (*injector).declareLoss},
		{"resourceExhaustion", 2, (*injector).exhaustResources},
		{"bitRot", 1, func(in *injector, h *host) { in.damageRandomBytes(h, in.invertByte) }},
		{"shardBitRot", 2, func(in *injector, h *host) { in.damageLiveShards(h, in.invertByte) }},
		{"badSector", 1, func(in *injector, h *host) { in.damageRandomBytes(h, in.addBadSector) }},
		{"shardBadSector", 1, func(in *injector, h *host) { in.damageLiveShards(h, in.addBadSector) }},
	}
}

// crashFor either kills the process, which keeps its unsynced writes, or drops or tears them.
func (in *injector) crashFor(target *host, downtime time.Duration) {
	in.crashHost(target, drawElement(in.random, 0, 0, 50, 100))
	if in.random.drawBool(0.5) {
		in.resetConnections(target)
	}
	in.faults[target.index].restartTime = in.recordFaultEnd(downtime)
}

func (in *injector) crashServer(target *host) { in.crashFor(target, in.drawFaultDuration()/2) }

func (in *injector) cutPower(*host) {
	survivalPercent := drawElement(in.random, 0, 0, 50)
	for _, h := range in.hosts {
		in.crashHost(h, survivalPercent)
		in.crashFor(h, in.random.drawDuration(time.Millisecond, time.Second))
	}
}

// crashDuringCatchUp restarts a server, preferably a damaged one, and crashes it
// or one of its sources after it has joined its set and before it votes.
func (in *injector) crashDuringCatchUp(target *host) {
	target = in.selectDamageTarget(target)
	in.crashFor(target, 0)
	for range 500 {
		if in.superviseHosts(time.Millisecond, nil); target.process.Load().getReplicaStatus(in.listSets(target)[0]).Joined {
			break
		}
	}
	time.Sleep(in.random.drawDuration(in.plan.link.Delay, 10*in.plan.link.Delay+2*in.plan.maxFsyncLatency))
	in.crashServer(drawElement(in.random, in.drawGroup(target, 2)...))
}

// drainServer shuts a server down in order, and kills it if that takes too long.
func (in *injector) drainServer(target *host) {
	if p := target.process.Load(); p != nil {
		in.runInBackground(p, func() {
			p.Records.Drain(p.lifetime)
			p.closeNode()
		})
		in.superviseHosts(in.random.drawDuration(10*time.Millisecond, 500*time.Millisecond), nil)
		in.crashServer(target)
	}
}

func (in *injector) pauseServer(target *host) { in.pauseFor(target, in.drawFaultDuration()) }

// pauseFor stops a process like SIGSTOP, or together with its clock like a suspended virtual machine.
func (in *injector) pauseFor(target *host, duration time.Duration) {
	p := target.process.Load()
	if p == nil || p.isPaused.Load() {
		return
	}
	started := &pause{isClockFrozen: in.random.drawBool(0.5)}
	started.endTime.Store(math.MaxInt64)
	p.runInProcess(func() { started.lastClockReading = p.Transport.Clock().Stalls().Now() })
	p.latestPause.Store(started)
	p.isPaused.Store(true)
	var frozenTime time.Duration
	if started.isClockFrozen {
		frozenTime = duration
	}
	in.logEvent("pause server=%d duration=%v frozenTime=%v", target.index, duration, frozenTime)
	in.network.Pause(target.address)
	p.pauseGoroutines(frozenTime)
	p.addClockError(-frozenTime)
	in.faults[target.index].resumeTime = in.recordFaultEnd(duration)
}

// link is one direction between two hosts.
type link struct{ from, to *host }

func listLinks(senders, receivers []*host) (links []link) {
	for _, from := range senders {
		for _, to := range receivers {
			links = append(links, link{from, to})
		}
	}
	return links
}

// drawLinks returns the links between two groups, in one or both directions.
func (in *injector) drawLinks(first, second []*host) []link {
	forward, backward := listLinks(first, second), listLinks(second, first)
	return drawElement(in.random, forward, backward, slices.Concat(forward, backward))
}

// drawPeerLinks returns links between target and some of its peers, so that servers disagree on whether it is up.
func (in *injector) drawPeerLinks(target *host) []link {
	group := in.drawGroup(target, 2+in.random.IntN(in.plan.DiskCount-1))
	return in.drawLinks(group[:1], append(group[1:], in.drawOutsiders(target)...))
}

// drawOutsiders returns none, some or all of the hosts that share no set with target.
func (in *injector) drawOutsiders(target *host) []*host {
	if len(in.hosts) == in.plan.DiskCount {
		return nil
	}
	outsiders := in.drawGroup(in.hosts[(target.index+in.plan.DiskCount)%len(in.hosts)], in.plan.DiskCount)
	return outsiders[:drawElement(in.random, 0, in.random.IntN(len(outsiders)), len(outsiders))]
}

func (in *injector) changeLinks(links []link, duration time.Duration, setFault func(from, to string, isActive bool)) {
	var pairs [][2]int
	var addresses [][2]string // A host may have another address when the fault ends.
	for _, l := range links {
		setFault(l.from.address, l.to.address, true)
		addresses = append(addresses, [2]string{l.from.address, l.to.address})
		pairs = append(pairs, [2]int{l.from.index, l.to.index})
	}
	in.logEvent("links=%v duration=%v", pairs, duration)
	in.undoAfter(duration, func() {
		for _, pair := range addresses {
			setFault(pair[0], pair[1], false)
		}
	})
}

func (in *injector) partitionNetwork(target *host) {
	hosts, size := in.drawGroup(target, in.plan.DiskCount), 1+in.random.IntN(in.plan.DiskCount/2)
	in.changeLinks(in.drawLinks(hosts[:size], append(hosts[size:], in.drawOutsiders(target)...)), in.drawFaultDuration(), in.network.SetBlackhole)
}

func (in *injector) blockLinks(target *host) {
	in.changeLinks(in.drawPeerLinks(target), in.drawFaultDuration(), in.network.SetBlackhole)
}

func (in *injector) delayLinks(target *host) {
	in.addDelay(in.drawPeerLinks(target), in.drawFaultDuration(), in.random.drawDuration(5*time.Millisecond, 2*time.Second))
}

func (in *injector) addDelay(links []link, duration, delay time.Duration) {
	in.logEvent("delay=%v", delay)
	in.changeLinks(links, duration, func(from, to string, isActive bool) {
		properties := in.plan.link
		if isActive {
			properties = memnet.Link{Delay: delay, Jitter: delay}
		}
		in.network.SetLink(from, to, properties)
	})
}

// resetLinks loses the messages in flight.
func (in *injector) resetLinks(target *host) {
	for _, l := range in.drawPeerLinks(target) {
		in.network.ResetConnections(l.from.address, l.to.address)
	}
}

func (in *injector) failDisk(target *host) {
	p := target.process.Load()
	if p == nil {
		return
	}
	fault, duration := drawElement(in.random,
		faultfs.Fault{Operations: hookfs.Sync, PathContains: ".log", Hang: true},
		faultfs.Fault{Operations: hookfs.Sync, PathContains: ".log", Delay: 300 * time.Millisecond},
		faultfs.NewIOError(hookfs.Sync), faultfs.NewIOError(hookfs.Write), faultfs.NewOutOfSpace(),
	), in.drawFaultDuration()
	in.logEvent("disk fault=%+v duration=%v", fault, duration)
	in.undoAfter(duration, p.faults.Inject(fault))
}

// exhaustResources keeps a process from opening files and connections.
func (in *injector) exhaustResources(target *host) {
	p := target.process.Load()
	if p == nil {
		return
	}
	errno := drawElement(in.random, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM)
	duration := in.drawFaultDuration()
	in.logEvent("exhaust resources errno=%q duration=%v", errno, duration)
	clearFault := p.faults.Inject(faultfs.NewResourceExhaustion(errno))
	p.dialFaultCount.Add(1)
	in.undoAfter(duration, func() {
		p.dialFaultCount.Add(-1)
		clearFault()
	})
}

// loseData crashes as many as ParityCount servers and calls replaceDisks for each.
func (in *injector) loseData(target *host, replaceDisks func(*host, *hostFaults)) {
	for _, h := range in.drawGroup(target, 1+in.random.IntN(in.plan.ParityCount)) {
		h = in.selectDamageTarget(h)
		in.crashFor(h, in.random.drawDuration(time.Millisecond, 2*time.Second))
		in.faults[h.index].hasLostData = true
		replaceDisks(h, &in.faults[h.index])
	}
}

func (in *injector) wipeServers(target *host) { in.loseData(target, in.wipeHost) }

func (in *injector) wipeHost(h *host, state *hostFaults) {
	in.logEvent("wipe server=%d", h.index)
	in.formatHost(h)
	if state.hasBitRot {
		if state.isBeingCopied {
			in.hardwareMove.hadBitRot = true
		}
		state.hasBitRot = false
		state.snapshots = nil
		in.takeSnapshot(h)
	}
}

func (in *injector) rollBackServers(target *host) {
	in.loseData(target, func(h *host, state *hostFaults) {
		index := in.random.IntN(len(state.snapshots))
		in.logEvent("roll back server=%d snapshot=%d", h.index, index)
		h.fs = state.snapshots[index].CrashClone(vfs.CrashCloneCfg{})
		h.badSectors = &faultfs.BadSectors{}
	})
}

// loseDataAfterLag leaves a write with the fewest copies that the fault model allows.
// ParityCount servers miss it, and reach only a server that loses it and catches up slowly.
func (in *injector) loseDataAfterLag(target *host) {
	hosts, count := in.drawGroup(target, in.plan.DiskCount), in.plan.ParityCount
	lagging, damaged, others := hosts[:count], hosts[count:count+1], hosts[count+1:]
	in.changeLinks(append(listLinks(others, lagging), listLinks(lagging, others)...), 4*time.Second, in.network.SetBlackhole)
	in.superviseHosts(100*time.Millisecond, nil)
	in.load.startBurst(*in.load.latestKey.Load(), 0, true)
	in.superviseHosts(time.Second, in.acknowledgments)
	in.addDelay(listLinks(others, damaged), 3*time.Second, in.random.drawDuration(10*time.Millisecond, 100*time.Millisecond))
	drawElement(in.random, in.wipeServers, in.rollBackServers)(damaged[0])
}

// declareLoss tells the running servers that the disks of stopped ones are lost. They return nevertheless.
func (in *injector) declareLoss(target *host) {
	in.loseData(target, func(h *host, _ *hostFaults) {
		in.logEvent("declare lost server=%d", h.index)
		for _, p := range slices.DeleteFunc(in.listProcesses(), func(p *process) bool { return p.isPaused.Load() }) {
			for _, set := range p.Layout.Current().Sets {
				position, isMember := set.FindPosition(h.index)
				if !isMember {
					continue
				}
				// The declaration takes effect in memory; a canceled context only skips the wait for its fsync.
				ctx, cancel := context.WithCancel(context.Background())
				cancel()
				_ = p.Replicas.DeclareLost(ctx, set.Index, position)
			}
		}
	})
}
