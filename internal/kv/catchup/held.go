package catchup

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"skerry/internal/format/revisioned"
)

// heldGenerationSize is the number of changes by which the logs of two peers may be apart: 3 s of the fastest ingest.
const heldGenerationSize = 1 << 17

// changeHasher computes 128-bit hashes of changes. Its seed is random, so clients cannot choose keys that collide.
type changeHasher struct {
	seed  uint64
	input []byte
}

// computeHash covers the flags that all disks share.
func (h *changeHasher) computeHash(change revisioned.Change) xxh3.Uint128 {
	h.input = binary.LittleEndian.AppendUint64(h.input[:0], change.Revision.Token)
	h.input = binary.LittleEndian.AppendUint64(h.input, change.Revision.Sequence)
	h.input = append(h.input, byte(change.Flags&(revisioned.Marked|revisioned.Tombstone)))
	h.input = append(h.input, change.Key...)
	return xxh3.Hash128Seed(h.input, h.seed)
}

// heldChanges remembers the latest changes that the disk was found to hold. Every peer reports the same
// ones in about the same order, so each costs one lookup, not one for each peer.
type heldChanges struct {
	hasher            changeHasher
	current, previous map[xxh3.Uint128]struct{}
}

func newHeldChanges() *heldChanges {
	return &heldChanges{hasher: changeHasher{seed: rand.Uint64()}, current: map[xxh3.Uint128]struct{}{}}
}

func (h *heldChanges) contains(hash xxh3.Uint128) bool {
	_, isHeld := h.current[hash]
	if !isHeld {
		_, isHeld = h.previous[hash]
	}
	return isHeld
}

func (h *heldChanges) add(hash xxh3.Uint128) {
	if len(h.current) == heldGenerationSize {
		h.previous, h.current = h.current, map[xxh3.Uint128]struct{}{}
	}
	h.current[hash] = struct{}{}
}

// findLackingKeys returns the keys of the changes that the disk does not cover, in the order of changes,
// and the number of other keys that it looked up.
func (c *Copier) findLackingKeys(changes []revisioned.Change, held *heldChanges) (lackingKeys []string, presentCount int, err error) {
	recordsByKey, isLacking := map[string][]revisioned.Record{}, map[string]bool{}
	for _, change := range changes {
		hash := held.hasher.computeHash(change)
		if held.contains(hash) || isLacking[change.Key] {
			continue
		}
		records, isLoaded := recordsByKey[change.Key]
		if !isLoaded {
			if records, err = c.store.Get(change.Key); err != nil {
				return nil, 0, err
			}
			recordsByKey[change.Key] = records
		}
		if coversRevision(records, change.Revision, change.Flags&revisioned.Marked) {
			held.add(hash)
		} else {
			isLacking[change.Key] = true
			lackingKeys = append(lackingKeys, change.Key)
		}
	}
	c.lookupCount.Add(uint64(len(recordsByKey)))
	return lackingKeys, len(recordsByKey) - len(lackingKeys), nil
}
