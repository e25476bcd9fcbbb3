package quorum

import (
	"math"

	"skerry/internal/format/diskset"
)

// Tally records which disks accepted a request, and their epochs.
type Tally struct {
	Accepted diskset.Mask
	Epochs   [diskset.MaxDiskCount]diskset.DiskEpochs
}

// DropSuperseded removes from Accepted, and returns, the replies that view no longer counts.
func (t *Tally) DropSuperseded(view *View) diskset.Mask { return t.dropSuperseded(view.State(), false) }

func (t *Tally) dropSuperseded(state *diskset.SetState, acceptsMissedPurge bool) (dropped diskset.Mask) {
	for position := range t.Accepted.Positions() {
		epochs := t.Epochs[position]
		isPurgeCurrent := acceptsMissedPurge || !state.HasMissedPurge(epochs)
		if state.IsSuperseded(position, epochs) || !isPurgeCurrent {
			dropped |= diskset.MaskOf(position)
		}
	}
	t.Accepted &^= dropped
	return dropped
}

// LowestPurgeEpoch returns the epoch of a lock or heal batch that rests on the accepted replies.
func (t *Tally) LowestPurgeEpoch() uint64 {
	lowest := uint64(math.MaxUint64)
	for position := range t.Accepted.Positions() {
		lowest = min(lowest, t.Epochs[position].PurgeEpoch)
	}
	return lowest
}
