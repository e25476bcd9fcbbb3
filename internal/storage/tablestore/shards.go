package tablestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/base/buffer"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

const (
	// MaxCoalescedGap is the most bytes across which ReadShards reads. A hard disk transfers them in
	// a sixth of a seek, and a cached read wastes a bounded copy.
	MaxCoalescedGap  = 256 << 10
	maxCoalescedSize = 8 << 20
	// maxHealGap applies to the healing reads of a hard disk, which transfers it in less than a seek. No client waits for those.
	maxHealGap = 3 << 19
	// maxLogScanSize bounds the bytes that one call of ScanLog or ReadChanges reads, so that a
	// busy hard disk answers well within a peer's timeout.
	maxLogScanSize = 2 * log.ScanWindowSize
)

// ShardRef names a shard for ReadShards.
type ShardRef struct {
	Key    string
	Record revisioned.Record
}

// ReadShard returns the verified shard of a record from Get or Scan. It returns errcode.ShardNotFound for
// a NoShard record, and for a superseded record whose space was reclaimed.
func (s *Store) ReadShard(ctx context.Context, key string, record revisioned.Record, priority scheduler.Class) ([]byte, error) {
	return s.readShard(ctx, log.RecordTable, key, record, priority)
}

func (s *Store) readShard(ctx context.Context, t log.Table, key string, record revisioned.Record, priority scheduler.Class) (shard []byte, err error) {
	if record.Flags&revisioned.NoShard != 0 {
		return nil, errcode.ShardNotFound
	}
	if record.ShardSize == 0 {
		return nil, s.device.GetError()
	}
	err = s.followRelocation(t, key, record, func(current revisioned.Location) error {
		data := make([]byte, current.Size)
		if err := s.readLog(ctx, data, current.Position, priority); err != nil {
			return err
		}
		shard, err = s.verifyShard(data, current.Position, key, record.Revision)
		return err
	})
	return shard, err
}

// followRelocation calls read with the location of record, and again with its new location while
// read returns errcode.ShardNotFound.
func (s *Store) followRelocation(t log.Table, key string, record revisioned.Record, read func(revisioned.Location) error) error {
	for current := record.Location; ; {
		if err := read(current); !errors.Is(err, errcode.ShardNotFound) {
			return err
		}
		records, err := s.getRecords(t, key)
		if err != nil {
			return err
		}
		index, found := findRevision(records, record.Revision)
		if !found || records[index].Flags&revisioned.NoShard != 0 {
			return errcode.ShardNotFound
		}
		if records[index].Location == current {
			return s.device.ReportCorruption(fmt.Errorf("entry of key=%q was unreadable during compaction", key))
		}
		current = records[index].Location
	}
}

func (s *Store) verifyShard(data []byte, position uint64, key string, revision revisioned.Revision) ([]byte, error) {
	decoded, valid := log.DecodeEntry(data, position, s.volume.Salt())
	if !valid || decoded.Key != key || decoded.Revision != revision || !decoded.IsShardValid() {
		if s.volume.IsLogSpaceLow() {
			s.reportDamagedSegment(position) // A full disk accepts only the repairs for which a segment waits.
		}
		return nil, s.device.ReportCorruption(fmt.Errorf("checksum mismatch for key=%q at position=%d", key, position))
	}
	return decoded.Shard, nil
}

// ReadShards is ReadShard for many records, in log order, with one read for neighbouring shards.
// It calls visit once for each index of refs. shard is valid only during visit.
func (s *Store) ReadShards(ctx context.Context, refs []ShardRef, priority scheduler.Class, visit func(index int, shard []byte, err error)) {
	readSingle := func(index int) {
		shard, err := s.ReadShard(ctx, refs[index].Key, refs[index].Record, priority)
		visit(index, shard, err)
	}
	reads := make([]shardRead, 0, len(refs))
	for index := range refs {
		if record := &refs[index].Record; record.Flags&revisioned.NoShard != 0 || record.ShardSize == 0 {
			readSingle(index)
		} else {
			reads = append(reads, shardRead{Location: record.Location, index: index})
		}
	}
	slices.SortFunc(reads, func(a, b shardRead) int { return cmp.Compare(a.Position, b.Position) })
	maxGap := uint64(MaxCoalescedGap)
	if priority == scheduler.Heal && s.volume.IsRotating() {
		maxGap = maxHealGap
	}
	for len(reads) > 0 {
		bounds, count := coalesceReads(reads, maxGap, s.log.FindSegment(reads[0].Position).End)
		data := buffer.Get(int(bounds.Size()))
		readErr := s.readLog(ctx, data, bounds.Start, priority)
		for _, read := range reads[:count] {
			if readErr != nil {
				readSingle(read.index)
				continue
			}
			ref := &refs[read.index]
			shard, err := s.verifyShard(data[read.Position-bounds.Start:], read.Position, ref.Key, ref.Record.Revision)
			visit(read.index, shard, err)
		}
		buffer.Put(data)
		reads = reads[count:]
	}
}

type shardRead struct {
	revisioned.Location
	index int
}

// coalesceReads returns the range that covers the first count of the sorted reads.
func coalesceReads(reads []shardRead, maxGap, segmentEnd uint64) (bounds log.Span, count int) {
	bounds = log.Span{Start: reads[0].Position, End: reads[0].GetEnd()}
	for count = 1; count < len(reads); count++ {
		next := reads[count]
		if next.Position > bounds.End+maxGap || next.GetEnd() > min(segmentEnd, bounds.Start+maxCoalescedSize) {
			break
		}
		bounds.End = next.GetEnd()
	}
	return bounds, count
}

// ScanLog returns up to limit keys that have shards, in log order from a position (0, or next of
// an earlier call). Keys may repeat or be obsolete, and a page may be empty before done.
// It skips damaged entries, whose keys TakeLostKeys returns later.
func (s *Store) ScanLog(ctx context.Context, from uint64, limit int, priority scheduler.Class) (keys []string, next uint64, done bool, err error) {
	next, done, err = s.visitLogEntries(s.log.NewReader(ctx, priority), from, maxLogScanSize, func(e *log.Entry) bool {
		if e.Table == log.RecordTable && len(e.Shard) > 0 {
			keys = append(keys, e.Key)
		}
		return len(keys) < limit
	})
	return keys, next, done, err
}

// LogVerification is the result of VerifyLog.
type LogVerification struct {
	// SuspectKeys have an inline shard with a wrong checksum, which may be an obsolete one.
	SuspectKeys []string
	// VerifiedBytes counts the intact inline shards, obsolete ones included.
	VerifiedBytes int64
	NextPosition  uint64
	IsDone        bool
}

// VerifyLog reads about maxSize bytes of the log from the medium, and verifies each entry and inline
// shard in them. from is 0 or an earlier NextPosition. It handles damaged entries as ScanLog does.
func (s *Store) VerifyLog(ctx context.Context, from uint64, maxSize int) (result LogVerification, err error) {
	result.NextPosition, result.IsDone, err = s.visitLogEntries(s.log.NewReader(ctx, scheduler.Sweep), from, maxSize, func(e *log.Entry) bool {
		switch {
		case e.Table != log.RecordTable || len(e.Shard) == 0:
		case e.IsShardValid():
			result.VerifiedBytes += int64(len(e.Shard))
		default:
			result.SuspectKeys = append(result.SuspectKeys, e.Key)
		}
		return true
	})
	return result, err
}

// visitLogEntries passes the valid entries in about maxSize bytes to visit, until that returns false.
func (s *Store) visitLogEntries(reader log.Reader, from uint64, maxSize int, visit func(*log.Entry) bool) (next uint64, done bool, err error) {
	logEnd := s.log.GetEnd()
	reader.FindBlockStart = func(position uint64) uint64 {
		return position - (position-s.log.FindSegment(position).Start)%pagecache.BlockSize
	}
	scannedSize := 0
	hasCapacity := true
	for next = from; next < logEnd && hasCapacity; {
		source := s.log.FindSegment(next)
		next = max(next, source.Start)
		err = reader.Scan(log.Span{Start: next, End: source.End}, func(e *log.Entry) bool {
			if e.Kind.IsValid() {
				hasCapacity = visit(e)
			} else {
				s.reportDamagedSegment(e.Location.Position)
			}
			next = e.Location.GetEnd()
			scannedSize += int(e.Location.Size)
			hasCapacity = hasCapacity && scannedSize < maxSize
			return hasCapacity
		})
		if device.IgnoreNotFound(err) != nil {
			return from, false, err
		}
	}
	return next, next >= logEnd, s.device.GetError()
}
