// Package quorum sends requests to the disks of an erasure set and decides which
// replies may be counted: those of a disk that is neither superseded by a later
// incarnation nor behind a completed tombstone purge.
package quorum

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
)

// Incarnation identifies one start of a disk: a counter in the high bits and a
// random nonce in the low bits. Nonce 0 is reserved for a disk declared lost.
type Incarnation uint64

const nonceMask = 1<<40 - 1

// Next returns a new incarnation above i.
func (i Incarnation) Next() Incarnation { return i.NextLost() + 1 + rand.N[Incarnation](nonceMask) }

// NextLost returns the incarnation that supersedes i and declares the disk lost.
func (i Incarnation) NextLost() Incarnation { return (i | nonceMask) + 1 }

// IsLost reports whether i declares its disk lost.
func (i Incarnation) IsLost() bool { return i != 0 && i&nonceMask == 0 }

// DiskEpochs describes the disk that produced a reply.
type DiskEpochs struct {
	Incarnation Incarnation
	PurgeEpoch  uint64 // highest purge that the disk has prepared
}

// SetState is what a server has learned about a set. Every field only rises.
type SetState struct {
	Incarnations [MaxDiskCount]Incarnation
	PurgeFloor   uint64 // highest completed purge
	TokenFloor   uint64 // some disk has restarted and refuses tokens up to this one
	LayoutEpoch  uint64 // a layout below this one may assign slots to the set wrongly
}

// IsSuperseded reports whether the disk at position has started again since it replied with epochs.
//
// A disk may lose its state at any start. Before it votes again, it has a majority record its new
// incarnation and then copies from them. A quorum that contains one of those peers either precedes that copy,
// which therefore includes its write, or learns the new incarnation here and does not count the lost reply.
func (s *SetState) IsSuperseded(position int, epochs DiskEpochs) bool {
	return epochs.Incarnation < s.Incarnations[position]
}

// HasMissedPurge reports whether a disk that replied with epochs may hold versions whose tombstones are purged.
func (s *SetState) HasMissedPurge(epochs DiskEpochs) bool { return epochs.PurgeEpoch < s.PurgeFloor }

// Append appends the encoding of s to b.
func (s *SetState) Append(b []byte) []byte {
	for _, incarnation := range s.Incarnations {
		b = wire.AppendUvarint(b, uint64(incarnation))
	}
	b = wire.AppendUvarint(b, s.PurgeFloor)
	b = wire.AppendUvarint(b, s.TokenFloor)
	return wire.AppendUvarint(b, s.LayoutEpoch)
}

// ReadSetState decodes a value written by SetState.Append.
func ReadSetState(d *wire.Decoder) (s SetState) {
	for position := range s.Incarnations {
		s.Incarnations[position] = Incarnation(d.Uvarint())
	}
	s.PurgeFloor = d.Uvarint()
	s.TokenFloor = d.Uvarint()
	if d.Len() > 0 { // The first disk format ends here.
		s.LayoutEpoch = d.Uvarint()
	}
	return s
}

type digestedSetState struct {
	SetState
	digest uint64 // never 0
}

// View is a server's SetState of one set, and its clock for fencing tokens.
// Requests carry a digest of the view; a reply includes the responder's whole
// SetState only if the digests differ.
type View struct {
	mergeMutex   sync.Mutex
	state        atomic.Pointer[digestedSetState]
	localEpochs  atomic.Pointer[DiskEpochs]
	highestToken atomic.Uint64
}

// NewView returns an empty view. That is safe: each reply carries its sender's view, so
// a quorum supplies every incarnation and purge by which its replies must be judged.
func NewView() *View {
	v := &View{}
	v.state.Store(&digestedSetState{digest: 1})
	v.localEpochs.Store(&DiskEpochs{})
	return v
}

// State returns an immutable snapshot.
func (v *View) State() *SetState { return &v.state.Load().SetState }

// Merge raises the view to other.
func (v *View) Merge(other SetState) {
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
func (v *View) RaiseIncarnation(position int, incarnation Incarnation) {
	var update SetState
	update.Incarnations[position] = incarnation
	v.Merge(update)
}

// SetLocalEpochs sets the epochs of this server's disk.
func (v *View) SetLocalEpochs(epochs DiskEpochs) { v.localEpochs.Store(&epochs) }

// LocalEpochs returns the epochs of this server's disk, or the zero DiskEpochs if it is offline.
func (v *View) LocalEpochs() DiskEpochs { return *v.localEpochs.Load() }

// appendEpochs appends epochs, and the view's SetState unless
// requesterDigest shows that the requester has it. Digest 0 matches no view.
func (v *View) appendEpochs(b []byte, requesterDigest uint64, epochs DiskEpochs) []byte {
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
func (v *View) readEpochs(d *wire.Decoder) DiskEpochs {
	epochs := DiskEpochs{Incarnation: Incarnation(d.Uint64()), PurgeEpoch: d.Uvarint()}
	v.ObserveToken(d.Uint64())
	if d.Bool() {
		v.Merge(ReadSetState(d))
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

// TokenStep leaves room below a token's counter for the server index and one zero bit.
const TokenStep = 1 << 13

// AllocateToken returns an even token above every observed one. The server index
// in its low bits makes it unique. Odd values are left for lock table floors.
func (v *View) AllocateToken(server int) uint64 {
	return v.highestToken.Add(TokenStep)&^(TokenStep-1) | uint64(server)<<1
}
