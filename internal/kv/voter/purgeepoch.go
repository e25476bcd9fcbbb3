package voter

import (
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
)

// PreparePurgeEpoch raises the purge epoch in the first phase of a purge, without an fsync.
// The server at position sender must have locked lockKey with token.
func (v *Voter) PreparePurgeEpoch(lockKey string, sender int, token, epoch uint64) error {
	return v.table.Load().AcceptWrite(lockKey, sender, revisioned.Revision{Token: token}, func() error {
		return v.updateMembership(func() error {
			if v.CheckCurrent() != nil || epoch <= v.purgeEpoch.Load() {
				return errcode.Fenced
			}
			v.purgeEpoch.Store(epoch)
			return nil
		})
	})
}

// SavePurgeFloor appends the view, which has the floor, to the log. It fails unless the disk has prepared that purge.
func (v *Voter) SavePurgeFloor() error { return v.updateMembership(v.CheckCurrent) }

// AdoptPurgeEpoch raises the purge epoch to that of the peers from which the disk has caught up.
func (v *Voter) AdoptPurgeEpoch(epoch uint64) error {
	return v.updateMembership(func() error {
		if err := v.CheckCurrent(); err != nil {
			return err
		}
		v.purgeEpoch.Store(max(v.purgeEpoch.Load(), epoch))
		return nil
	})
}

// DiscardRecords empties a disk that has missed a purge, which lets it adopt the purge floor.
func (v *Voter) DiscardRecords() error {
	if err := v.store.DiscardRecords(); err != nil {
		return err
	}
	return v.updateMembership(func() error {
		v.purgeEpoch.Store(v.set.View.State().PurgeFloor)
		return nil
	})
}
