package quorum

import (
	"slices"
	"time"

	"skerry/internal/format/diskset"
)

// Every choice among the disks of a set follows one estimate: how much longer than a healthy, idle disk each
// one takes for a class of reads. It is the larger of the delays of the disk and of its server. See journal/expected-delay.md.

// ReadClass is a kind of read for which each disk has its own expected delay.
type ReadClass uint8

// The values are part of a fault report.
const (
	IndexRead  ReadClass = iota // usually answered from memory
	RecordRead                  // the body of an inline object
	RangeRead                   // a small range of an extent
	StreamRead                  // a large range of an extent
	HealRead                    // at healing priority
	readClassCount
)

// Delays has the expected delay of a disk for each ReadClass.
type Delays [readClassCount]time.Duration

const (
	// equalDelayMargin is the delay below which a round keeps its usual order of disks.
	equalDelayMargin = 2 * time.Millisecond
	// MaxDelayMargin is the delay that justifies any number of reads from other disks.
	MaxDelayMargin = 50 * time.Millisecond
	// maxQueueDelay is below the margins of hard disks, because several reads in place of one would lengthen the other queues.
	maxQueueDelay     = 20 * time.Millisecond
	unresponsiveDelay = time.Hour
	// observationLifetime is long, because other disks answer the observed classes at the same cost.
	observationLifetime = 30 * time.Second
)

// ComputeDelays returns the Delays of a disk whose device adds deviceDelay to every call, and queueDelay to a small read.
func ComputeDelays(deviceDelay, queueDelay time.Duration, isRebuilding bool) Delays {
	smallDelay := deviceDelay + min(queueDelay, maxQueueDelay)
	delays := Delays{IndexRead: deviceDelay, RecordRead: smallDelay, RangeRead: smallDelay, StreamRead: deviceDelay, HealRead: deviceDelay}
	if isRebuilding {
		delays[RangeRead] += MaxDelayMargin // Its flushes take longer than decoding, and it lacks half of its shards on average.
	}
	return delays
}

// RecordLateReads notes that disks have left a read unanswered for delay. That covers the time until their
// servers report it. It is for IndexRead and HealRead: a caller cannot tell a slow device from
// a queue, and avoiding a disk that is merely busy would multiply the reads of the other classes.
func (s *Set) RecordLateReads(disks diskset.Mask, class ReadClass, delay time.Duration) {
	for position := range disks.Positions() {
		s.Health[position].observedDelays[class].set(delay, observationLifetime)
	}
}

type diskDelays [diskset.MaxDiskCount]time.Duration

// findBelow returns those of disks whose delay is below limit.
func (d *diskDelays) findBelow(disks diskset.Mask, limit time.Duration) diskset.Mask {
	for position := range disks.Positions() {
		if d[position] >= limit {
			disks &^= diskset.MaskOf(position)
		}
	}
	return disks
}

func (s *Set) estimateDelays(class ReadClass) (delays diskDelays) {
	peers := s.Transport.Health()
	// On busy disks, the seeks of decoding delay all requests by more than a slow server delays its own.
	countsServerDelay := class == IndexRead || class == HealRead || !s.IsOverloaded()
	for position, server := range s.Servers {
		disk := &s.Health[position]
		delays[position] = max(disk.reportedDelays.get()[class], disk.observedDelays[class].get())
		if countsServerDelay {
			delays[position] = max(delays[position], peers.GetExpectedDelay(server))
		}
		if position != s.Position && !peers.IsResponsive(server) {
			delays[position] = unresponsiveDelay
		}
	}
	return delays
}

// FindDelayedPositions returns the disks whose expected delay is at least margin.
func (s *Set) FindDelayedPositions(class ReadClass, margin time.Duration) diskset.Mask {
	delays := s.estimateDelays(class)
	return s.AllPositions() &^ delays.findBelow(s.AllPositions(), margin)
}

// FindFastPositions returns the disks whose expected delay is below margin, the time that reading other disks would add.
// If parity cannot replace the rest, the likely cause is this server's own pause or a common overload, which
// further reads would only worsen. It then omits only the disks that are far slower than a write quorum.
func (s *Set) FindFastPositions(class ReadClass, margin time.Duration) diskset.Mask {
	delays := s.estimateDelays(class)
	if fast := delays.findBelow(s.AllPositions(), margin); fast.Count() >= s.WriteQuorum() {
		return fast
	}
	sorted := delays
	slices.Sort(sorted[:len(s.Servers)])
	return delays.findBelow(s.AllPositions(), margin+4*sorted[s.WriteQuorum()-1])
}

// ReadablePositions returns the disks that are not faulty: they respond, and are not slow for every class.
func (s *Set) ReadablePositions() diskset.Mask {
	return s.FindFastPositions(StreamRead, MaxDelayMargin)
}

// IsOverloaded reports whether more disks report a delay than faults explain. A late read then waits
// in a queue, and the several reads that could replace it would make the next ones late.
func (s *Set) IsOverloaded() bool {
	return s.exceedsParity(func(h *DiskHealth) bool { return h.reportedDelays.get()[RecordRead] > 0 })
}

// selectPositions returns up to count positions outside excluded, by the rising delay of an IndexRead, with which every request
// of a round begins. rotation is Plan.Rotation.
func (s *Set) selectPositions(count int, excluded diskset.Mask, rotation int) (selected diskset.Mask) {
	candidates := s.AllPositions() &^ excluded
	if count == 0 {
		return 0
	}
	if count >= candidates.Count() {
		return candidates
	}
	order := s.preference
	if start := 1 + rotation%max(1, len(order)-1); start > 1 {
		order = slices.Concat(order[:1], order[start:], order[1:start])
	}
	delays := s.estimateDelays(IndexRead)
	for limit := equalDelayMargin; ; limit *= 4 {
		tier := delays.findBelow(candidates, limit)
		for _, position := range order {
			if selected |= tier & diskset.MaskOf(position); selected.Count() == count {
				return selected
			}
		}
	}
}
