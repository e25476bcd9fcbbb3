package diskset

import (
	"math/rand/v2"

	"skerry/internal/base/wire"
)

// TokenStep leaves room below a token's counter for the server index and one zero bit.
const TokenStep = 1 << 13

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
