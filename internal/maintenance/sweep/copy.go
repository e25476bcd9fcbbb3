package sweep

import (
	"skerry/internal/base/wire"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

// copyStateName holds the ID of the copied disk for which a sweep was queued. A further copy inherits the value, but has another ID.
const copyStateName = "heal/swept-copy"

func isUnsweptCopy(store *disk.Store) bool {
	return store.Volume.IsCopy() && local.LoadState(store, copyStateName, (*wire.Decoder).Uint64) != store.ID()
}

// requestSweepOfCopy queues one sweep of a disk that `disk copy` has written, because the unreadable sectors of its source
// have become corrupt shards. If the queue is full, a later call succeeds.
func (s *Sweeper) requestSweepOfCopy() error {
	if !s.needsCopySweep {
		return nil
	}
	if isQueued := s.requests.add(Request{}) == nil; !isQueued {
		return nil
	}
	// After a failure of either write, the next Sweeper of the disk queues the sweep again.
	s.needsCopySweep = false
	if err := s.updateRequests(func() {}); err != nil {
		return err
	}
	return s.SaveState(copyStateName, wire.AppendUint64(nil, s.Store.ID()))
}
