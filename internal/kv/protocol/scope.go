package protocol

import (
	"skerry/internal/cluster/topology"
	"skerry/internal/format/errcode"
)

// Scope is one disk's newest revision of the record that admits a bucket's objects to its set.
type Scope struct {
	IsKnown, IsOpen bool
	// MinToken is above the token of every write to an earlier bucket of the same name.
	MinToken   uint64
	Versioning Versioning
}

// CheckScope returns the reason, if any, for which a disk refuses a live revision with token in scope.
//
// A bucket is deleted by closing its scope on W disks and then finding it empty. A later write can
// be accepted only by the m disks that missed the closing, and by the m that have lost the record and do not
// vote yet. Where those would form a write quorum, the latter refuse. Elsewhere they accept, which
// keeps a rebuilding disk from missing new writes.
func CheckScope(geometry topology.Geometry, scope Scope, isVoting bool, token uint64) error {
	switch {
	case !isVoting && 2*geometry.ParityCount >= geometry.WriteQuorum():
		return errcode.NotVoting
	case !isVoting && !scope.IsKnown:
		return nil
	case !scope.IsOpen:
		return errcode.ScopeClosed
	case token < scope.MinToken:
		// RecoverRevision discards such a revision, so it must not be acknowledged.
		return errcode.Fenced
	}
	return nil
}
