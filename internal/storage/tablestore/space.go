package tablestore

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/volume"
)

// minObsoleteIndexBytes keeps a full disk with a tiny index from compacting it after every checkpoint.
const minObsoleteIndexBytes = 128 << 10

// startAllowance is what each run may write beyond the classes of the reserve, so that it can vote.
const startAllowance = 256 << 10

// ErrIndexLacksSpace is the cause of a stop that is no fault of the disk.
var ErrIndexLacksSpace = errors.New("the index has no space for a compaction, and is rebuilt from the log instead")

// takeStartAllowanceLocked reports whether e, which its class has refused, may use the space of compaction. A disk
// votes only after it has stored its membership, its cursors and the deletions that it has missed.
func (s *Store) takeStartAllowanceLocked(e *log.Entry) bool {
	size := int64(e.GetMaxSize())
	switch {
	case e.Table == log.StateTable:
		size += pagecache.BlockSize // It may be alone in its group.
	case e.Kind != log.KindMark && e.Flags&revisioned.Tombstone == 0:
		return false
	}
	if s.usedStartAllowance+size > startAllowance || s.volume.GetAvailableLogSpace(volume.Compaction) < size {
		return false
	}
	s.usedStartAllowance += size
	return true
}

// classifyEntry returns the part of the reserve that e may use, unless compaction writes it.
func classifyEntry(e *log.Entry) volume.SpaceClass {
	isTombstone := e.Flags&revisioned.Tombstone != 0
	switch {
	case e.Kind != log.KindPut, e.Table == log.StateTable, e.Table == log.ExtentTable && isTombstone:
		return volume.Reclamation
	case isTombstone:
		return volume.Deletion
	case e.Flags&revisioned.Essential != 0:
		return volume.Rewrite
	case e.Flags&revisioned.HasExtents != 0:
		return volume.UploadRecord
	default:
		return volume.NewData
	}
}

// MeasureBacklog returns the space that the log and the index will still need.
func (s *Store) MeasureBacklog() volume.LogBacklog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog := s.log.MeasureBacklog()
	backlog.IndexBytes = s.indexTableBytes
	backlog.PendingIndexBytes = s.active.rowBytes
	if s.frozen != nil {
		backlog.PendingIndexBytes += s.frozen.rowBytes
	}
	return backlog
}

func (s *Store) measureSpace() { s.volume.RefreshSpace(s.MeasureBacklog()) }

// compactIndex frees the obsolete rows of a full disk, which Pebble would keep until further writes fill a
// level. In an index beyond volume.MaxIndexCompactionBytes, Pebble's levels bound them to about a tenth.
func (s *Store) compactIndex() (isCompacted bool, err error) {
	s.mutex.Lock()
	indexBytes, obsoleteBytes, replacedBytes := s.indexTableBytes, s.estimateObsoleteIndexBytesLocked(), s.summary.replacedRowBytes
	s.mutex.Unlock()
	isWorthwhile := obsoleteBytes > max(indexBytes/16, minObsoleteIndexBytes) && indexBytes <= volume.MaxIndexCompactionBytes
	if !isWorthwhile || !s.volume.GetIndexSpace().IsLow() || s.index.LacksCompactionSpace() {
		return false, nil
	}
	if err := s.index.Compact(); err != nil {
		if errors.Is(err, errcode.DiskFull) {
			return false, nil
		}
		return false, err
	}
	s.compactedRowBytes = &replacedBytes
	s.measureIndex()
	s.measureSpace()
	return true, nil
}

func (s *Store) estimateObsoleteIndexBytesLocked() int64 {
	if s.compactedRowBytes == nil {
		return s.indexTableBytes // The obsolete rows of earlier runs are unknown.
	}
	return s.summary.replacedRowBytes - *s.compactedRowBytes
}

// needsIndexRebuild reports whether deletions depend on obsolete rows of an index that has no space for a
// compaction. A rebuild needs none, but takes the disk offline. So it is limited to a short log, of which
// deletions free too little by themselves.
func (s *Store) needsIndexRebuild() bool {
	space := s.volume.GetIndexSpace()
	if !space.IsExhausted() || !s.index.LacksCompactionSpace() || s.device.LacksSpace.Load() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.mayRebuildIndexLocked(s.indexTableBytes) && s.estimateObsoleteIndexBytesLocked() > max(space.GetHeldReserve()/8, minObsoleteIndexBytes)
}

// mayRebuildIndexLocked reports whether the log is short, and reproduces the index, which has indexBytes.
func (s *Store) mayRebuildIndexLocked(indexBytes int64) bool {
	const maxLogBytesPerIndexByte = 4
	isLogShort := s.log.GetSize() <= maxLogBytesPerIndexByte*min(indexBytes, volume.MaxIndexCompactionBytes)
	return isLogShort && !s.history.logIncomplete && len(s.damage.segments) == 0
}

// releaseIndexSpace follows a recovery that had no space although the ballast was gone. It deletes the tables of the index, so that
// the next Open rebuilds it. The new index is smaller, because it has no obsolete rows and no archived changes, and is compressed.
func (r *recovery) releaseIndexSpace() error {
	const minIndexBytes = 4 << 20
	fs, directory := r.device.FS, r.volume.ResolvePath(volume.IndexDirectory)
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	var paths []string
	var indexBytes int64
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		if info, err := fs.Stat(path); err == nil && strings.HasSuffix(name, ".sst") {
			paths, indexBytes = append(paths, path), indexBytes+info.Size()
		}
	}
	r.mutex.Lock()
	mayRebuild := r.mayRebuildIndexLocked(indexBytes)
	r.mutex.Unlock()
	if !mayRebuild || indexBytes < minIndexBytes || r.catalog.lossDetected || r.catalog.rebuildingIndex {
		return nil
	}
	r.volume.Logger.Warn("deleting the index, because the disk has no space to start", "indexBytes", indexBytes)
	r.CloseIndex()
	// Unlike the catalog, the empty marker needs no free block.
	marker, err := fs.Create(r.volume.ResolvePath(volume.IndexDamagedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(marker.Close(), device.SyncDirectory(fs, directory)); err != nil {
		return err
	}
	for _, path := range paths {
		err = errors.Join(err, device.IgnoreNotExist(fs.Remove(path)))
	}
	return err
}

// measureIndex updates the sizes of the index, which compactions change between checkpoints.
func (s *Store) measureIndex() {
	metrics := s.index.DB.Metrics()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexBytes = metrics.DiskSpaceUsage()
	s.indexTableBytes = metrics.Total().TablesSize
}
