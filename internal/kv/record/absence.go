package record

import (
	"strconv"
	"strings"
	"time"
)

// absenceETagPrefix starts the ETag of a tombstone that no deletion has written. That of any other is empty.
const absenceETagPrefix = "absent:"

// MarkAsAbsence makes a tombstone stand for a key that had no record. importedAt is the topology.Set.ImportedAt of its set.
func (v *Value) MarkAsAbsence(importedAt int64) {
	v.ETag = absenceETagPrefix + strconv.FormatInt(importedAt, 10)
}

// ParseAbsence returns the argument of MarkAsAbsence. v must be a tombstone.
func (v *Value) ParseAbsence() (importedAt time.Time, isAbsence bool) {
	text, hasPrefix := strings.CutPrefix(v.ETag, absenceETagPrefix)
	milliseconds, err := strconv.ParseInt(text, 10, 64)
	return time.UnixMilli(milliseconds), hasPrefix && err == nil
}
