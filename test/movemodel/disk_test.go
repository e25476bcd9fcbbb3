package movemodel

import (
	"cmp"
	"slices"
)

const (
	diskCount        = 4
	parityCount      = 1
	lockQuorum       = diskCount/2 + 1
	writeQuorum      = diskCount - parityCount
	validationQuorum = parityCount + 1
	// joinQuorum peers make a sufficient round for the one disk of a set that does not vote.
	joinQuorum = diskCount - lockQuorum + parityCount
)

// revision is a state of the key. Value 0 is absent, and token 0 has no record.
type revision struct {
	token, sequence int
	value           int
	isMarked        bool
	firstToken      int
	requests        []int
}

func (v revision) compare(other revision) int {
	return cmp.Or(cmp.Compare(v.token, other.token), cmp.Compare(v.sequence, other.sequence))
}

// view is what a process has learned about a set from replies.
type view struct{ layoutEpoch, highestToken, purgeFloor int }

func (v *view) merge(other view) {
	v.layoutEpoch = max(v.layoutEpoch, other.layoutEpoch)
	v.highestToken = max(v.highestToken, other.highestToken)
	v.purgeFloor = max(v.purgeFloor, other.purgeFloor)
}

// process is a server with a layout that may be arbitrarily old.
type process struct {
	layout layout
	views  [maxSetCount]view
}

// diskImage is the state that a rollback restores.
type diskImage struct {
	process
	revisions  []revision // oldest first; replaced, never modified
	purgeEpoch int
}

type disk struct {
	diskImage
	set                 int
	incarnation         int
	hasJoined, isVoting bool
	fenceToken          int
}

func (d *disk) getView() *view { return &d.views[d.set] }

func (d *disk) getNewest() revision {
	if len(d.revisions) == 0 {
		return revision{}
	}
	return d.revisions[len(d.revisions)-1]
}

// mergeRevisions returns the newest marked revision of both lists and the unmarked ones above it.
func mergeRevisions(first []revision, second ...revision) (merged []revision) {
	all := slices.Concat(first, second)
	slices.SortStableFunc(all, revision.compare)
	for _, v := range all {
		switch {
		case v.isMarked:
			merged = append(merged[:0], v)
		case len(merged) == 0 || merged[len(merged)-1].compare(v) != 0:
			merged = append(merged, v)
		}
	}
	return merged
}

// reply is the part of a disk's answer that all requests share.
type reply struct {
	disk        *disk
	incarnation int
	purgeEpoch  int
	revisions   []revision
}

// roundResult merges the replies that count.
type roundResult struct {
	isComplete bool
	purgeEpoch int // lowest
	revisions  []revision
}

// runRound asks the disks of set in random order until quorum of them have accepted. Messages may be lost.
func (m *recordModel) runRound(sender *process, set, quorum int, handle func(*disk) (isAccepted bool)) roundResult {
	var replies []reply
	for _, position := range m.Random.Perm(diskCount) {
		d := m.disks[set][position]
		if len(replies) == quorum || &d.process == sender {
			continue
		}
		m.DelayStep()
		if !d.hasJoined || m.DrawPercent(m.lossPercent) {
			continue
		}
		received := reply{disk: d, incarnation: d.incarnation, purgeEpoch: d.purgeEpoch}
		if handle(d) {
			received.revisions = d.revisions
			replies = append(replies, received)
		}
		sender.views[set].merge(*d.getView())
		replies = slices.DeleteFunc(replies, func(r reply) bool {
			return r.incarnation != r.disk.incarnation || r.purgeEpoch < sender.views[set].purgeFloor
		})
	}
	if len(replies) < quorum {
		return roundResult{}
	}
	result := roundResult{isComplete: true, purgeEpoch: replies[0].purgeEpoch}
	for _, r := range replies {
		result.purgeEpoch = min(result.purgeEpoch, r.purgeEpoch)
		result.revisions = mergeRevisions(result.revisions, r.revisions...)
	}
	return result
}

func (m *recordModel) hasCurrentLayout(d *disk) bool {
	return d.layout.epoch >= d.getView().layoutEpoch || !m.HasRule(diskChecksEpoch)
}

func (m *recordModel) isOwner(d *disk) bool { return m.hasCurrentLayout(d) && d.layout.owner == d.set }

// isExporter identifies a move by the epoch of its importing phase.
func (m *recordModel) isExporter(d *disk, move layout) bool {
	return d.isVoting && (m.hasCurrentLayout(d) && d.layout.epoch == move.epoch || !m.HasRule(exportChecksRole))
}

func (m *recordModel) grantLock(d *disk, token int) bool {
	d.getView().merge(view{highestToken: token})
	if !d.isVoting || !m.isOwner(d) || token != 0 && token <= d.fenceToken {
		return false
	}
	d.fenceToken = max(d.fenceToken, token)
	return true
}

func (m *recordModel) acceptWrite(d *disk, v revision, purgeEpoch int) bool {
	d.getView().merge(view{highestToken: v.token})
	incarnation := d.incarnation
	if !m.isOwner(d) {
		return false
	}
	m.runningWriteCounts[d]++
	m.DelayStep()
	m.runningWriteCounts[d]--
	if d.incarnation != incarnation || v.token < d.fenceToken || purgeEpoch < d.getView().purgeFloor {
		return false
	}
	d.fenceToken = v.token
	d.revisions = mergeRevisions(d.revisions, v)
	return m.isOwner(d) || !m.HasRule(writeChecksOwnerLast)
}

func (m *recordModel) validateRevision(d *disk, held *heldLock) bool {
	hasForeignWrite := d.getNewest().compare(held.current) > 0 && d.getNewest().token != held.token
	isValid := d.isVoting && !hasForeignWrite && held.purgeEpoch >= d.getView().purgeFloor
	return isValid && (m.isOwner(d) || !m.HasRule(validationChecksOwner))
}

// hideForeignKey reports whether d treats the key as absent.
func (m *recordModel) hideForeignKey(d *disk) bool {
	isHidden := m.hasCurrentLayout(d) && d.layout.isForeign(d.set)
	if isHidden && m.HasRule(diskRaisesEpochBeforeDrop) {
		d.getView().merge(view{layoutEpoch: d.layout.epoch})
	}
	return isHidden
}

func (m *recordModel) dropForeignKey(d *disk) {
	if d.isVoting && m.hideForeignKey(d) {
		d.revisions = nil
	}
}

// restartDisk returns once d votes again or the schedule has ended, after a start from image.
func (m *recordModel) restartDisk(d *disk, image diskImage) {
	*d = disk{diskImage: image, set: d.set, incarnation: d.incarnation + 1}
	isVoting := func(peer *disk) bool { return peer.isVoting }
	for !d.isVoting && m.Now < recordEndTime {
		knownEpoch := d.getView().layoutEpoch
		result := m.runRound(&d.process, d.set, joinQuorum, isVoting)
		if !m.HasRule(joinLearnsEpoch) {
			d.getView().layoutEpoch = knownEpoch
		}
		if d.purgeEpoch < d.getView().purgeFloor {
			d.revisions = nil
			d.purgeEpoch = d.getView().purgeFloor
		}
		switch {
		case !result.isComplete:
		case !d.hasJoined:
			d.fenceToken = d.getView().highestToken + 1
			d.hasJoined = true
		case !m.hasCurrentLayout(d):
			m.learnLayout(&d.process, d.getView().layoutEpoch)
		default:
			if !m.hideForeignKey(d) {
				d.revisions = mergeRevisions(d.revisions, result.revisions...)
			} else if d.purgeEpoch < result.purgeEpoch && m.HasRule(dropPrecedesEpochAdoption) {
				d.revisions = nil
			}
			d.purgeEpoch = max(d.purgeEpoch, result.purgeEpoch)
			d.isVoting = true
		}
	}
}
