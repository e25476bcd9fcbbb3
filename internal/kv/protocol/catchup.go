package protocol

import (
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
)

// Sources are the disks whose replies one round of catch-up counts, the asking disk included.
type Sources struct {
	Geometry topology.Geometry
	Present  diskset.Mask
	Voting   diskset.Mask // present and caught up
	Blank    diskset.Mask // present, and started empty or about to discard their records
	Lost     diskset.Mask // declared lost by the operator
	// HasRecords distinguishes a set whose disks were emptied from a new one.
	HasRecords bool
}

// CountPossibleAcks bounds how many disks can have acknowledged an update that the sources in lacking do not have.
//
// Every absent disk may have. A voting source has not, since it would still have the update. A
// source that does not vote may have lost it, and so may a disk that is declared lost, but the
// fault model allows that for at most m disks at a time. This is what lets a set start after a power cut,
// when no disk votes. If more than m are blank or declared lost, the model is exceeded and all of them
// count, so that empty disks never outvote the remaining data.
func (s Sources) CountPossibleAcks(lacking diskset.Mask) int {
	lacking &= s.Present
	lost := s.Lost &^ s.Present
	stateLossCount := min((lacking&^s.Voting | lost).Count(), s.Geometry.ParityCount)
	if s.HasRecords {
		stateLossCount = max(stateLossCount, (lacking&s.Blank | lost).Count())
	}
	return s.Geometry.DiskCount - (lacking | lost).Count() + stateLossCount
}

// MayBeCommitted reports whether W disks can have acknowledged an unmarked revision that only the sources in having report.
//
// Catch-up copies no other unmarked revision. The copies would remove the proof by which
// RecoverRevision skips it, and a write that failed long ago would apply when its only disk returns.
func (s Sources) MayBeCommitted(having diskset.Mask) bool {
	return s.CountPossibleAcks(^having) >= s.Geometry.WriteQuorum()
}

// IsSufficient reports whether the sources in subset intersect every past majority in a disk
// that has kept its state. A disk that has copied from them knows every token that won a lock
// and, since W is at least Q, every committed revision.
func (s Sources) IsSufficient(subset diskset.Mask) bool {
	return s.CountPossibleAcks(subset) < s.Geometry.LockQuorum()
}
