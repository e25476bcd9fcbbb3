package movemodel

import "skerry/internal/testutil/interleave"

import "github.com/anishathalye/porcupine"

const recordEndTime = 12000

// recordModel follows one key whose slot moves from set to set.
type recordModel struct {
	*interleave.Scheduler
	lossPercent float64
	layouts     layoutHistory
	disks       [maxSetCount][diskCount]*disk
	lastID      int
	// runningWriteCounts counts the writes that have passed the first check of a disk and are not yet stored.
	runningWriteCounts map[*disk]int

	history           []porcupine.Operation
	committedRequests map[int]bool
	refusedRequests   []int
}

func newRecordModel(s *interleave.Scheduler, setCount int) *recordModel {
	m := &recordModel{
		Scheduler: s, lossPercent: 15 * s.Random.Float64(), layouts: layoutHistory{{setCount: setCount}},
		runningWriteCounts: map[*disk]int{}, committedRequests: map[int]bool{},
	}
	for set := range setCount {
		for position := range diskCount {
			m.disks[set][position] = &disk{set: set, hasJoined: true, isVoting: true}
		}
	}
	return m
}

func runRecordModel(s *interleave.Scheduler, setCount int) (epochCount int) {
	const gatewayCount, moverCount = 3, 2
	m := newRecordModel(s, setCount)
	for set := range setCount {
		m.startFaults(set)
		s.StartLoop(recordEndTime, 400, func() { m.maintainDisk(m.disks[set][s.Random.IntN(diskCount)]) })
	}
	for range gatewayCount {
		g := &gateway{recordModel: m, holder: m.newHolder()}
		s.StartLoop(recordEndTime, 100<<s.Random.IntN(6), g.runOperation)
	}
	for range moverCount {
		s.StartLoop(recordEndTime, 100<<s.Random.IntN(6), func() { m.newHolder().advanceMove() })
	}
	s.RunActors(func() {})
	for _, id := range m.refusedRequests {
		if m.committedRequests[id] {
			s.ReportViolation("request id=%d was reported as not applied, and is committed", id)
		}
	}
	if !porcupine.CheckOperations(registerSpecification, m.history) {
		s.ReportViolation("the history is not linearizable")
	}
	return len(m.layouts)
}

// newHolder returns a server that has started with any earlier layout.
func (m *recordModel) newHolder() *holder {
	return &holder{recordModel: m, process: process{layout: m.layouts[m.Random.IntN(len(m.layouts))]}}
}

func (m *recordModel) learnLayout(p *process, epoch int) {
	p.layout = m.layouts[max(p.layout.epoch, epoch)]
}

// startFaults restarts, wipes or rolls back one disk of set at a time.
func (m *recordModel) startFaults(set int) {
	var snapshots [diskCount]diskImage
	m.StartLoop(recordEndTime, 200<<m.Random.IntN(6), func() {
		position := m.Random.IntN(diskCount)
		d := m.disks[set][position]
		images := []diskImage{d.diskImage, {}, snapshots[position]}
		snapshots[position] = d.diskImage
		m.restartDisk(d, images[m.Random.IntN(len(images))])
	})
}

// maintainDisk runs one of the background tasks of d.
func (m *recordModel) maintainDisk(d *disk) {
	switch m.Random.IntN(4) {
	case 0:
		m.learnLayout(&d.process, m.Random.IntN(len(m.layouts)))
		m.dropForeignKey(d)
	default:
		tombstone := d.getNewest()
		isUnmoved := d.layout.phase == stable || !m.HasRule(purgeSkipsMovingSlots)
		if d.isVoting && m.isOwner(d) && isUnmoved && tombstone.isMarked && tombstone.value == 0 {
			m.purgeTombstone(d, tombstone)
		}
	}
}

func (m *recordModel) purgeTombstone(first *disk, tombstone revision) {
	purgeEpoch := first.purgeEpoch
	confirm := func(d *disk) bool {
		// Catch-up brings the tombstone to a disk that missed it.
		if m.isOwner(d) && purgeEpoch >= d.getView().purgeFloor {
			d.revisions = mergeRevisions(d.revisions, tombstone)
		}
		return len(d.revisions) > 0 && d.revisions[0].compare(tombstone) == 0
	}
	m.runPurge(first.set, tombstone.token, confirm, func(d *disk) {
		if len(d.revisions) > 0 && d.revisions[0].compare(tombstone) == 0 {
			d.revisions = d.revisions[1:]
		}
	})
}

// runPurge raises the purge floor of set above minEpoch once all disks confirm, and then has them call remove.
func (m *recordModel) runPurge(set, minEpoch int, confirm func(*disk) bool, remove func(*disk)) bool {
	epoch := minEpoch + 1
	for _, d := range m.disks[set] {
		epoch = max(epoch, d.purgeEpoch+1)
	}
	var sender process
	isPrepared := m.runRound(&sender, set, diskCount, func(d *disk) bool {
		if !d.isVoting || epoch <= d.purgeEpoch || !confirm(d) {
			return false
		}
		d.purgeEpoch = epoch
		d.getView().merge(view{highestToken: epoch})
		return true
	}).isComplete
	return isPrepared && m.runRound(&sender, set, diskCount, func(d *disk) bool {
		d.getView().merge(view{purgeFloor: epoch})
		remove(d)
		return true
	}).isComplete
}

// advanceMove takes the slot through one phase, unless a step fails.
func (h *holder) advanceMove() {
	move := h.layouts.getNewest()
	h.layout = move
	source := move.getSource()
	isDone := true
	switch move.phase {
	case importing:
		isDone = h.prepareImports(move) && h.importKey(move)
	case dropping:
		isDone = h.dropSource(move)
	case stable:
	}
	tokenFloor := 0
	if h.HasRule(completionRaisesTokenFloor) {
		tokenFloor = h.views[source].highestToken + 1
	}
	h.DelayStep()
	if isDone {
		h.layouts.publishNextPhase(move, tokenFloor)
	}
}

func (h *holder) importKey(move layout) bool {
	found := h.runRound(&h.process, move.getSource(), validationQuorum, func(d *disk) bool { return h.isExporter(d, move) })
	if len(found.revisions) == 0 {
		return found.isComplete
	}
	newest := found.revisions[len(found.revisions)-1]
	return newest.isMarked && newest.value == 0 || h.rewriteKey(move.owner, 1)
}

func (h *holder) dropSource(move layout) bool {
	// Either this fence or the order in acquireLock keeps a delayed import from following a purge.
	if h.HasRule(lateImportsFail) && !h.fenceEpoch(&h.process, move.owner, move.epoch) {
		return false
	}
	if !h.fenceEpoch(&h.process, move.getSource(), move.epoch) {
		return false
	}
	confirm := func(d *disk) bool {
		h.learnLayout(&d.process, move.epoch)
		h.dropForeignKey(d)
		return len(d.revisions) == 0 && (h.runningWriteCounts[d] == 0 || !h.HasRule(dropWaitsForWrites))
	}
	if !h.HasRule(dropEndsWithPurge) {
		return h.runRound(&h.process, move.getSource(), diskCount, confirm).isComplete
	}
	// An old image may hold the epoch of a failed purge, which no running disk remembers.
	minEpoch := 0
	if h.HasRule(dropEpochIsNewToken) {
		minEpoch = h.allocateToken(&h.views[move.getSource()], 0)
	}
	return h.runPurge(move.getSource(), minEpoch, confirm, func(*disk) {})
}
