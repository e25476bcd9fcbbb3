package protocol

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"skerry/internal/format/diskset"
)

// HashKey returns the argument of SelectHolder for the key name in set.
func HashKey(set int, name string) uint64 { return xxh3.HashStringSeed(name, uint64(set)) }

// SelectHolder returns the position among candidates with the highest rendezvous score. Removing a
// candidate moves only its own keys. Servers that disagree on the candidates are slower, never wrong.
// Changing this function loses no data, but makes the stored copies of small bodies useless.
func SelectHolder(keyHash uint64, candidates diskset.Mask) (holder int) {
	var highestScore uint64
	for position := range candidates.Positions() {
		// One step of the wyrand generator.
		state := keyHash + uint64(position)*0xa0761d6478bd642f
		high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
		if score := high ^ low; score >= highestScore {
			holder = position
			highestScore = score
		}
	}
	return holder
}
