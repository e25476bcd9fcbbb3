package wal

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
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
	spareFile = volume.LogDirectory + "/" + flash.SpareName

	// spareRetryDelay follows a lack of space or descriptors.
	spareRetryDelay = time.Second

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

// spare describes the file of the next pre-written segment. Log.mutex protects it.
type spare struct {
	state spareState
	// size is kept after the file has become a segment.
	size  int64
	score int
}

// observeCommitLocked requests a spare file if commits would gain from one.
func (l *Log) observeCommitLocked(groupSize int, duration time.Duration) {
	next := &l.state.spare
	if gainsFromPrewriting(groupSize, duration) {
		next.score = min(next.score+1, 2*prewriteScore)
	} else {
		next.score = max(next.score-1, 0)
	}
	isWorthwhile := next.score >= prewriteScore || next.score >= rotatingPrewriteScore && l.device.IsFileRotating(l.state.getActiveSegment().Path)
	if next.state != spareAbsent || !isWorthwhile || l.volume.IsLogSpaceLow() {
		return
	}
	// The disks of a set fill their segments together. A quorum conceals the delay if few of them
	// write zeros at a time.
	const phaseCount = 16
	active := l.state.getActiveSegment()
	if active.Size() < active.fileSize/2*int64(l.volume.Identity().Position%phaseCount)/phaseCount {
		return
	}
	size := min(max(2*next.size, l.options.SegmentSize/firstSpareDivisor), l.computeSegmentSizeLocked())
	next.size = pagecache.RoundUp(size)
	next.state = spareRequested
	l.prewriteSignal.Send()
}

// StartPrewriting has the effect of a history of slow commits, and waits for the spare file, if the disk
// can have one. Tests use it to reach pre-written segments without that history in the log.
func (l *Log) StartPrewriting() {
	l.mutex.Lock()
	l.state.spare.score = 2 * prewriteScore
	l.observeCommitLocked(0, minSlowCommitDuration)
	l.mutex.Unlock()
	for l.isSpareRequested() && l.device.SleepWhileOnline(time.Microsecond) {
	}
}

func (l *Log) isSpareRequested() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.spare.state == spareRequested
}

func gainsFromPrewriting(groupSize int, duration time.Duration) bool {
	if duration >= minSlowCommitDuration {
		return groupSize <= maxSmallGroupSize
	}
	return duration >= minDeviceCommitDuration && groupSize <= maxSmallFlashGroupSize
}

// assignSpareLocked makes the active segment pre-written if it is empty and a spare file is ready.
func (l *Log) assignSpareLocked() {
	active := l.state.getActiveSegment()
	if active.Size() == 0 && l.state.spare.state == spareReady {
		l.state.spare.state = spareAssigned
		active.fileSize = l.state.spare.size
	}
}

func (l *Log) runPrewriter() {
	for {
		select {
		case <-l.device.Stopped:
			return
		case <-l.prewriteSignal:
		}
		l.mutex.Lock()
		size := l.state.spare.size
		l.mutex.Unlock()
		err := l.volume.AllocateLogSpace(int(size), volume.NewData)
		if err == nil {
			err = l.device.ClassifyWriteError(l.writeSpare(size))
		}
		if err != nil {
			// Without space or descriptors, commits continue as appends.
			_ = l.device.RemoveFile(l.volume.ResolvePath(spareFile)) // an error takes the disk offline
			l.device.SleepWhileOnline(spareRetryDelay)
		}
		l.finishSpare(err == nil)
	}
}

func (l *Log) finishSpare(isReady bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.state.spare.state = spareAbsent
	if isReady {
		l.state.spare.state = spareReady
	}
}

// writeSpare durably fills the spare file with size zeros.
func (l *Log) writeSpare(size int64) (err error) {
	file, err := l.device.FS.OpenReadWrite(l.volume.ResolvePath(spareFile), vfs.WriteCategoryUnspecified, pagecache.Direct)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	_ = hookfs.Allocate(file, 0, size) // only makes the file contiguous
	for offset, stepSize := int64(0), int64(0); offset < size; offset += stepSize {
		stepSize = min(size-offset, l.selectSpareStepSize())
		err := l.device.RunQueuedForFile(context.Background(), l.volume.ResolvePath(spareFile), scheduler.Maintenance, func() error {
			if err := pagecache.WriteZeros(file, offset, int(stepSize)); err != nil {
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

// selectSpareStepSize returns the bytes of one sync. Each costs a hard disk two seeks, or 4% of its time at the
// peak load. During a rebuild that time is scarce, and requests wait for longer transfers anyway.
func (l *Log) selectSpareStepSize() int64 {
	const healingStepFactor = 3
	if l.device.Scheduler.GetLoad().HasHealingBacklog() {
		return healingStepFactor * device.MaintenanceWriteSize
	}
	return device.MaintenanceWriteSize
}

// RemoveSpare deletes the spare file of an earlier run, which may be incomplete.
func (l *Log) RemoveSpare() error { return l.device.RemoveFile(l.volume.ResolvePath(spareFile)) }

// TrimSegments frees the unused ends of segments that were sealed early. No segment may be dropped meanwhile.
func (l *Log) TrimSegments() error {
	for _, oversized := range l.takeOversizedSegments() {
		if err := l.trimSegment(oversized); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) trimSegment(oversized Segment) error {
	return l.device.RunCritical("trim segment", func() error {
		file, err := l.device.FS.OpenReadWrite(oversized.Path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		// A truncation within a block would rewrite that block.
		return errors.Join(hookfs.Truncate(file, pagecache.RoundUp(oversized.Size())), file.Close())
	})
}

func (l *Log) takeOversizedSegments() (oversized []Segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range len(l.state.segments) - 1 {
		sealed := &l.state.segments[index]
		unusedSize := sealed.fileSize - sealed.Size()
		// The move from flash, which may be running, omits the unused end.
		if !l.volume.IsOnFlash(sealed.Path) && sealed.End <= l.state.durableEnd && unusedSize > sealed.fileSize/segmentSlackDivisor {
			sealed.fileSize = sealed.Size()
			oversized = append(oversized, *sealed)
		}
	}
	return oversized
}
