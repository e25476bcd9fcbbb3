package shardstore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/container"
	"skerry/internal/storage/device"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
)

const (
	// ContainerSuffix ends the name of every container.
	ContainerSuffix = ".container"
	// segmentsPerContainer relates the size of a container to that of a log segment. The default of
	// 1 GiB gives a 20 TB disk 20,000 files, whose inodes stay cached.
	segmentsPerContainer = 128
	// maxHealFlushSize lets a disk that serves clients receive a rebuild as fast as its sources read. A larger
	// flush puts the reads that wait behind it into the p99.
	maxHealFlushSize = 15 << 19
	// servingUploadBytes is about a second of the flushes of a hard disk that serves clients.
	servingUploadBytes = 32 << 20
	// minServingUtilization is the share of time in small reads from which a disk is serving clients.
	minServingUtilization = 0.02
)

func formatContainerName(id container.ID) string {
	return fmt.Sprintf("%016x%s", uint64(id), ContainerSuffix)
}

func parseContainerName(name string) (id container.ID, valid bool) {
	digits, hasSuffix := strings.CutSuffix(name, ContainerSuffix)
	number, err := strconv.ParseUint(digits, 16, 64)
	return container.ID(number), hasSuffix && err == nil
}

// FormatContainerPath returns the path of a container relative to its disk.
func FormatContainerPath(id container.ID) string {
	name := formatContainerName(id)
	return volume.FormatExtentDirectory(int(xxh3.HashString(name)%volume.ExtentDirectoryCount)) + "/" + name
}

func (s *Store) resolveContainerPath(id container.ID) string {
	return s.volume.ResolvePath(FormatContainerPath(id))
}

// reserveContainerSpace returns space for size bytes. The caller must call finishReservation.
func (s *Store) reserveContainerSpace(size int64, sequence container.Sequence) (container.Reservation, error) {
	if err := s.device.GetError(); err != nil {
		return container.Reservation{}, err
	}
	if err := s.volume.Space.Allocate(int(size), volume.NewData); err != nil {
		return container.Reservation{}, err
	}
	if s.volume.Space.IsLow() {
		sequence = container.Sequence{} // a group would preallocate space that is not accounted for
	}
	for {
		s.mutex.Lock()
		reservation, found := s.allocator.Reserve(size, sequence, time.Now())
		createdCount := s.createdCount
		s.mutex.Unlock()
		if found && s.containerExists(reservation.Container) {
			s.volume.Space.Charge(reservation.Preallocation.Size - reservation.Size)
			return reservation, nil
		}
		if found {
			s.abandonContainer(reservation.Range)
		}
		_, err, _ := s.creation.Do("", func() (any, error) { return nil, s.createContainerAfter(createdCount, size) })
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
	s.allocator.Finish(reserved, 0)
	s.allocator.Deactivate(reserved.Container)
}

func (s *Store) finishReservation(reserved container.Range, usedSize int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.allocator.Finish(reserved, usedSize)
}

// createContainerAfter creates a container unless another call has done so since the caller read createdCount.
func (s *Store) createContainerAfter(createdCount int, minSize int64) error {
	s.mutex.Lock()
	isCreated := s.createdCount > createdCount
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
	err = s.log.Sync(context.Background())
	if err == nil {
		err = s.createContainerFile(s.resolveContainerPath(id))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.allocator.ReleaseUnreferenced(id)
		return err
	}
	s.allocator.Activate(id, max(s.containerSize, minSize))
	s.createdCount++
	return nil
}

// assignContainerID names a container after the log position of its first marker, so IDs never repeat.
func (s *Store) assignContainerID() (id container.ID, err error) {
	err = repeatWhileBusy(func() error {
		return s.tables.Mutate(func(mutation tablestore.Mutation) error {
			id = container.ID(mutation.GetNextRevision().Token)
			return appendMarker(mutation, id)
		})
	})
	return id, err
}

func (s *Store) createContainerFile(path string) error {
	fs := s.device.FS
	return s.device.RunQueued(context.Background(), scheduler.Bulk, func() error {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return s.device.ClassifyWriteError(err)
		}
		return s.device.ClassifyWriteError(errors.Join(file.Close(), device.SyncDirectory(fs, fs.PathDir(path))))
	})
}

// writeChunks returns when chunks are durable. Their flush starts within delay.
func (s *Store) writeChunks(priority scheduler.Class, delay container.Delay, chunks ...container.Chunk) error {
	if len(chunks) == 0 {
		return nil
	}
	if s.volume.GetFlashDirectory() != "" {
		delay.OnDurable = s.prepareWriteEntry(chunks, delay.OnDurable)
	}
	return s.device.ClassifyWriteError(s.writer.WriteAfter(delay, max(priority, scheduler.Bulk), chunks...))
}

// isServingClients reports whether long transfers would delay small requests.
func (s *Store) isServingClients() bool {
	return s.volume.IsRotating() && (s.hasSmallWrites.Load() || s.device.Scheduler.GetLoad().Utilization[scheduler.Client] >= minServingUtilization)
}

// GetUploadSupply returns how many bytes of uploads should wait for the disk at most, and the time since its latest flush.
func (s *Store) GetUploadSupply() (byteCount int64, idleTime time.Duration) {
	latest := s.writer.GetLatestFlush()
	if s.volume.IsRotating() && !latest.IsUnrestricted || s.isServingClients() {
		return servingUploadBytes, time.Since(latest.EndTime)
	}
	return 2 * container.MaxIdleFlushSize, time.Since(latest.EndTime) // One flush arrives during the other.
}

// containerDevice implements container.Device.
type containerDevice struct{ store *Store }

func (d containerDevice) OpenContainer(id container.ID) (vfs.File, error) {
	s := d.store
	// OpenReadWrite would create the file, and its earlier shards would then appear to be present.
	if !s.containerExists(id) {
		return nil, fmt.Errorf("container name=%q was deleted: %w", formatContainerName(id), errcode.ShardNotFound)
	}
	return s.device.FS.OpenReadWrite(s.resolveContainerPath(id), vfs.WriteCategoryUnspecified)
}

func (d containerDevice) IsRotating() bool { return d.store.volume.IsRotating() }

func (d containerDevice) IsServingClients() bool { return d.store.isServingClients() }

func (d containerDevice) ScheduleFlush(class scheduler.Class, flush func(maxSize int) error) error {
	s := d.store
	maxSize := container.MaxIdleFlushSize
	if s.isServingClients() {
		maxSize = scheduler.MaxTransferSize
		if class == scheduler.Heal {
			maxSize = int(maxHealFlushSize * s.device.Scheduler.GetHealingScale())
		}
	}
	s.hasSmallWrites.Store(false)
	return s.device.RunQueued(context.Background(), class, func() error {
		if err := flush(maxSize); err != nil {
			return s.device.Stop(err)
		}
		return s.device.GetError()
	})
}
