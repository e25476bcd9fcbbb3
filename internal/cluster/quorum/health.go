package quorum

import (
	"sync/atomic"
	"time"
)

const (
	// failurePenalty is how long a disk that failed or stalled is not expected to store a new
	// write. Writes are still sent to it, and a success ends the penalty early.
	failurePenalty = 10 * time.Second
	// stallPenalty is how long reads avoid a stalled or slow disk. It is short, because avoiding a
	// disk multiplies the cost of a range read.
	stallPenalty = 3 * time.Second
	// slowIndexPenalty is long, because any other disk answers an index read at the same cost.
	slowIndexPenalty = 30 * time.Second
	// missingShardPenalty is long, because healing has spare sources, and a rebuild takes hours.
	missingShardPenalty = 30 * time.Second
	// maxLostRaces is the number of consecutive lost races that makes a disk slow. One lost race
	// is usually a queue that has drained before the next read arrives.
	maxLostRaces = 2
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

// DiskHealth holds the recent outcomes of one server's requests to one disk. It affects only
// latency and cost, never an answer. It is safe for concurrent use.
type DiskHealth struct {
	failed, stalled, slow penalty
	slowIndex             penalty // an index read has lost its race
	missingShard          penalty
	lostRaceCount         atomic.Int32

	// FaultReporter sets these.
	reportedSlow penalty
	reportedBusy penalty
	reportedFull penalty
	relays       atomic.Uint32 // a Mask
}

// RecordFailure notes a write that the disk failed.
func (h *DiskHealth) RecordFailure() { h.failed.impose(failurePenalty) }

// RecordStall notes a request that the disk left unanswered for far longer than a hedge delay.
func (h *DiskHealth) RecordStall() {
	h.RecordFailure()
	h.stalled.impose(stallPenalty)
}

// RecordDurableWrite notes an acknowledged write, which ends the effect of failures and stalls.
func (h *DiskHealth) RecordDurableWrite() {
	h.failed.clear()
	h.stalled.clear()
}

// RecordLostRace notes a read that was still pending when its hedge had completed.
func (h *DiskHealth) RecordLostRace() {
	if h.lostRaceCount.Add(1) >= maxLostRaces {
		h.slow.impose(stallPenalty)
	}
}

// RecordTimelyRead notes a read that completed before any hedge, which ends the effect of lost races.
func (h *DiskHealth) RecordTimelyRead() {
	if h.lostRaceCount.Load() != 0 {
		h.lostRaceCount.Store(0)
		h.slow.clear()
	}
}

// RecordMissingShard notes a healing read of a shard that the disk does not have.
func (h *DiskHealth) RecordMissingShard() { h.missingShard.impose(missingShardPenalty) }

// LacksShards reports whether the disk is probably being healed itself.
func (h *DiskHealth) LacksShards() bool { return h.missingShard.isActive() }

// IsSlow reports whether the disk's latest reads lost their races, or its server reports it as slow.
func (h *DiskHealth) IsSlow() bool { return h.slow.isActive() || h.reportedSlow.isActive() }

// RecordFull notes that the disk has no room for new data.
func (h *DiskHealth) RecordFull() { h.reportedFull.impose(faultReportLifetime) }

// IsFull reports whether too many disks are full for a write quorum, even if all others work.
func (s *Set) IsFull() bool {
	return s.exceedsParity(func(h *DiskHealth) bool { return h.reportedFull.isActive() })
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

// ReadablePositions returns the disks to read from: those that are responsive and neither stalled
// nor slow. If more disks fail that test than parity can replace, it returns all of them: the likely
// cause is then this server's own pause or overload, which further reads would only worsen. In an
// overloaded set, reads of any disk are late, so only its own server's report counts against one.
func (s *Set) ReadablePositions() Mask {
	readable := s.ResponsivePositions()
	var late Mask
	for position := range readable.Positions() {
		health := &s.Health[position]
		if health.reportedSlow.isActive() {
			readable &^= MaskOf(position)
		} else if health.slow.isActive() || health.stalled.isActive() {
			late |= MaskOf(position)
		}
	}
	if late != 0 && !s.IsOverloaded() {
		readable &^= late
	}
	if readable.Count() < s.WriteQuorum() {
		return s.AllPositions()
	}
	return readable
}

// WritablePositions returns the disks that are expected to store a new write.
func (s *Set) WritablePositions() Mask {
	writable := s.ResponsivePositions()
	for position := range writable.Positions() {
		if s.Health[position].failed.isActive() {
			writable &^= MaskOf(position)
		}
	}
	return writable
}
