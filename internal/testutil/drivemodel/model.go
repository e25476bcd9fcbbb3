// Package drivemodel computes the service times of a hard disk. The emulator of test/harddisk
// applies them to a block device, and package modeldisk to an in-memory filesystem.
package drivemodel

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	blockSize = 4096
	// WriteCacheBytes is the size of the volatile write cache.
	WriteCacheBytes = 64 << 20
	// maxCommandAge is the waiting time after which a read is no longer overtaken.
	maxCommandAge = time.Second
)

// Range holds the bytes from Start up to, but not including, End.
type Range struct{ Start, End int64 }

// Command is a read of one range, or a flush of the dirty ranges in offset order.
type Command struct {
	arrival time.Time
	isFlush bool
	ranges  []Range
}

// Counters holds the totals of one disk.
type Counters struct {
	ReadSeeks  int64 `json:"read_seeks"`
	ReadBytes  int64 `json:"read_bytes"`
	FreeReads  int64 `json:"free_reads"`
	WriteSeeks int64 `json:"write_seeks"`
	WriteBytes int64 `json:"write_bytes"`
	// NonzeroWriteBytes excludes blocks of zeros, such as those of a pre-written log segment.
	NonzeroWriteBytes int64   `json:"nonzero_write_bytes"`
	Flushes           int64   `json:"flushes"`
	ReorderedReads    int64   `json:"reordered_reads"` // served before an older one
	BusySeconds       float64 `json:"busy_seconds"`
	Timers            int64   `json:"timers"`
	LateTimers        int64   `json:"late_timers"` // overshoot above 1 ms
	OvershootSeconds  float64 `json:"overshoot_seconds"`
}

// Model computes the completion times of a disk. Writes enter a volatile cache at no cost. A flush,
// or a full cache, writes the dirty ranges. As with SATA, no command is reordered across a flush.
type Model struct {
	Drive

	mutex       sync.Mutex // protects the following fields
	busyUntil   time.Time
	headOffset  int64
	dirtyBytes  int64
	dirtyRanges []Range
	writeEnds   [64]int64 // ring buffer of the end offsets of the latest writes
	writeCount  int
	counters    Counters
}

// AcceptFreeRead reports whether a read needs no command. A read of one block is free if the block is zero
// or ends a recent write: the kernel issues it before an unaligned append once the benchmark has evicted
// that block from the page cache.
func (m *Model) AcceptFreeRead(access Range, startsWithZeroBlock bool) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isFree := access.End-access.Start <= blockSize && (startsWithZeroBlock || slices.Contains(m.writeEnds[:], access.End))
	if isFree {
		m.counters.FreeReads++
	}
	return isFree
}

// AcceptRead returns the command that reads access.
func (m *Model) AcceptRead(arrival time.Time, access Range) *Command {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counters.ReadBytes += access.End - access.Start
	return &Command{arrival: arrival, ranges: []Range{access}}
}

// AcceptWrite returns nil if the write fits in the cache.
func (m *Model) AcceptWrite(arrival time.Time, access Range, nonzeroBytes int64) *Command {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	size := access.End - access.Start
	m.counters.WriteBytes += size
	m.counters.NonzeroWriteBytes += nonzeroBytes
	m.writeEnds[m.writeCount%len(m.writeEnds)] = access.End
	m.writeCount++
	m.dirtyRanges = append(m.dirtyRanges, access)
	if m.dirtyBytes += size; m.dirtyBytes <= WriteCacheBytes {
		return nil
	}
	return &Command{arrival: arrival, isFlush: true, ranges: m.takeDirtyRanges()}
}

// AcceptFlush returns the command that writes the dirty ranges.
func (m *Model) AcceptFlush(arrival time.Time) *Command {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counters.Flushes++
	return &Command{arrival: arrival, isFlush: true, ranges: m.takeDirtyRanges()}
}

// takeDirtyRanges empties the cache, and returns its ranges sorted and merged.
func (m *Model) takeDirtyRanges() (merged []Range) {
	slices.SortFunc(m.dirtyRanges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, access := range m.dirtyRanges {
		if last := len(merged) - 1; last >= 0 && access.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, access.End)
		} else {
			merged = append(merged, access)
		}
	}
	m.dirtyRanges, m.dirtyBytes = m.dirtyRanges[:0], 0
	return merged
}

// ServeNext selects a command of queue, which is in arrival order, and returns its completion time.
func (m *Model) ServeNext(queue []*Command) (index int, deadline time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldest := queue[0]
	idleTime := max(0, oldest.arrival.Sub(m.busyUntil))
	if idleTime > 0 {
		m.busyUntil = oldest.arrival
	}
	if oldest.isFlush {
		m.writeRanges(oldest.ranges)
		return 0, m.busyUntil
	}
	var reads []Range
	for _, command := range queue {
		if command.isFlush || command.arrival.After(m.busyUntil) {
			break
		}
		reads = append(reads, command.ranges[0])
	}
	if m.busyUntil.Sub(oldest.arrival) < maxCommandAge {
		index = m.findNearest(reads, true)
	}
	if index > 0 {
		m.counters.ReorderedReads++
	}
	if reads[index].Start == m.headOffset {
		m.busyUntil = m.busyUntil.Add(-min(idleTime, m.readAheadTime))
	}
	m.moveHead(reads[index], true, &m.counters.ReadSeeks)
	return index, m.busyUntil
}

func (m *Model) writeRanges(ranges []Range) {
	// Even a sequential append waits for its sector, which counts as a seek.
	for isStreaming := false; len(ranges) > 0; isStreaming = true {
		index := m.findNearest(ranges[:min(len(ranges), m.flushDepth)], isStreaming)
		m.moveHead(ranges[index], isStreaming, &m.counters.WriteSeeks)
		ranges = slices.Delete(ranges, index, index+1)
	}
}

// findNearest returns the index of the range with the shortest positioning time.
func (m *Model) findNearest(ranges []Range, isStreaming bool) (nearestIndex int) {
	shortestTime := time.Duration(math.MaxInt64)
	for index, access := range ranges {
		if positioningTime, _ := m.computePositioningTime(access.Start, isStreaming); positioningTime < shortestTime {
			nearestIndex, shortestTime = index, positioningTime
		}
	}
	return nearestIndex
}

// computePositioningTime charges a streaming head the transfer time of a forward gap, up to one rotation.
func (m *Model) computePositioningTime(offset int64, isStreaming bool) (positioningTime time.Duration, isSeek bool) {
	if isStreaming && offset >= m.headOffset {
		if gapTime := m.computeTransferTime(Range{m.headOffset, offset}); gapTime < rotationTime {
			return gapTime, false
		}
	}
	return m.computeSeekTime(m.busyUntil, m.headOffset, offset), true
}

// moveHead advances busyUntil by the service time of access.
func (m *Model) moveHead(access Range, isStreaming bool, seekCount *int64) {
	positioningTime, isSeek := m.computePositioningTime(access.Start, isStreaming)
	if isSeek {
		*seekCount++
	}
	serviceTime := positioningTime + m.computeTransferTime(access)
	m.counters.BusySeconds += serviceTime.Seconds()
	m.busyUntil, m.headOffset = m.busyUntil.Add(serviceTime), access.End
}

// RecordOvershoot counts a timer that fired overshoot after its deadline.
func (m *Model) RecordOvershoot(overshoot time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.counters.Timers++
	m.counters.OvershootSeconds += overshoot.Seconds()
	if overshoot > time.Millisecond {
		m.counters.LateTimers++
	}
}

// GetCounters returns the current totals.
func (m *Model) GetCounters() Counters {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counters
}
