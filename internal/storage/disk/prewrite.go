package disk

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/device"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/pagecache"
)

// A sync after an append also commits the filesystem's journal, which costs one or two more seeks on a
// hard disk, and almost half of the commit's duration and CPU time on flash.
// A pre-written segment was filled with zeros and synced before its first entry, so a commit changes
// no metadata. Its file is always new: recovery recognizes a torn group by sectors of zeros, and would
// take the stale bytes of a recycled file for damage.
//
// Pre-writing doubles the written bytes, so a disk uses it only while its commits
// are slow and small. journal/disk-prewritten-log.md has the measurements.
const (
	spareFile = logDirectory + "/" + flash.SpareName

	minSlowCommitDuration = time.Millisecond
	// maxSmallGroupSize is written in a third of the seek that pre-writing saves.
	maxSmallGroupSize = 512 << 10
	// A commit below minDeviceCommitDuration has not waited for a device. One below minSlowCommitDuration
	// went to flash, where zeros for up to maxSmallFlashGroupSize cost less than the journal.
	minDeviceCommitDuration = 150 * time.Microsecond
	maxSmallFlashGroupSize  = 64 << 10
	// prewriteScore is the excess of slow, small commits over the others at which pre-writing starts.
	prewriteScore = 32
	// rotatingPrewriteScore is lower, because reads have already shown that the disk seeks.
	rotatingPrewriteScore = 4

	// The first spare file has 1/firstSpareDivisor of Options.SegmentSize, and each later one twice the
	// previous size, so a disk with few writes holds little unused space.
	firstSpareDivisor = 8
	// A sealed segment keeps unused space of up to 1/segmentSlackDivisor of its file.
	segmentSlackDivisor = 64
)

type spareState uint8

const (
	spareAbsent spareState = iota
	spareRequested
	spareReady
	// spareAssigned lasts until the commit goroutine has renamed the file to a segment.
	spareAssigned
)

// spare describes the file of the next pre-written segment. Store.mutex protects it.
type spare struct {
	state spareState
	// size is kept after the file has become a segment.
	size  int64
	score int
}

// observeCommitLocked requests a spare file if commits would gain from one.
func (s *Store) observeCommitLocked(groupSize int, duration time.Duration) {
	next := &s.log.spare
	if gainsFromPrewriting(groupSize, duration) {
		next.score = min(next.score+1, 2*prewriteScore)
	} else {
		next.score = max(next.score-1, 0)
	}
	isWorthwhile := next.score >= prewriteScore || next.score >= rotatingPrewriteScore && s.device.IsFileRotating(s.log.getActiveSegment().path)
	if next.state != spareAbsent || !isWorthwhile || s.FormatVersion() < format.Version2 || s.isLogSpaceLow() {
		return
	}
	// The disks of a set fill their segments together. A quorum conceals the delay if few of them
	// write zeros at a time.
	const phaseCount = 16
	active := s.log.getActiveSegment()
	if active.Size() < active.fileSize/2*int64(s.label.Position%phaseCount)/phaseCount {
		return
	}
	size := min(max(2*next.size, s.options.SegmentSize/firstSpareDivisor), s.computeSegmentSizeLocked())
	next.size = pagecache.RoundUp(size)
	next.state = spareRequested
	notify(s.prewriteSignal)
}

func gainsFromPrewriting(groupSize int, duration time.Duration) bool {
	if duration >= minSlowCommitDuration {
		return groupSize <= maxSmallGroupSize
	}
	return duration >= minDeviceCommitDuration && groupSize <= maxSmallFlashGroupSize
}

// assignSpareLocked makes the active segment pre-written if it is empty and a spare file is ready.
func (s *Store) assignSpareLocked() {
	active := s.log.getActiveSegment()
	if active.Size() == 0 && s.log.spare.state == spareReady {
		s.log.spare.state = spareAssigned
		active.fileSize = s.log.spare.size
	}
}

func (s *Store) runPrewriter() {
	for {
		select {
		case <-s.device.Stopped:
			return
		case <-s.prewriteSignal:
		}
		s.mutex.Lock()
		size := s.log.spare.size
		s.mutex.Unlock()
		err := s.allocateLogSpace(int(size), false)
		if err == nil {
			err = s.classifyWriteError(s.writeSpare(size))
		}
		if err != nil {
			// Without space or descriptors, commits continue as appends.
			_ = s.device.RemoveFile(s.resolvePath(spareFile)) // an error takes the disk offline
			s.sleepWhileOnline(healthCheckInterval)
		}
		s.finishSpare(err == nil)
	}
}

func (s *Store) finishSpare(isReady bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log.spare.state = spareAbsent
	if isReady {
		s.log.spare.state = spareReady
	}
}

// writeSpare durably fills the spare file with size zeros.
func (s *Store) writeSpare(size int64) (err error) {
	file, err := s.device.FS.OpenReadWrite(s.resolvePath(spareFile), vfs.WriteCategoryUnspecified, pagecache.Direct)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	_ = hookfs.Allocate(file, 0, size) // only makes the file contiguous
	for offset := int64(0); offset < size; offset += device.MaintenanceWriteSize {
		err := s.device.RunQueuedForFile(context.Background(), s.resolvePath(spareFile), Maintenance, func() error {
			if err := pagecache.WriteZeros(file, offset, int(min(size-offset, device.MaintenanceWriteSize))); err != nil {
				return err
			}
			// Unsynced writes would collect in the drive's cache, and one commit would wait for all of them.
			return file.SyncData()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// removeSpare deletes the spare file of an earlier run, which may be incomplete.
func (r *recovery) removeSpare() error { return r.device.RemoveFile(r.resolvePath(spareFile)) }

// trimSegments frees the unused ends of segments that were sealed early. Only the checkpoint
// goroutine calls it, so no segment is deleted meanwhile.
func (s *Store) trimSegments() error {
	for _, oversized := range s.takeOversizedSegments() {
		err := s.device.RunCritical("trim segment", func() error {
			file, err := s.device.FS.OpenReadWrite(oversized.path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			// A truncation within a block would rewrite that block.
			return errors.Join(hookfs.Truncate(file, pagecache.RoundUp(oversized.Size())), file.Close())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) takeOversizedSegments() (oversized []segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range len(s.log.segments) - 1 {
		sealed := &s.log.segments[index]
		unusedSize := sealed.fileSize - sealed.Size()
		// The move from flash, which may be running, omits the unused end.
		if !s.flash.Contains(sealed.path) && sealed.End <= s.log.durableEnd && unusedSize > sealed.fileSize/segmentSlackDivisor {
			sealed.fileSize = sealed.Size()
			oversized = append(oversized, *sealed)
		}
	}
	return oversized
}
