// Package diskset defines what messages and stored state say about the disks of an
// erasure set: subsets of their positions, their incarnations and the set's epochs.
package diskset

import (
	"iter"
	"math"
	"math/bits"

	"skerry/internal/base/wire"
)

// MaxDiskCount is the size of the largest erasure set.
const MaxDiskCount = 16

// Mask is a set of disk positions within one erasure set.
type Mask uint16

// MaskOf returns the mask that contains only position.
func MaskOf(position int) Mask { return 1 << position }

// Has reports whether m contains position.
func (m Mask) Has(position int) bool { return m&MaskOf(position) != 0 }

// Count returns the number of positions in m.
func (m Mask) Count() int { return bits.OnesCount16(uint16(m)) }

// Positions iterates over m in ascending order.
func (m Mask) Positions() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := m; rest != 0 && yield(bits.TrailingZeros16(uint16(rest))); {
			rest &= rest - 1
		}
	}
}

// Append appends the encoding of m to b.
func (m Mask) Append(b []byte) []byte { return wire.AppendInt(b, int(m)) }

// ReadMask decodes a value written by Mask.Append.
func ReadMask(d *wire.Decoder) Mask { return Mask(d.Int(math.MaxUint16)) }
