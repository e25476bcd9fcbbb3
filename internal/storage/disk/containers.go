package disk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"

	"skerry/internal/storage/container"
	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
	"skerry/internal/storage/scheduler"
)

const (
	containerSuffix = ".container"
	// segmentsPerContainer relates the size of a container to Options.SegmentSize. The default of
	// 1 GiB gives a 20 TB disk 20,000 files, whose inodes stay cached.
	segmentsPerContainer = 128
	// maxHealFlushSize lets a disk that serves clients receive a rebuild at its floor rate. A larger
	// flush puts the reads that wait behind it into the p99.
	maxHealFlushSize = 13 << 19 // two batches
	// minServingUtilization is the share of time in small reads from which a disk is serving clients.
	minServingUtilization = 0.02
)

// containerState is what a Store keeps in memory about its containers.
type containerState struct {
	// Store.mutex protects allocator, cadence, createdCount and smallWriteCount.
	allocator container.Allocator
	cadence   container.Cadence
	// createdCount is the number of containers that this run has activated.
	createdCount int
	// smallWriteCount counts the awaited writes of records without extents since the last isServingClients.
	smallWriteCount int

	writer   *container.Writer
	creation singleflight.Group
	// reclaimCount rises before the reclaimer punches holes, so that a read can detect the race.
	reclaimCount atomic.Uint64
	// reclaimAfter is nil until DeferReclamation is called.
	reclaimAfter atomic.Pointer[time.Time]
	// version1WriterCount counts the open writers that will publish a shard of format version 1.
	version1WriterCount atomic.Int64
}

func formatContainerName(id container.ID) string {
	return fmt.Sprintf("%016x%s", uint64(id), containerSuffix)
}

func parseContainerName(name string) (id container.ID, valid bool) {
	digits, hasSuffix := strings.CutSuffix(name, containerSuffix)
	number, err := strconv.ParseUint(digits, 16, 64)
	return container.ID(number), hasSuffix && err == nil
}

func (s *Store) resolveContainerPath(id container.ID) string {
	name := formatContainerName(id)
	return s.resolvePath(formatExtentDirectory(int(xxh3.HashString(name)%extentDirectoryCount)) + "/" + name)
}

// reserveContainerSpace returns space for size bytes. The caller must call finishReservation.
func (s *Store) reserveContainerSpace(size int64, sequence container.Sequence) (container.Reservation, error) {
	if err := s.Err(); err != nil {
		return container.Reservation{}, err
	}
	if err := s.space.allocate(int(size), false); err != nil {
		return container.Reservation{}, err
	}
	if s.space.isLow() {
		sequence = container.Sequence{} // a group would preallocate space that is not accounted for
	}
	for {
		s.mutex.Lock()
		reservation, found := s.containers.allocator.Reserve(size, sequence, time.Now())
		createdCount := s.containers.createdCount
		s.mutex.Unlock()
		if found && s.containerExists(reservation.Container) {
			s.space.free.Add(reservation.Size - reservation.Preallocation.Size)
			return reservation, nil
		}
		if found {
			s.abandonContainer(reservation.Range)
		}
		_, err, _ := s.containers.creation.Do("", func() (any, error) { return nil, s.createContainerAfter(createdCount, size) })
		if err != nil {
			return container.Reservation{}, err
		}
	}
}

func (s *Store) containerExists(id container.ID) bool {
	_, err := s.device.FS.Stat(s.resolveContainerPath(id))
	return !errors.Is(err, os.ErrNotExist)
}

// abandonContainer cancels a reservation in a container that another program has deleted.
func (s *Store) abandonContainer(reserved container.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.containers.allocator.Finish(reserved, 0)
	s.containers.allocator.Deactivate(reserved.Container)
}

func (s *Store) finishReservation(reserved container.Range, usedSize int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.containers.allocator.Finish(reserved, usedSize)
}

// createContainerAfter creates a container unless another call has done so since the caller read createdCount.
func (s *Store) createContainerAfter(createdCount int, minSize int64) error {
	s.mutex.Lock()
	isCreated := s.containers.createdCount > createdCount
	s.mutex.Unlock()
	if isCreated {
		return nil
	}
	return s.createContainer(minSize)
}

// createContainer durably creates and activates a container with room for minSize bytes. A run never
// appends to a container of an earlier run, whose end may be torn.
func (s *Store) createContainer(minSize int64) error {
	id, err := s.assignContainerID()
	if err != nil {
		return err
	}
	// With a durable marker, no crash can leave a file that the log does not name.
	err = s.Sync(context.Background())
	if err == nil {
		err = s.createContainerFile(s.resolveContainerPath(id))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.containers.allocator.ReleaseUnreferenced(id)
		return err
	}
	size := min(segmentsPerContainer*s.options.SegmentSize, container.MaxSize)
	s.containers.allocator.Activate(id, max(size, minSize))
	s.containers.createdCount++
	return nil
}

// assignContainerID names a container after the log position of its first marker, so IDs never repeat.
func (s *Store) assignContainerID() (id container.ID, err error) {
	err = repeatWhileBusy(func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		id = container.ID(s.getNextVersionLocked().Token)
		return s.appendMarkerLocked(id)
	})
	return id, err
}

func (s *Store) createContainerFile(path string) error {
	fs := s.device.FS
	return s.device.RunQueued(context.Background(), Bulk, func() error {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return s.classifyWriteError(err)
		}
		return s.classifyWriteError(errors.Join(file.Close(), device.SyncDirectory(fs, fs.PathDir(path))))
	})
}

// writeChunks returns when chunks are durable. Their flush starts within delay.
func (s *Store) writeChunks(priority Priority, delay container.Delay, chunks ...container.Chunk) error {
	if len(chunks) == 0 {
		return nil
	}
	if s.flash.Directory() != "" {
		delay.OnDurable = s.prepareWriteEntry(chunks, delay.OnDurable)
	}
	return s.classifyWriteError(s.containers.writer.WriteAfter(delay, max(priority, Bulk), chunks...))
}

// classifyWriteError fails only the request for a lack of space or of another resource. Any
// other error takes the disk offline.
func (s *Store) classifyWriteError(err error) error {
	switch {
	case err == nil, errors.Is(err, ErrOffline), errors.Is(err, ErrBusy), errors.Is(err, ErrFull), errors.Is(err, ErrNotFound):
		return err
	case isOutOfSpace(err):
		return fmt.Errorf("%w: %w", ErrFull, err)
	case device.IsResourceExhausted(err):
		return fmt.Errorf("%w: %w", ErrBusy, err)
	default:
		return s.device.Stop(fmt.Errorf("write file: %w", err))
	}
}

// isServingClients reports whether long transfers would delay small requests.
func (s *Store) isServingClients() bool {
	s.mutex.Lock()
	hasSmallWrites := s.containers.smallWriteCount > 0
	s.containers.smallWriteCount = 0
	s.mutex.Unlock()
	return s.IsRotating() && (hasSmallWrites || s.GetLoad().Utilization[Client] >= minServingUtilization)
}

// containerDevice implements container.Device.
type containerDevice struct{ store *Store }

func (d containerDevice) OpenContainer(id container.ID) (vfs.File, error) {
	s := d.store
	// OpenReadWrite would create the file, and its earlier shards would then appear to be present.
	if !s.containerExists(id) {
		return nil, fmt.Errorf("container name=%q was deleted: %w", formatContainerName(id), ErrNotFound)
	}
	return s.device.FS.OpenReadWrite(s.resolveContainerPath(id), vfs.WriteCategoryUnspecified)
}

// CloseContainer leaves the page cache to the index where a miss costs a seek.
func (d containerDevice) CloseContainer(file vfs.File) {
	if d.store.IsRotating() {
		_ = pagecache.Evict(file, 0, 0) // only advice
	}
	_ = file.Close() // the sync has reported every write error
}

func (d containerDevice) IsRotating() bool { return d.store.IsRotating() }

func (d containerDevice) ScheduleFlush(class scheduler.Class, flush func(maxSize int) error) error {
	s := d.store
	maxSize := container.MaxIdleFlushSize
	if s.isServingClients() {
		maxSize = scheduler.MaxTransferSize
		if class == scheduler.Heal {
			maxSize = maxHealFlushSize
		}
	}
	return s.device.RunQueued(context.Background(), class, func() error {
		if err := flush(maxSize); err != nil {
			return s.device.Stop(err)
		}
		return s.Err()
	})
}
