package quorum

import (
	"sync/atomic"
	"time"

	"skerry/internal/format/diskset"
)

const (
	// failurePenalty is how long a disk that failed or stalled is not expected to store a new
	// write. Writes are still sent to it, and a success ends the penalty early.
	failurePenalty = 10 * time.Second
	// missingShardPenalty is long, because healing has spare sources, and a rebuild takes hours.
	missingShardPenalty = 30 * time.Second
)

// expiring is a value that becomes zero after a lifetime. Reading an absent one reads no clock.
type expiring[T any] struct {
	entry atomic.Pointer[expiringEntry[T]]
}

type expiringEntry[T any] struct {
	value  T
	expiry time.Time
}

func (e *expiring[T]) set(value T, lifetime time.Duration) {
	e.entry.Store(&expiringEntry[T]{value, time.Now().Add(lifetime)})
}

func (e *expiring[T]) clear() {
	if e.entry.Load() != nil { // Avoids writing a cache line that all requests read.
		e.entry.Store(nil)
	}
}

func (e *expiring[T]) get() (value T) {
	entry := e.entry.Load()
	if entry == nil {
		return value
	}
	if time.Until(entry.expiry) > 0 {
		return entry.value
	}
	e.entry.CompareAndSwap(entry, nil)
	return value
}

// DiskHealth is what one server knows about one disk. It affects only latency, cost and early
// refusals, never an answer. It is safe for concurrent use.
type DiskHealth struct {
	failed, missingShard expiring[bool]
	observedDelays       [readClassCount]expiring[time.Duration]

	// FaultReporter sets these.
	reportedDelays                                   expiring[Delays]
	reportedFull, reportedRebuilding, reportedCutOff expiring[bool]
	relays                                           atomic.Uint32 // a Mask
}

// RecordFailure notes a write that the disk failed or left unanswered.
func (h *DiskHealth) RecordFailure() { h.failed.set(true, failurePenalty) }

// RecordDurableWrite notes an acknowledged write, which ends the effect of failures.
func (h *DiskHealth) RecordDurableWrite() { h.failed.clear() }

// RecordMissingShard notes a healing read of a shard that the disk does not have.
func (h *DiskHealth) RecordMissingShard() { h.missingShard.set(true, missingShardPenalty) }

// LacksShards reports whether the disk is probably being healed itself.
func (h *DiskHealth) LacksShards() bool { return h.missingShard.get() }

// RecordFull notes that the disk has no room for new data.
func (h *DiskHealth) RecordFull() { h.reportedFull.set(true, faultReportLifetime) }

// RecordRebuilding notes that the disk spends its time on writing rebuilt shards.
func (h *DiskHealth) RecordRebuilding() { h.reportedRebuilding.set(true, faultReportLifetime) }

// RecordDelays notes what the disk's server has reported.
func (h *DiskHealth) RecordDelays(delays Delays) { h.reportedDelays.set(delays, faultReportLifetime) }

// RebuildingPositions returns the disks for which RecordRebuilding is in effect.
func (s *Set) RebuildingPositions() (rebuilding diskset.Mask) {
	for position := range s.Servers {
		if s.Health[position].reportedRebuilding.get() {
			rebuilding |= diskset.MaskOf(position)
		}
	}
	return rebuilding
}

// IsCutOff reports whether the server at position has announced that it does not reach a write quorum of s, although this server does.
func (s *Set) IsCutOff(position int) bool {
	return s.Health[position].reportedCutOff.get() && s.ResponsivePositions().Count() >= s.WriteQuorum()
}

// IsServerCutOff reports whether Set.IsCutOff holds for a disk of server in a serving set.
func (s *Sets) IsServerCutOff(server int) bool {
	for _, set := range s.ListServing() {
		for position := range set.FindPositions(server).Positions() {
			if set.IsCutOff(position) {
				return true
			}
		}
	}
	return false
}

// IsFull reports whether the disk's server has recently reported that it has no room for new data.
func (h *DiskHealth) IsFull() bool { return h.reportedFull.get() }

// IsFull reports whether too many disks are full for a write quorum, even if all others work.
func (s *Set) IsFull() bool {
	return s.exceedsParity((*DiskHealth).IsFull)
}

// exceedsParity reports whether more than m disks meet condition.
func (s *Set) exceedsParity(condition func(*DiskHealth) bool) bool {
	diskCount := 0
	for position := range s.Servers {
		if condition(&s.Health[position]) {
			diskCount++
		}
	}
	return diskCount > s.ParityCount
}

// WritablePositions returns the disks that are expected to store a new write.
func (s *Set) WritablePositions() diskset.Mask {
	writable := s.ResponsivePositions()
	for position := range writable.Positions() {
		if s.Health[position].failed.get() {
			writable &^= diskset.MaskOf(position)
		}
	}
	return writable
}
