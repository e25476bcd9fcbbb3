package protocol

import (
	"slices"

	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
)

// A partition consists of the objects of a set that have the same preferred holder. That holder may lock
// the partition, and then replace any of its keys with a speculative write: one round, without a key lock.
//
// The partition lock stands in for the fencing of a key lock. The write round itself stands in for its read.

// PartitionTokenCount is the number of tokens that a partition lock covers. Another holder skips them to
// take a key of the partition. It is below ticketTokenCount, so that this invalidates no ticket.
const PartitionTokenCount = ticketTokenCount / 2

// FindPartition returns the partition of the key name, which is the position of its preferred holder.
func FindPartition(set int, name string, allPositions diskset.Mask) int {
	return SelectHolder(HashKey(set, name), allPositions)
}

// PartitionFence is one disk's promise that only one process uses the tokens up to LastToken for the keys of a partition.
//
// A speculative write that fails can remain on a few disks, and no majority knows its token. Because a
// majority has this fence, every write that begins later still has a higher token, and supersedes it.
type PartitionFence struct {
	Process   uint64
	LastToken uint64
	// Floor is the LastToken of the previous process, whose tokens Process does not know.
	Floor uint64
}

// Admits reports whether process may use token for a key of the partition.
func (f PartitionFence) Admits(process, token uint64) bool {
	return token > f.LastToken || process == f.Process && token > f.Floor
}

// Extend returns the fence after a partition lock of process up to lastToken. f must admit the lock's first token.
func (f PartitionFence) Extend(process, lastToken uint64) PartitionFence {
	if process != f.Process {
		f.Floor = f.LastToken
	}
	f.Process = process
	f.LastToken = max(f.LastToken, lastToken)
	return f
}

// IsSpeculative reports whether revision was written without a key lock. The sequences under a key lock start at 1.
func IsSpeculative(revision revisioned.Revision) bool {
	return revision.Token != 0 && revision.Sequence == 0
}

// ConfirmsBase is one voting disk's statement that a speculative revision continues the right request list.
// records are those of the key after the disk accepted the revision, and base is what its holder found locally.
//
// V such disks intersect every write quorum and accept no older revision any more. So no revision between
// the two is committed, or will be. Only then is the speculative revision acknowledged and marked.
func ConfirmsBase(records []revisioned.Record, speculative revisioned.Revision, base CachedRevision, purgeFloor uint64) bool {
	var newestOther revisioned.Revision
	for _, stored := range records {
		if stored.Revision != speculative {
			newestOther = stored.Revision
		}
	}
	return IsCachedRevisionValid(base, newestOther, purgeFloor)
}

// RecoverRequestList corrects the request list of a speculative revision that recovery chose.
//
// Its write was unconditional, so it is valid after any revision. Its list is not, because the base may be
// unconfirmed. previous is the list of the next older revision, or of the absent key. It is nil if that revision is
// unmarked, which leaves the outcome of all earlier requests unknown.
func RecoverRequestList(speculative revisioned.Revision, own RequestList, previous *RequestList) RequestList {
	if previous == nil {
		return RequestList{FirstToken: speculative.Token, IDs: own.IDs}
	}
	merged := RequestList{FirstToken: max(own.FirstToken, previous.FirstToken), IDs: slices.Clone(own.IDs)}
	for _, id := range previous.IDs {
		if !slices.Contains(own.IDs, id) {
			merged.IDs = append(merged.IDs, id)
		}
	}
	return merged
}
