package disk

import "time"

// The unit of these limits is a byte of an object's body, of which each disk stores a quarter or more.
const (
	// MaxRecordSupply is the supply of a disk whose log keeps up. Only memory limits the writes then.
	MaxRecordSupply = 256 << 20
	// boundRecordSupply makes a commit of a hard disk last about two seeks.
	boundRecordSupply = 16 << 20
	// maxHoldTime leaves a set about three times the bytes per second of the design load.
	maxHoldTime = 2 * time.Second
)

// GetRecordSupply returns how many bytes of small writes may be in flight to the disk's set, and for how
// long each should keep its credit after its commit, so that compaction keeps up.
func (s *Store) GetRecordSupply() (byteCount int64, holdTime time.Duration) {
	holdTime = time.Duration(s.GetCompactionDebt() * float64(maxHoldTime))
	if holdTime > 0 || s.isWriteBound() {
		return boundRecordSupply, holdTime
	}
	return MaxRecordSupply, 0
}

// isWriteBound reports whether the log of a hard disk grows so fast that its commits delay small requests.
// Writes that are combined or refused reach no disk, and so are not limited.
func (s *Store) isWriteBound() bool {
	// The rate is five times that of the design load. The backlog shows a burst before the rate does.
	const minCommitBytesPerSecond, minPendingBytes = 8 << 20, 1 << 20
	return s.GetLoad().CommitBytesPerSecond > minCommitBytesPerSecond || s.Log.GetPendingSize() > minPendingBytes && s.Log.CommitsToRotatingDisk()
}
