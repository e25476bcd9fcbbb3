// Package quorum sends requests to the disks of an erasure set and decides which
// replies may be counted: those of a disk that is neither superseded by a later
// incarnation nor behind a completed tombstone purge.
package quorum

import (
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
)

type digestedSetState struct {
	diskset.SetState
	digest uint64 // never 0
}

// View is a server's SetState of one set, and its clock for fencing tokens.
// Requests carry a digest of the view; a reply includes the responder's whole
// SetState only if the digests differ.
type View struct {
	mergeMutex   sync.Mutex
	state        atomic.Pointer[digestedSetState]
	localEpochs  atomic.Pointer[diskset.DiskEpochs]
	highestToken atomic.Uint64
}

// NewView returns an empty view. That is safe: each reply carries its sender's view, so
// a quorum supplies every incarnation and purge by which its replies must be judged.
func NewView() *View {
	v := &View{}
	v.state.Store(&digestedSetState{digest: 1})
	v.localEpochs.Store(&diskset.DiskEpochs{})
	return v
}

// State returns an immutable snapshot.
func (v *View) State() *diskset.SetState { return &v.state.Load().SetState }

// Merge raises the view to other.
func (v *View) Merge(other diskset.SetState) {
	v.mergeMutex.Lock()
	defer v.mergeMutex.Unlock()
	current := v.State()
	other.PurgeFloor = max(other.PurgeFloor, current.PurgeFloor)
	other.TokenFloor = max(other.TokenFloor, current.TokenFloor)
	other.LayoutEpoch = max(other.LayoutEpoch, current.LayoutEpoch)
	v.ObserveToken(other.TokenFloor)
	for position, incarnation := range current.Incarnations {
		other.Incarnations[position] = max(other.Incarnations[position], incarnation)
	}
	if other == *current {
		return
	}
	v.state.Store(&digestedSetState{SetState: other, digest: xxh3.Hash(other.Append(nil)) | 1})
}

// RaiseIncarnation merges one disk's incarnation.
func (v *View) RaiseIncarnation(position int, incarnation diskset.Incarnation) {
	var update diskset.SetState
	update.Incarnations[position] = incarnation
	v.Merge(update)
}

// SetLocalEpochs sets the epochs of this server's disk.
func (v *View) SetLocalEpochs(epochs diskset.DiskEpochs) { v.localEpochs.Store(&epochs) }

// LocalEpochs returns the epochs of this server's disk, or the zero DiskEpochs if it is offline.
func (v *View) LocalEpochs() diskset.DiskEpochs { return *v.localEpochs.Load() }

// appendEpochs appends epochs, and the view's SetState unless
// requesterDigest shows that the requester has it. Digest 0 matches no view.
func (v *View) appendEpochs(b []byte, requesterDigest uint64, epochs diskset.DiskEpochs) []byte {
	b = wire.AppendUint64(b, uint64(epochs.Incarnation))
	b = wire.AppendUvarint(b, epochs.PurgeEpoch)
	b = wire.AppendUint64(b, v.highestToken.Load())
	state := v.state.Load()
	if state.digest == requesterDigest {
		return wire.AppendBool(b, false)
	}
	return state.Append(wire.AppendBool(b, true))
}

// readEpochs decodes a epochs and merges what its sender knows.
func (v *View) readEpochs(d *wire.Decoder) diskset.DiskEpochs {
	epochs := diskset.DiskEpochs{Incarnation: diskset.Incarnation(d.Uint64()), PurgeEpoch: d.Uvarint()}
	v.ObserveToken(d.Uint64())
	if d.Bool() {
		v.Merge(diskset.ReadSetState(d))
	}
	return epochs
}

// HighestToken returns a bound of the tokens that were observed or allocated.
func (v *View) HighestToken() uint64 { return v.highestToken.Load() }

// ObserveToken makes later tokens exceed token.
func (v *View) ObserveToken(token uint64) {
	for highest := v.highestToken.Load(); token > highest; highest = v.highestToken.Load() {
		v.highestToken.CompareAndSwap(highest, token)
	}
}

// AllocateToken returns an even token above every observed one. The server index
// in its low bits makes it unique. Odd values are left for lock table floors.
func (v *View) AllocateToken(server int) uint64 {
	return v.highestToken.Add(diskset.TokenStep)&^(diskset.TokenStep-1) | uint64(server)<<1
}
