package protocol

import (
	"fmt"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
)

// RevisionReport is what the grants of one lock say about one revision of its key.
type RevisionReport struct {
	Revision    revisioned.Revision
	Disks       diskset.Mask // those that have the revision
	IsMarked    bool         // some disk knows that it is committed
	IsDecodable bool         // the grants contain enough shards
	IsTombstone bool
}

// Action is what a new lock holder does about the key's revisions.
type Action uint8

const (
	// Undecided means that the grants do not show which revision may be committed.
	Undecided Action = iota
	// Use means that the chosen revision is committed, and that no newer one was when the lock was requested.
	Use
	// Rewrite means that the chosen revision must be committed under the new token before it answers anything.
	Rewrite
)

// NoRevision is the Choice.Index of a key without a record.
const NoRevision = -1

// Choice selects one of the reports, or NoRevision.
type Choice struct {
	Action Action
	Index  int
}

// ChooseRevision decides from the reports of at least V voting disks, newest first.
//
// Those disks intersect every write quorum, so the newest committed revision is among the
// reports. If the newest report is marked, it is that revision. An unmarked one may or may not
// be committed: returning it or its predecessor could both contradict another read.
func ChooseRevision(reports []RevisionReport) Choice {
	assertNewestFirst(reports)
	switch {
	case len(reports) == 0:
		return Choice{Action: Use, Index: NoRevision}
	case reports[0].IsMarked:
		return Choice{Action: Use, Index: 0}
	}
	return Choice{Action: Undecided}
}

// RecoverRevision decides from the reports of the voting disks in fenced, a majority that has
// granted a write lock and so accepts no older revision any more. scopeMinToken is the highest
// Scope.MinToken that they know for the key.
//
// An unmarked revision may have been acknowledged, so it is chosen unless there is proof that it was not
// committed and never will be, which is that more than m fenced disks lack it. With that proof it is
// skipped even if it can be decoded: it may be on a disk that returns after a long absence, and reads
// have shown its client meanwhile that the write did not apply.
//
// Another majority could decide differently. Only the rewrite makes the choice final,
// because its token is above that of every revision that some other disk may still hold.
func RecoverRevision(geometry topology.Geometry, reports []RevisionReport, fenced diskset.Mask, scopeMinToken uint64) Choice {
	assertNewestFirst(reports)
	if fenced.Count() < geometry.LockQuorum() {
		panic(fmt.Sprintf("recovery from fencedCount=%d, expected at least %d", fenced.Count(), geometry.LockQuorum()))
	}
	for index, report := range reports {
		// The deletion of a bucket has proved that none of its objects was committed.
		isFromDeletedBucket := !report.IsTombstone && report.Revision.Token < scopeMinToken
		canCommit := (fenced &^ report.Disks).Count() <= geometry.ParityCount
		switch {
		case report.IsMarked && index == 0:
			return Choice{Action: Use, Index: index}
		case report.IsMarked:
			return Choice{Action: Rewrite, Index: index}
		case isFromDeletedBucket, !canCommit:
			continue
		case report.IsDecodable:
			return Choice{Action: Rewrite, Index: index}
		default:
			return Choice{Action: Undecided}
		}
	}
	return Choice{Action: Rewrite, Index: NoRevision}
}

func assertNewestFirst(reports []RevisionReport) {
	for index := 1; index < len(reports); index++ {
		if reports[index-1].Revision.Compare(reports[index].Revision) <= 0 {
			panic(fmt.Sprintf("revision=%v precedes revision=%v, expected newest first", reports[index-1].Revision, reports[index].Revision))
		}
	}
}

// CachedRevision describes the revision that a holder keeps with its lock.
type CachedRevision struct {
	Revision   revisioned.Revision
	Token      uint64 // of the lock; 0 for a read lock
	PurgeEpoch uint64 // of the lock
}

// IsCachedRevisionValid is one disk's vote on a read from a holder's cache. V such votes, taken after
// the read arrived, intersect every write quorum, so the read depends on no lease or clock.
//
// The holder's own newer writes do not count: it makes each of them current before anyone can
// observe it. A purge does, because it may have removed the tombstone that would object. The disk
// must read purgeFloor after newest, since a purge raises the floor before it removes anything.
func IsCachedRevisionValid(cached CachedRevision, newest revisioned.Revision, purgeFloor uint64) bool {
	hasForeignWrite := newest.Compare(cached.Revision) > 0 && newest.Token != cached.Token
	return !hasForeignWrite && cached.PurgeEpoch >= purgeFloor
}
