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
	// slowIndexPenalty is long, because any other disk answers an index read at the same cost.
	slowIndexPenalty = 30 * time.Second
	// missingShardPenalty is long, because healing has spare sources, and a rebuild takes hours.
	missingShardPenalty = 30 * time.Second
)

// penalty is a condition that ends after a duration. Testing an absent one reads no clock.
type penalty struct{ expiry atomic.Pointer[time.Time] }

func (p *penalty) impose(duration time.Duration) { p.expiry.Store(new(time.Now().Add(duration))) }

func (p *penalty) clear() {
	if p.expiry.Load() != nil { // Avoids writing a cache line that all requests read.
		p.expiry.Store(nil)
	}
}

func (p *penalty) isActive() bool {
	expiry := p.expiry.Load()
	if expiry == nil {
		return false
	}
	if time.Now().Before(*expiry) {
		return true
	}
	p.expiry.CompareAndSwap(expiry, nil)
	return false
}

// DiskHealth is what one server knows about one disk. It affects only latency, cost and early
// refusals, never an answer. It is safe for concurrent use.
//
// Only a disk's own server judges the speed of its shard reads. Others cannot tell a slow device from a
// queue, and avoiding a disk that is merely busy multiplies the reads of the rest.
type DiskHealth struct {
	failed       penalty
	slowIndex    penalty // an index read has lost against its hedge
	missingShard penalty

	// FaultReporter sets these.
	reportedSlow       penalty
	reportedBusy       penalty
	reportedFull       penalty
	reportedRebuilding penalty
	reportedCutOff     penalty
	relays             atomic.Uint32 // a Mask
}

// RecordFailure notes a write that the disk failed or left unanswered.
func (h *DiskHealth) RecordFailure() { h.failed.impose(failurePenalty) }

// RecordDurableWrite notes an acknowledged write, which ends the effect of failures.
func (h *DiskHealth) RecordDurableWrite() { h.failed.clear() }

// RecordMissingShard notes a healing read of a shard that the disk does not have.
func (h *DiskHealth) RecordMissingShard() { h.missingShard.impose(missingShardPenalty) }

// LacksShards reports whether the disk is probably being healed itself.
func (h *DiskHealth) LacksShards() bool { return h.missingShard.isActive() }

// RecordFull notes that the disk has no room for new data.
func (h *DiskHealth) RecordFull() { h.reportedFull.impose(faultReportLifetime) }

// RecordRebuilding notes that the disk spends its time on writing rebuilt shards.
func (h *DiskHealth) RecordRebuilding() { h.reportedRebuilding.impose(faultReportLifetime) }

// RebuildingPositions returns the disks for which RecordRebuilding is in effect.
func (s *Set) RebuildingPositions() (rebuilding diskset.Mask) {
	for position := range s.Servers {
		if s.Health[position].reportedRebuilding.isActive() {
			rebuilding |= diskset.MaskOf(position)
		}
	}
	return rebuilding
}

// IsCutOff reports whether the server at position has announced that it does not reach a write quorum of s, although this server does.
func (s *Set) IsCutOff(position int) bool {
	return s.Health[position].reportedCutOff.isActive() && s.ResponsivePositions().Count() >= s.WriteQuorum()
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
func (h *DiskHealth) IsFull() bool { return h.reportedFull.isActive() }

// IsFull reports whether too many disks are full for a write quorum, even if all others work.
func (s *Set) IsFull() bool {
	return s.exceedsParity((*DiskHealth).IsFull)
}

// IsOverloaded reports whether more disks are busy than faults explain. A late read then waits in a
// queue, and the several reads that could replace it would make the next ones late.
func (s *Set) IsOverloaded() bool {
	return s.exceedsParity(func(h *DiskHealth) bool { return h.reportedBusy.isActive() })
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

// ReadablePositions returns the disks to read from: those that are responsive and not reported as
// slow. If more disks fail that test than parity can replace, it returns all of them: the likely
// cause is then this server's own pause or overload, which further reads would only worsen.
func (s *Set) ReadablePositions() diskset.Mask {
	readable := s.ResponsivePositions()
	for position := range readable.Positions() {
		if s.Health[position].reportedSlow.isActive() {
			readable &^= diskset.MaskOf(position)
		}
	}
	if readable.Count() < s.WriteQuorum() {
		return s.AllPositions()
	}
	return readable
}

// WritablePositions returns the disks that are expected to store a new write.
func (s *Set) WritablePositions() diskset.Mask {
	writable := s.ResponsivePositions()
	for position := range writable.Positions() {
		if s.Health[position].failed.isActive() {
			writable &^= diskset.MaskOf(position)
		}
	}
	return writable
}
