package protocol

import (
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
)

// A purge removes tombstones in two phases. In the first, all n disks confirm that they durably
// hold them as committed, and raise their purge epoch. In the second, the epoch becomes the
// set's purge floor and the tombstones are removed.
//
// After the first phase no disk has an older revision of those keys. One can still be in a
// holder's cache, in a message or on a disk's old image, but each of these carries a lower
// epoch, and nothing below the floor is accepted.

// IsPurgeable reports whether the records of a key consist of one committed tombstone.
func IsPurgeable(records []revisioned.Record) bool {
	const committedTombstone = revisioned.Tombstone | revisioned.Marked
	return len(records) == 1 && records[0].Flags&committedTombstone == committedTombstone
}

// ConfirmsTombstone reports whether a disk with the records of a key, oldest first, agrees to
// purge tombstone. It must be the oldest, or its removal would expose a deleted revision.
func ConfirmsTombstone(records []revisioned.Record, tombstone revisioned.Revision) bool {
	return len(records) > 0 && records[0].Revision == tombstone && records[0].Flags&revisioned.Marked != 0
}

// ChoosePurgeEpoch returns the lowest epoch above those of the disks and the tokens of the tombstones.
//
// An absent key's request list starts at the purge epoch, since any earlier write may have been deleted
// and purged. A lower epoch therefore lets more writes be resolved. With the newest token as
// the epoch, each purge would leave the outcome of every running write to a new key unknown.
func ChoosePurgeEpoch(disks []diskset.DiskEpochs, tombstones []revisioned.Change) uint64 {
	var highest uint64
	for _, epochs := range disks {
		highest = max(highest, epochs.PurgeEpoch)
	}
	for _, tombstone := range tombstones {
		highest = max(highest, tombstone.Revision.Token)
	}
	return highest + 1
}
