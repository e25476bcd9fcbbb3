package quorum

import (
	"math"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
)

// rpc.ReportFaults is one-way and takes a faultReport.

const (
	faultReportInterval = 500 * time.Millisecond
	// faultReportLifetime survives the delay of one report.
	faultReportLifetime = 5 * faultReportInterval / 2
	// settlingTickCount is the number of report intervals after which every server has detected and
	// reported a stopped one. Only then does the absence of a report show that a link works.
	settlingTickCount = 5
)

// faultReport is what a server sends to all others while it has a disk with a DiskCondition, or a peer that is silent or stutters.
// One further report follows the last one with fullSets, even if it is empty.
type faultReport struct {
	delays            []reportedDelays // of the sender's disks that have any
	fullSets          []int            // those of its full disks
	rebuildingSets    []int            // those of its rebuilding ones
	silentServers     []int
	stutteringServers []int
}

type reportedDelays struct {
	set    int
	delays Delays
}

func (r faultReport) append(b []byte) []byte {
	b = appendDelayFlags(b, r.delays)
	// The last list is that of the write-bound disks of format.Protocol5.
	for _, indexes := range [][]int{r.silentServers, r.stutteringServers, r.fullSets, r.rebuildingSets, nil} {
		b = appendIndexes(b, indexes)
	}
	for _, disk := range r.delays {
		b = wire.AppendInt(b, disk.set)
		for _, delay := range disk.delays {
			b = wire.AppendInt(b, int(min(delay.Milliseconds(), math.MaxUint16)))
		}
	}
	return b
}

// readFaultReport lists the exact delays of a disk after those that its flags imply.
func readFaultReport(d *wire.Decoder) faultReport {
	report := faultReport{
		delays: readDelayFlags(d), silentServers: readIndexes(d), stutteringServers: readIndexes(d),
		fullSets: readIndexes(d), rebuildingSets: readIndexes(d),
	}
	if d.Len() > 0 {
		readIndexes(d)
	}
	for d.Len() > 0 {
		disk := reportedDelays{set: d.Int(math.MaxUint16)}
		for class := range disk.delays {
			disk.delays[class] = time.Duration(d.Int(math.MaxUint16)) * time.Millisecond
		}
		report.delays = append(report.delays, disk)
	}
	return report
}

func (r faultReport) isEmpty() bool {
	return len(r.delays)+len(r.fullSets)+len(r.rebuildingSets)+len(r.silentServers)+len(r.stutteringServers) == 0
}

func appendIndexes(b []byte, indexes []int) []byte {
	b = wire.AppendInt(b, len(indexes))
	for _, index := range indexes {
		b = wire.AppendInt(b, index)
	}
	return b
}

func readIndexes(d *wire.Decoder) []int {
	indexes := make([]int, d.Count())
	for offset := range indexes {
		indexes[offset] = d.Int(math.MaxUint16)
	}
	return indexes
}

// peerFaults is what a FaultReporter knows about another server.
type peerFaults struct {
	isSilent  bool
	tickCount int // since isSilent changed

	fullSets, silentServers []int // from its latest report
	reportedAt              time.Time
}

func (p *peerFaults) isSettled() bool { return p.tickCount >= settlingTickCount }

func (p *peerFaults) canRelayTo(server int) bool {
	reportsSilence := time.Since(p.reportedAt) < faultReportLifetime && slices.Contains(p.silentServers, server)
	return !p.isSilent && p.isSettled() && !reportsSilence
}

// DiskCondition is what a server reports about one of its disks.
type DiskCondition struct {
	Delays Delays
	// IsFull means that the disk will soon refuse new data.
	IsFull bool
	// IsRebuilding means that the disk lacks many extent shards, or is a hard disk that spends much of its time in flushes of rebuilt ones.
	IsRebuilding bool
}

// FaultReporter exchanges the facts that a server cannot learn quickly from its own requests. It sends
// too few to any one disk or peer to notice that it is slow, and it cannot tell a stopped peer from
// a broken link. Reports affect only routing and early refusals. A cluster without faults or overload sends none.
type FaultReporter struct {
	transport        *transport.Transport
	sets             *Sets
	getDiskCondition func(set int) DiskCondition

	// sendMutex keeps the reports in the order of their conditions. It precedes mutex.
	sendMutex sync.Mutex
	// latest was sent to recipients.
	latest     faultReport
	recipients []int

	mutex sync.Mutex
	peers map[int]*peerFaults // by server
}

// NewFaultReporter registers its method on t.
func NewFaultReporter(t *transport.Transport, sets *Sets, getDiskCondition func(set int) DiskCondition) *FaultReporter {
	r := &FaultReporter{transport: t, sets: sets, getDiskCondition: getDiskCondition, peers: map[int]*peerFaults{}}
	t.Handle(rpc.ReportFaults, r.handleReport)
	return r
}

// Run returns when the transport closes.
func (r *FaultReporter) Run() {
	ticker := time.NewTicker(faultReportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-r.transport.Done():
			return
		case <-ticker.C:
			sets := r.sets.ListServing()
			r.sendReport(sets)
			r.updateRelays(sets)
		}
	}
}

func (r *FaultReporter) sendReport(sets []*Set) {
	r.sendMutex.Lock()
	defer r.sendMutex.Unlock()
	var report faultReport
	var servers []int
	for _, set := range sets {
		servers = append(servers, set.Servers...)
		if set.Position < 0 {
			continue
		}
		condition := r.getDiskCondition(set.Index)
		if condition.Delays != (Delays{}) {
			report.delays = append(report.delays, reportedDelays{set.Index, condition.Delays})
		}
		if condition.IsRebuilding {
			report.rebuildingSets = append(report.rebuildingSets, set.Index)
		}
		if condition.IsFull {
			report.fullSets = append(report.fullSets, set.Index)
		}
	}
	slices.Sort(servers)
	servers = slices.Compact(servers)
	report.silentServers = r.trackSilence(servers)
	for _, server := range servers {
		if r.transport.Health().IsStuttering(server) {
			report.stutteringServers = append(report.stutteringServers, server)
		}
	}
	if report.isEmpty() && len(r.latest.fullSets) == 0 {
		return
	}
	r.latest, r.recipients = report, servers
	message := report.append(nil)
	for _, server := range servers {
		r.transport.NotifyLazy(server, transport.Control, rpc.ReportFaults, message)
	}
}

// ReportRegainedSpace tells the peers at once about the disks that are no longer full. It precedes
// a status, because a client that sees the free space there expects its next write to succeed.
func (r *FaultReporter) ReportRegainedSpace() {
	r.sendMutex.Lock()
	defer r.sendMutex.Unlock()
	fullCount := len(r.latest.fullSets)
	r.latest.fullSets = slices.DeleteFunc(r.latest.fullSets, func(set int) bool { return !r.getDiskCondition(set).IsFull })
	if len(r.latest.fullSets) == fullCount {
		return
	}
	message := r.latest.append(nil)
	for _, server := range r.recipients {
		r.transport.Notify(server, transport.Control, rpc.ReportFaults, message)
	}
}

func (r *FaultReporter) trackSilence(servers []int) (silentServers []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, server := range servers {
		peer := r.getPeerLocked(server)
		isSilent := r.transport.Health().IsSilent(server)
		if isSilent != peer.isSilent {
			peer.isSilent = isSilent
			peer.tickCount = 0
		}
		peer.tickCount++
		if isSilent {
			silentServers = append(silentServers, server)
		}
	}
	return silentServers
}

func (r *FaultReporter) updateRelays(sets []*Set) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, set := range sets {
		for position, server := range set.Servers {
			set.Health[position].relays.Store(uint32(r.findRelaysLocked(set, server)))
		}
	}
}

func (r *FaultReporter) findRelaysLocked(set *Set, target int) (relays diskset.Mask) {
	if peer := r.getPeerLocked(target); !peer.isSilent || !peer.isSettled() {
		return 0
	}
	for position, server := range set.Servers {
		if position != set.Position && r.getPeerLocked(server).canRelayTo(target) {
			relays |= diskset.MaskOf(position)
		}
	}
	return relays
}

func (r *FaultReporter) getPeerLocked(server int) *peerFaults {
	if r.peers[server] == nil {
		r.peers[server] = &peerFaults{}
	}
	return r.peers[server]
}

func (r *FaultReporter) handleReport(request *transport.Request) {
	d := wire.NewDecoder(request.Payload.Bytes)
	report := readFaultReport(d)
	if d.Err() != nil {
		return
	}
	for _, server := range report.stutteringServers {
		if server < r.transport.CountServers() {
			r.transport.Health().WatchForStalls(server) // The fault may be the sender's, so this server judges for itself.
		}
	}
	for _, disk := range report.delays {
		for _, health := range r.listDisks(request.From, []int{disk.set}) {
			health.RecordDelays(disk.delays)
		}
	}
	for _, health := range r.listDisks(request.From, report.fullSets) {
		health.RecordFull()
	}
	for _, health := range r.listDisks(request.From, report.rebuildingSets) {
		health.RecordRebuilding()
	}
	r.recordCutOffDisks(request.From, report.silentServers)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer := r.getPeerLocked(request.From)
	// The lifetime of a report starts at its arrival, which a partition can delay until the disk has space again.
	withdrawnSets := slices.DeleteFunc(peer.fullSets, func(index int) bool { return slices.Contains(report.fullSets, index) })
	for _, health := range r.listDisks(request.From, withdrawnSets) {
		health.reportedFull.clear()
	}
	peer.fullSets = report.fullSets
	peer.silentServers = report.silentServers
	peer.reportedAt = time.Now()
}

// recordCutOffDisks marks the disks of reporter in the sets whose quorum it misses without silentServers.
func (r *FaultReporter) recordCutOffDisks(reporter int, silentServers []int) {
	for _, set := range r.sets.ListServing() {
		var silent diskset.Mask
		for _, server := range silentServers {
			silent |= set.FindPositions(server)
		}
		if silent.Count() > set.ParityCount {
			for position := range set.FindPositions(reporter).Positions() {
				set.Health[position].reportedCutOff.set(true, faultReportLifetime)
			}
		}
	}
}

// listDisks returns the health of the disks that server has in the sets with setIndexes.
func (r *FaultReporter) listDisks(server int, setIndexes []int) (disks []*DiskHealth) {
	sets := r.sets.ListAll()
	for _, index := range setIndexes {
		if index >= len(sets) {
			continue // The server has a newer layout.
		}
		for position := range sets[index].FindPositions(server).Positions() {
			disks = append(disks, &sets[index].Health[position])
		}
	}
	return disks
}

// GetRelays returns the positions whose servers reach the server of the disk, if this server does not.
func (h *DiskHealth) GetRelays() diskset.Mask { return diskset.Mask(h.relays.Load()) }
