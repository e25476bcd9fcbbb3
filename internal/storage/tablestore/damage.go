package tablestore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

const (
	// maxLostKeys bounds the keys that wait for TakeLostKeys. A sweep finds the others.
	maxLostKeys = 64 << 10
	// Each compaction of a damaged segment scans the index.
	minSalvageRetryDelay = 5 * time.Second
	maxSalvageRetryDelay = 6 * time.Hour
)

// damagedSegment is a segment that compaction must replace. A read error or a wrong byte may be
// transient, and on more than m disks at once, so the segment is deleted only when every shard in it
// has been copied, repaired or superseded.
type damagedSegment struct {
	start uint64
	// retryTime is zero until a compaction has listed the lost shards.
	retryTime time.Time
	backoff   clock.Backoff
	// lostExtentEntries locates the extent shards that compaction could not copy.
	lostExtentEntries map[log.Span]bool
	// lostKeyCount counts its keys in logDamage.segmentsByKey, and repairedBytes the entries that have replaced them.
	lostKeyCount  int
	repairedBytes int64
	// waitsForSpace is set if no shard is lost, but the disk has space only for copies that free garbage.
	waitsForSpace bool
}

type tableKey struct {
	table log.Table
	key   string
}

// logDamage is the known damage that has not been repaired. Store.mutex protects it. The catalog
// lists only the segments, because their compaction after a restart finds the same shards.
type logDamage struct {
	segments []damagedSegment
	lostKeys map[string]bool
	// lostExtents have their shards in the log.
	lostExtents []ExtentID
	// segmentsByKey has the start of the segment that each of up to maxLostKeys lost shards keeps.
	segmentsByKey map[tableKey]uint64
}

func (d *logDamage) findSegment(start uint64) *damagedSegment {
	for index := range d.segments {
		if d.segments[index].start == start {
			return &d.segments[index]
		}
	}
	return nil
}

// findFirstStart returns the start of the oldest damaged segment, or math.MaxUint64.
func (d *logDamage) findFirstStart() uint64 {
	first := uint64(math.MaxUint64)
	for _, damaged := range d.segments {
		first = min(first, damaged.start)
	}
	return first
}

func (d *logDamage) addSegment(start uint64) *damagedSegment {
	if d.findSegment(start) == nil {
		backoff := clock.Backoff{Min: minSalvageRetryDelay, Max: maxSalvageRetryDelay}
		d.segments = append(d.segments, damagedSegment{start: start, backoff: backoff, lostExtentEntries: map[log.Span]bool{}})
	}
	return d.findSegment(start)
}

func (d *logDamage) removeSegment(start uint64) {
	d.segments = slices.DeleteFunc(d.segments, func(damaged damagedSegment) bool { return damaged.start == start })
	maps.DeleteFunc(d.segmentsByKey, func(_ tableKey, keptStart uint64) bool { return keptStart == start })
}

// findKeptSegment returns the segment with a lost shard that e may repair or supersede, or nil.
func (d *logDamage) findKeptSegment(e *log.Entry) *damagedSegment {
	start, isLost := d.segmentsByKey[tableKey{table: e.Table, key: e.Key}]
	if !isLost || e.Flags&revisioned.NoShard != 0 || e.Kind == log.KindRelocate {
		return nil
	}
	return d.findSegment(start)
}

// classifyRepair returns the class of an entry that replaces a lost shard. Such an entry is a part of the compaction
// of its segment. Only one segment's worth of them may use that class, because other shards may be unrepairable.
func (d *logDamage) classifyRepair(reserve int64) volume.SpaceClass {
	var repairedBytes int64
	for _, damaged := range d.segments {
		repairedBytes += damaged.repairedBytes
	}
	if repairedBytes < reserve/8 {
		return volume.Compaction
	}
	return volume.CatchUp
}

// recordReplacementLocked notes that e was appended, and has kept compacted once none of its lost shards is left.
func (s *Store) recordReplacementLocked(kept *damagedSegment, e *log.Entry) {
	delete(s.damage.segmentsByKey, tableKey{table: e.Table, key: e.Key})
	kept.repairedBytes += int64(e.Location.Size)
	kept.lostKeyCount--
	if kept.lostKeyCount == 0 && !kept.retryTime.IsZero() {
		kept.retryTime = time.Now()
	}
}

// hasUnreportedKeys reports whether TakeLostKeys or TakeLostExtents will, or may, have a result for the known damage.
func (d *logDamage) hasUnreportedKeys() bool {
	hasUnexaminedSegment := slices.ContainsFunc(d.segments, func(damaged damagedSegment) bool { return damaged.retryTime.IsZero() })
	return hasUnexaminedSegment || len(d.lostKeys) > 0 || len(d.lostExtents) > 0
}

// readLog is wal.Log.Read, and has a damaged segment replaced.
func (s *Store) readLog(ctx context.Context, b []byte, position uint64, priority scheduler.Class) error {
	err := s.log.Read(ctx, b, position, priority)
	if errors.Is(err, errcode.ShardCorrupt) {
		s.reportDamagedSegment(position)
	}
	// The bytes of an extent shard are intact if only its entry's header is damaged. They still serve
	// reads, but a verification must fail, because only a repair lets compaction delete the segment.
	if err == nil && priority == scheduler.Sweep && s.overlapsLostExtent(log.Span{Start: position, End: position + uint64(len(b))}) {
		return s.device.ReportCorruption(fmt.Errorf("the log entry of the extent shard at position=%d is invalid", position))
	}
	return err
}

func (s *Store) overlapsLostExtent(bounds log.Span) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if damaged := s.damage.findSegment(s.log.FindSegment(bounds.Start).Start); damaged != nil {
		for lost := range damaged.lostExtentEntries {
			if lost.Start < bounds.End && bounds.Start < lost.End {
				return true
			}
		}
	}
	return false
}

// reportDamagedSegment has the segment that contains position compacted.
func (s *Store) reportDamagedSegment(position uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	damaged := s.log.FindSegment(position)
	if damaged.Contains(position) && s.damage.findSegment(damaged.Start) == nil {
		s.damage.addSegment(damaged.Start)
		s.compactionSignal.Send()
	}
}

// postponeCompaction gives the healer time to repair the lost shards of the segment at start, or waits for space.
func (s *Store) postponeCompaction(start uint64, waitsForSpace bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	damaged := s.damage.addSegment(start)
	damaged.retryTime = time.Now().Add(damaged.backoff.NextDelay())
	damaged.waitsForSpace = waitsForSpace
}

// listDamagedSegments returns those whose compaction is due.
func (s *Store) listDamagedSegments() (due []log.Span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hasSpace := !s.volume.IsLogSpaceLow()
	for _, damaged := range s.damage.segments {
		if !time.Now().Before(damaged.retryTime) || damaged.waitsForSpace && hasSpace {
			due = append(due, s.log.FindSegment(damaged.start).Span)
		}
	}
	return due
}

func (s *Store) listDamagedSegmentNamesLocked() (names []string) {
	for _, damaged := range s.damage.segments {
		names = append(names, filepath.Base(s.log.FindSegment(damaged.start).Path))
	}
	return names
}

// reportLostShard notes that compaction cannot copy the shard of key at location.
func (s *Store) reportLostShard(t log.Table, key string, location revisioned.Location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	kept := s.damage.addSegment(s.log.FindSegment(location.Position).Start)
	s.damage.linkLostKey(tableKey{table: t, key: key}, kept)
	if t == log.RecordTable {
		s.damage.addLostKey(key)
		return
	}
	// An unreferenced extent is not repaired. Reporting it again would interrupt the state healthy at each retry.
	lostEntries, entry := kept.lostExtentEntries, log.Span{Start: location.Position, End: location.GetEnd()}
	isRetry := lostEntries[entry]
	lostEntries[entry] = true
	if !isRetry && len(s.damage.lostExtents) < maxLostKeys {
		s.damage.lostExtents = append(s.damage.lostExtents, ExtentID([]byte(key)))
	}
}

func (d *logDamage) linkLostKey(lost tableKey, kept *damagedSegment) {
	if d.segmentsByKey == nil {
		d.segmentsByKey = map[tableKey]uint64{}
	}
	if _, isLinked := d.segmentsByKey[lost]; !isLinked && len(d.segmentsByKey) < maxLostKeys {
		d.segmentsByKey[lost] = kept.start
		kept.lostKeyCount++
	}
}

func (d *logDamage) addLostKey(key string) {
	if d.lostKeys == nil {
		d.lostKeys = map[string]bool{}
	}
	if len(d.lostKeys) < maxLostKeys {
		d.lostKeys[key] = true
	}
}

// TakeLostKeys returns, once each, the keys with a shard that compaction found corrupt or
// unreadable. Any reader that meets damage in the log starts such a compaction. The records of these
// keys are intact, and the caller restores their shards with Put. It does no I/O.
func (s *Store) TakeLostKeys() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := slices.Sorted(maps.Keys(s.damage.lostKeys))
	s.damage.lostKeys = nil
	return keys
}

// TakeLostExtents is TakeLostKeys for extent shards. The caller verifies them before it repairs them.
func (s *Store) TakeLostExtents() []ExtentID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := s.damage.lostExtents
	s.damage.lostExtents = nil
	return ids
}
