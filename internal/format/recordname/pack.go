package recordname

import (
	"encoding/hex"
	"fmt"
	"strconv"
)

// packSetDigits hexadecimal digits hold any set.
const packSetDigits = 8

// PackRef identifies a pack. Its record has no slot, so its name includes the set.
type PackRef struct {
	Set    int
	DataID [DataIDSize]byte
}

// FormatName returns the name of the pack's record.
func (r PackRef) FormatName() string {
	return fmt.Sprintf("%s%0*x%x", KindPack.FormatPrefix(), packSetDigits, r.Set, r.DataID)
}

func parsePack(name string) (ref PackRef, isValid bool) {
	if len(name) != 1+packSetDigits+2*DataIDSize {
		return PackRef{}, false
	}
	// The comparison detects the errors of both calls.
	set, _ := strconv.ParseUint(name[1:][:packSetDigits], 16, 31)
	_, _ = hex.Decode(ref.DataID[:], []byte(name[1+packSetDigits:]))
	ref.Set = int(set)
	return ref, ref.FormatName() == name
}
