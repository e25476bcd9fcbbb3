package catchup

import (
	"cmp"
	"time"
)

// Limits bounds the memory and the messages of catch-up. A zero field selects the default. Tests
// lower them, so that a few writes reach the code for a large backlog.
type Limits struct {
	// MissedWriteCount bounds the writes that a MissedWrites lists individually.
	MissedWriteCount int
	// ChangePageSize bounds the changes in one poll reply.
	ChangePageSize int
	// RangeKeyCount is the number of keys that share a digest.
	RangeKeyCount int
	// DigestPageSize bounds the keys of one round of a comparison. It is a multiple of DigestsPerCopy.
	DigestPageSize int
	// MinWindowKeyCount is the least number of keys that one scan of the index lists for a copy in log order.
	MinWindowKeyCount int
	// LogRereadTime is the time for each key in which such a copy regains its progress in another peer's log.
	LogRereadTime time.Duration
}

func (l Limits) applyDefaults() Limits {
	l.MissedWriteCount = cmp.Or(l.MissedWriteCount, 1<<15)
	l.ChangePageSize = cmp.Or(l.ChangePageSize, 1024)
	l.RangeKeyCount = cmp.Or(l.RangeKeyCount, 32)
	l.DigestPageSize = cmp.Or(l.DigestPageSize, maxDigestPageSize)
	l.MinWindowKeyCount = cmp.Or(l.MinWindowKeyCount, 1<<15)
	l.LogRereadTime = cmp.Or(l.LogRereadTime, 100*time.Microsecond)
	return l
}
