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

// Stamp describes the disk that produced a reply.
type Stamp struct {
	Incarnation Incarnation
	PurgeEpoch  uint64 // highest purge that the disk has prepared
}

// Knowledge is what a server has learned about a set. Every field only rises.
type Knowledge struct {
	Incarnations [MaxDiskCount]Incarnation
	PurgeFloor   uint64 // highest completed purge
	TokenFloor   uint64 // some disk has restarted and refuses tokens up to this one
}

// Append appends the encoding of k to b.
func (k *Knowledge) Append(b []byte) []byte {
	for _, incarnation := range k.Incarnations {
		b = wire.AppendUvarint(b, uint64(incarnation))
	}
	return wire.AppendUvarint(wire.AppendUvarint(b, k.PurgeFloor), k.TokenFloor)
}

// ReadKnowledge decodes a value written by Knowledge.Append.
func ReadKnowledge(d *wire.Decoder) (k Knowledge) {
	for position := range k.Incarnations {
		k.Incarnations[position] = Incarnation(d.Uvarint())
	}
	k.PurgeFloor, k.TokenFloor = d.Uvarint(), d.Uvarint()
	return k
}

type digestedKnowledge struct {
	Knowledge
	digest uint64 // never 0
}

// View is a server's Knowledge of one set, and its clock for fencing tokens.
// Requests carry a digest of the view; a reply includes the responder's whole
// Knowledge only if the digests differ.
type View struct {
	mergeMutex   sync.Mutex
	knowledge    atomic.Pointer[digestedKnowledge]
	localStamp   atomic.Pointer[Stamp]
	highestToken atomic.Uint64
}

// NewView returns a view that knows nothing.
func NewView() *View {
	v := &View{}
	v.knowledge.Store(&digestedKnowledge{digest: 1})
	v.localStamp.Store(&Stamp{})
	return v
}

// Knowledge returns an immutable snapshot.
func (v *View) Knowledge() *Knowledge { return &v.knowledge.Load().Knowledge }

// Merge raises the view to other.
func (v *View) Merge(other Knowledge) {
	v.mergeMutex.Lock()
	defer v.mergeMutex.Unlock()
	current := v.Knowledge()
	other.PurgeFloor = max(other.PurgeFloor, current.PurgeFloor)
	other.TokenFloor = max(other.TokenFloor, current.TokenFloor)
	v.ObserveToken(other.TokenFloor)
	for position, incarnation := range current.Incarnations {
		other.Incarnations[position] = max(other.Incarnations[position], incarnation)
	}
	if other == *current {
		return
	}
	v.knowledge.Store(&digestedKnowledge{other, xxh3.Hash(other.Append(nil)) | 1})
}

// RaiseIncarnation merges one disk's incarnation.
func (v *View) RaiseIncarnation(position int, incarnation Incarnation) {
	var update Knowledge
	update.Incarnations[position] = incarnation
	v.Merge(update)
}

// SetLocalStamp sets the stamp of this server's disk.
func (v *View) SetLocalStamp(stamp Stamp) { v.localStamp.Store(&stamp) }

// LocalStamp returns the stamp of this server's disk, or the zero Stamp if it is offline.
func (v *View) LocalStamp() Stamp { return *v.localStamp.Load() }

// appendStamp appends stamp, and the view's Knowledge unless
// requesterDigest shows that the requester has it. Digest 0 matches no view.
func (v *View) appendStamp(b []byte, requesterDigest uint64, stamp Stamp) []byte {
	b = wire.AppendUint64(b, uint64(stamp.Incarnation))
	b = wire.AppendUvarint(b, stamp.PurgeEpoch)
	b = wire.AppendUint64(b, v.highestToken.Load())
	knowledge := v.knowledge.Load()
	if knowledge.digest == requesterDigest {
		return wire.AppendBool(b, false)
	}
	return knowledge.Append(wire.AppendBool(b, true))
}

// ReadStamp decodes a stamp and merges what its sender knows.
func (v *View) ReadStamp(d *wire.Decoder) Stamp {
	stamp := Stamp{Incarnation(d.Uint64()), d.Uvarint()}
	v.ObserveToken(d.Uint64())
	if d.Bool() {
		v.Merge(ReadKnowledge(d))
	}
	return stamp
}

// IsCurrent reports whether a quorum may count a reply with stamp. Call it after
// reading the stamps of all replies in that quorum.
func (v *View) IsCurrent(position int, stamp Stamp) bool {
	knowledge := v.Knowledge()
	return stamp.Incarnation >= knowledge.Incarnations[position] && stamp.PurgeEpoch >= knowledge.PurgeFloor
}

// ObserveToken makes later tokens exceed token.
func (v *View) ObserveToken(token uint64) {
	for highest := v.highestToken.Load(); token > highest; highest = v.highestToken.Load() {
		v.highestToken.CompareAndSwap(highest, token)
	}
}

// tokenStep leaves room below a token's counter for the server index and one zero bit.
const tokenStep = 1 << 13

// AllocateToken returns an even token above every observed one. The server index
// in its low bits makes it unique. Odd values are left for lock table floors.
func (v *View) AllocateToken(server int) uint64 {
	return v.highestToken.Add(tokenStep)&^(tokenStep-1) | uint64(server)<<1
}
