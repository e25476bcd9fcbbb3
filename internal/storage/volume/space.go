package volume

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"skerry/internal/format/errcode"
)

const (
	minReserveBytes = 16 << 20
	maxReserveBytes = 4 << 30
	// minHeldBytes bounds ShrinkReserve, so that compaction and the catalog keep some space.
	minHeldBytes = 1 << 20
	// MaxIndexCompactionBytes bounds the space that is kept for the output of a compaction of the index.
	MaxIndexCompactionBytes = 1 << 30
	// maxInodeReserve covers the files of a compaction of the index.
	maxInodeReserve = 1024
	// unlimitedBytes is the free space of a filesystem that reports none. Sums with it do not overflow.
	unlimitedBytes = math.MaxInt64 / 2
)

// SpaceClass is the purpose of a write. Its value is the number of sixteenths of the reserve that the write
// must leave, so no class can exhaust the space of the later ones, which free what it has used.
type SpaceClass int64

const (
	// NewData is a shard, or the record of a small object.
	NewData SpaceClass = 16
	// UploadRecord is the record of an upload whose extents are stored already.
	UploadRecord SpaceClass = 14
	// CatchUp is a copy that a disk needs to vote, while its set works without it.
	CatchUp SpaceClass = 12
	// Rewrite is a record on which a read, a garbage collection or a quorum depends.
	Rewrite SpaceClass = 10
	// Deletion is a tombstone.
	Deletion SpaceClass = 8
	// Reclamation is a mark, a removal, a quarantine or a state value.
	Reclamation SpaceClass = 6
	// indexCompaction is the output of a compaction of the index.
	indexCompaction SpaceClass = 2
	// Compaction is an entry that compaction copies. It leaves space for the catalog and Pebble's manifest.
	Compaction SpaceClass = 1
)

// Space estimates a filesystem's free bytes between two measurements. The disks on one flash device share its Space.
type Space struct {
	capacity, free, reserve atomic.Int64
	// indexReserve is the space beyond reserve for the obsolete rows of the indexes, and for one compaction of them.
	indexReserve atomic.Int64
	// held is the part of both reserves that the filesystem really had. Another program or an earlier release may
	// have used the rest. The classes from Rewrite on share this part, so that they work on any disk with some space.
	held atomic.Int64
	// temporary is the size of the files that count as free, because they are deleted when their space is needed.
	temporary atomic.Int64
	// These sum the sizes of the temporary files whose deletion has started, and has ended.
	startedDeletions, endedDeletions atomic.Int64

	mutex sync.Mutex // orders the updates
	// demands is indexed by the directory of a disk.
	demands map[string]spaceDemand
}

// spaceDemand has the bytes that one disk is about to write to a filesystem, and the size of its index there.
type spaceDemand struct {
	pendingBytes, indexBytes int64
	// uncertainBytes bounds the temporary bytes that the measurement may have counted twice, because they changed during it.
	uncertainBytes int64
	// later, if set, has what the disk has charged since, which a measurement by another disk must not discard.
	later *spaceCharges
}

type spaceCharges struct{ logBytes, rowBytes atomic.Int64 }

// NewSpace returns a Space that has no limit until it is measured.
func NewSpace() *Space {
	s := &Space{demands: map[string]spaceDemand{}}
	s.free.Store(unlimitedBytes)
	s.reserve.Store(maxReserveBytes)
	s.held.Store(maxReserveBytes)
	return s
}

// GetCapacity returns the size of the filesystem in bytes, or 0 if it reports none.
func (s *Space) GetCapacity() int64 { return s.capacity.Load() }

// GetFree returns the free bytes, including the reserve.
func (s *Space) GetFree() int64 { return s.free.Load() }

// GetReserve returns the bytes that new data may not use, without those for the index.
func (s *Space) GetReserve() int64 { return s.reserve.Load() }

// GetHeldReserve returns the part of GetReserve that the filesystem really had.
func (s *Space) GetHeldReserve() int64 { return min(s.held.Load(), s.reserve.Load()) }

// Charge accounts for size bytes that cannot be refused.
func (s *Space) Charge(size int64) { s.free.Add(-size) }

func computeIndexReserve(totalIndexBytes, maxIndexBytes int64) int64 {
	return totalIndexBytes/8 + min(maxIndexBytes, MaxIndexCompactionBytes)
}

// GetAvailable returns the bytes that writes of class may still consume.
func (s *Space) GetAvailable(class SpaceClass) int64 {
	reserve := s.GetHeldReserve()
	indexReserve := s.held.Load() - reserve
	switch class {
	case NewData, UploadRecord:
		reserve, indexReserve = s.reserve.Load(), s.indexReserve.Load()
	case CatchUp:
		reserve = s.reserve.Load()
	case indexCompaction:
		indexReserve = 0
	default:
	}
	return s.free.Load() - indexReserve - reserve*int64(class)/int64(NewData)
}

// Allocate accounts for size bytes, or returns errcode.DiskFull.
func (s *Space) Allocate(size int, class SpaceClass) error {
	if s.GetAvailable(class) < int64(size) {
		return errcode.DiskFull
	}
	s.Charge(int64(size))
	return nil
}

// GetTemporaryRoom implements index.Space.
func (s *Space) GetTemporaryRoom() int64 { return s.GetAvailable(indexCompaction) - s.temporary.Load() }

// AddTemporaryBytes implements index.Space.
func (s *Space) AddTemporaryBytes(size int64) { s.temporary.Add(size) }

// BeginTemporaryDeletion implements index.Space.
func (s *Space) BeginTemporaryDeletion(size int64) (endDeletion func()) {
	s.startedDeletions.Add(size)
	return func() { s.endedDeletions.Add(size) }
}

// IsLow reports whether reclaiming space is more urgent than saving seeks.
func (s *Space) IsLow() bool { return s.GetAvailable(NewData) < s.reserve.Load() }

// GetLowThreshold returns the free bytes below which IsLow holds, or 0 before the first measurement.
func (s *Space) GetLowThreshold() int64 {
	if s.GetCapacity() == 0 {
		return 0
	}
	return 2*s.reserve.Load() + s.indexReserve.Load()
}

// IsCritical reports whether so much of the reserve is used that rewrites will soon be refused.
func (s *Space) IsCritical() bool { return s.GetAvailable(CatchUp) < 0 }

// IsExhausted reports whether rewrites have almost no space left.
func (s *Space) IsExhausted() bool { return s.GetAvailable(Rewrite) < s.GetHeldReserve()/16 }

// ShrinkReserve divides the remaining space among the classes again, if IsExhausted holds.
// Its caller has nothing left to reclaim, so only further deletions can free space.
func (s *Space) ShrinkReserve() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.IsExhausted() {
		s.setHeldLocked(s.free.Load())
	}
}

func (s *Space) setHeldLocked(size int64) {
	s.held.Store(min(max(size, minHeldBytes), s.reserve.Load()+s.indexReserve.Load()))
}

// update records a measurement by the disk in directory. A filesystem that reports no usage has no limit.
// If isFull is set, only the reserves count as free, whatever usage says.
func (s *Space) update(usage vfs.DiskUsage, directory string, demand spaceDemand, isFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst := len(s.demands) == 0
	s.demands[directory] = demand
	var pendingBytes, indexBytes, maxIndexBytes int64
	for _, shared := range s.demands {
		if shared.later != nil {
			shared.pendingBytes += shared.later.logBytes.Load() + shared.later.rowBytes.Load()
			shared.indexBytes += shared.later.rowBytes.Load()
		}
		pendingBytes += shared.pendingBytes
		indexBytes += shared.indexBytes
		maxIndexBytes = max(maxIndexBytes, shared.indexBytes)
	}
	capacity := int64(usage.TotalBytes)
	free, reserve := int64(unlimitedBytes), int64(maxReserveBytes)
	if capacity > 0 {
		free = int64(usage.AvailBytes) - pendingBytes
		// Within the uncertainty, the previous estimate stands: too low a value would refuse deletions.
		free = min(free, max(free-demand.uncertainBytes, s.free.Load()))
		reserve = min(max(capacity/50, minReserveBytes), maxReserveBytes, capacity/4)
	}
	indexReserve := computeIndexReserve(indexBytes, maxIndexBytes)
	if isFull {
		free = min(free, reserve+indexReserve)
	}
	s.capacity.Store(capacity)
	s.reserve.Store(reserve)
	s.indexReserve.Store(indexReserve)
	s.free.Store(free)
	s.setHeldLocked(max(s.held.Load(), free))
	if isFirst || s.GetAvailable(Compaction) < 0 {
		s.setHeldLocked(free) // No write of this run has used that space.
	}
}

// GetIndexSpace returns the Space of the filesystem that holds the index.
func (v *Volume) GetIndexSpace() *Space {
	if v.options.FlashDirectory != "" {
		return v.FlashSpace
	}
	return v.Space
}

// GetAvailableLogSpace is Space.GetAvailable for the fuller device. With flash, the classes from Rewrite on also have
// their share of the reserve that the disk lacks, beyond displacedBytes. Those bytes stay on flash until HasSpaceForMove holds.
func (v *Volume) GetAvailableLogSpace(class SpaceClass) int64 {
	diskBytes := v.Space.GetAvailable(class)
	if v.options.FlashDirectory != "" && class <= Rewrite {
		diskBytes += v.displacedBytes.Load() + (v.Space.GetReserve()-v.Space.GetHeldReserve())*int64(NewData-class)/int64(NewData)
	}
	return min(diskBytes, v.FlashSpace.GetAvailable(class))
}

// HasSpaceForMove reports whether size bytes from flash leave the disk enough space for its catalog.
func (v *Volume) HasSpaceForMove(size int64) bool {
	usage, err := v.Device.FS.GetDiskUsage(v.options.Directory)
	return err != nil || usage.TotalBytes == 0 || int64(usage.AvailBytes)-size >= minHeldBytes
}

// GetLogReserve returns the smaller Space.GetHeldReserve of the devices.
func (v *Volume) GetLogReserve() int64 {
	return min(v.Space.GetHeldReserve(), v.FlashSpace.GetHeldReserve())
}

// AllocateLogSpace charges both devices, because each segment on flash moves to the disk.
func (v *Volume) AllocateLogSpace(size int, class SpaceClass) error {
	if v.GetAvailableLogSpace(class) < int64(size) {
		return errcode.DiskFull
	}
	v.ChargeLogSpace(int64(size))
	return nil
}

// ChargeLogSpace is AllocateLogSpace for bytes that cannot be refused.
func (v *Volume) ChargeLogSpace(size int64) {
	v.Space.Charge(size)
	v.FlashSpace.Charge(size)
	v.flashCharges.logBytes.Add(size)
}

// ChargeIndexRows accounts for size bytes of new rows, which also enlarge the reserve of the index.
func (v *Volume) ChargeIndexRows(size int64) {
	space := v.GetIndexSpace()
	space.Charge(size)
	space.indexReserve.Add(computeIndexReserve(size, size))
	v.flashCharges.rowBytes.Add(size)
}

// IsLogSpaceLow reports whether Space.IsLow holds for either device.
func (v *Volume) IsLogSpaceLow() bool { return v.Space.IsLow() || v.FlashSpace.IsLow() }

// measureFilesystem updates space from the filesystem of directory.
func (v *Volume) measureFilesystem(space *Space, directory string, demand spaceDemand, isFull bool) error {
	endedDeletions, temporaryBefore := space.endedDeletions.Load(), space.temporary.Load()
	usage, err := v.Device.FS.GetDiskUsage(directory)
	if err != nil && !errors.Is(err, vfs.ErrUnsupported) {
		return err
	}
	temporaryAfter := space.temporary.Load()
	usage.AvailBytes += uint64(max(temporaryBefore, temporaryAfter))
	demand.uncertainBytes = space.startedDeletions.Load() - endedDeletions + max(temporaryAfter-temporaryBefore, temporaryBefore-temporaryAfter)
	lacksInodes := err == nil && v.lacksInodes(directory)
	space.update(usage, v.options.Directory, demand, lacksInodes || isFull)
	return nil
}

// lacksInodes reports whether the filesystem of directory has only the inodes left that deletions need.
func (v *Volume) lacksInodes(directory string) bool {
	opened, err := v.Device.StoredFS.OpenDir(directory)
	if err != nil {
		return false // CheckDirectory reports a lasting cause
	}
	defer opened.Close()
	var stats unix.Statfs_t
	return unix.Fstatfs(int(opened.Fd()), &stats) == nil && stats.Ffree < min(stats.Files/4, maxInodeReserve)
}

// LogBacklog describes the bytes of the log and its index that will still take space from a filesystem.
type LogBacklog struct {
	// PendingBytes wait for a commit, and FlashBytes for their move to the disk.
	PendingBytes, FlashBytes int64
	// IndexBytes is the size of the index's tables, to which the next checkpoints add PendingIndexBytes.
	IndexBytes, PendingIndexBytes int64
}

// RefreshSpace measures the free space between two calls of ManageSpace, to which it leaves errors.
func (v *Volume) RefreshSpace(backlog LogBacklog) { _ = v.measureSpace(backlog) }

// measureSpace refreshes v.Space and v.FlashSpace.
func (v *Volume) measureSpace(backlog LogBacklog) error {
	demand := spaceDemand{pendingBytes: backlog.PendingBytes + backlog.PendingIndexBytes, indexBytes: backlog.IndexBytes + backlog.PendingIndexBytes}
	if v.flash.Directory() != "" {
		v.flashCharges.logBytes.Store(0)
		v.flashCharges.rowBytes.Store(0)
		demand.later = &v.flashCharges
		if err := v.measureFilesystem(v.FlashSpace, v.flash.Directory(), demand, false); err != nil {
			return err
		}
		demand = spaceDemand{pendingBytes: max(backlog.PendingBytes, backlog.FlashBytes)}
	}
	hadSpace := v.Space.GetFree() >= 0 // also before the first measurement of the backlog
	// A user's quota, for example, shows only in failed calls.
	if err := v.measureFilesystem(v.Space, v.options.Directory, demand, v.Device.LacksSpace.Load()); err != nil {
		return err
	}
	// Writes to flash take nothing from the disk's filesystem, so a deficit that they have caused permits no further ones.
	free := v.Space.GetFree()
	takenBytes := max(v.filesystemFreeBytes.Swap(free+demand.pendingBytes)-(free+demand.pendingBytes), 0)
	if hadSpace {
		takenBytes = unlimitedBytes
	}
	v.displacedBytes.Store(min(v.displacedBytes.Load()+takenBytes, max(-free, 0)))
	return nil
}
