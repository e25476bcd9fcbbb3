// Package disk is the storage engine of one disk. It assembles these packages, each of which imports
// only those before it:
//
//   - volume: the directory, with its identity, keys, free space and flash binding
//   - wal: the segmented, checksummed log, which is the source of truth
//   - tablestore: records and state values, as an index over that log
//   - shardstore: extent shards, in containers or in the log
//   - migrate: the conversion of shards from earlier format versions
//
// docs/disk-format.md describes the files and the recovery rules.
//
// # Lock order
//
// A goroutine acquires these mutexes only in this order, and holds none of them during I/O:
//
//  1. tablestore.Store.mutex, which orders all mutations
//  2. shardstore.Store.mutex, which protects the allocation of container space
//  3. wal.Log.mutex, which protects the segments and the pending groups
//
// Two locks are held during I/O. That of tablestore's account cache precedes all of the above. That of
// volume's identity file is held with none of them. The mutexes of the lower packages, such as device and
// scheduler, come last. The callback of a Put runs without any lock.
package disk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/migrate"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
	"skerry/internal/storage/wal"
)

// HealthCheckInterval is the period of checking the identity file and the free space.
const HealthCheckInterval = time.Second

// These aliases give the embedded fields of Store distinct names.
type (
	Tables = tablestore.Store
	Shards = shardstore.Store
)

// Store is an open disk. It has the methods for records of Tables, and those for extents of Shards.
// It is safe for concurrent use.
type Store struct {
	*Tables
	*Shards
	Volume *volume.Volume
	Log    *wal.Log

	options Options
	device  *device.Device
	// released is closed when all files are closed and the directory is unlocked.
	released chan struct{}
	// unlock is idempotent, and nil until the directory is locked.
	unlock atomic.Pointer[func() error]
	// abandonedUsers has a channel for each call of WaitForUsers that has returned early. It is closed once those users have.
	abandonedUsers []<-chan struct{}
	userMutex      sync.Mutex // guards abandonedUsers
}

// Open recovers the formatted directory and starts a new run. It rebuilds a damaged index from
// the log. If any record may have been lost, it durably deletes the values of SetState.
func Open(options Options) (*Store, error) {
	s := newStore(options.withDefaults())
	ready := make(chan struct{})
	go s.device.RunWatchdog(s.options.IOTimeout, s.released)
	go func() {
		defer close(s.released)
		_ = s.device.Stop(s.run(ready))
	}()
	select {
	case <-ready:
		return s, nil
	case <-s.device.Stopped:
		return nil, errors.Join(s.Err(), s.waitUntilReleased())
	}
}

func newStore(options Options) *Store {
	s := &Store{options: options, released: make(chan struct{})}
	s.Volume = volume.New(volume.Options{
		FS:                options.FS,
		Directory:         options.Directory,
		FlashDirectory:    options.FlashDirectory,
		FlashSpace:        options.FlashSpace,
		AcceptsFlashLoss:  options.AcceptsFlashLoss,
		Media:             options.Media,
		MasterKeys:        options.MasterKeys,
		RequireEncryption: options.RequireEncryption,
		HandleCapacity:    options.getHandleCapacity(),
		Logger:            options.Logger,
	})
	s.device = s.Volume.Device
	s.Log = wal.New(s.Volume, wal.Options{SegmentSize: options.SegmentSize, GetRoundTrip: options.GetRoundTrip})
	s.Tables = tablestore.New(s.Volume, s.Log, tablestore.Options{
		Cache:              options.Cache,
		MaxOpenTables:      options.MaxOpenFiles - options.getHandleCapacity(),
		SegmentSize:        options.SegmentSize,
		CheckpointKeyCount: options.CheckpointKeyCount,
		CheckpointBytes:    options.CheckpointBytes,
		CheckpointInterval: options.CheckpointInterval,
		MinArchivedChanges: options.MinArchivedChanges,
		MaxPendingBytes:    options.MaxPendingBytes,
		MeasureRecord:      options.MeasureRecord,
		DescribeExtent:     shardstore.DescribeExtent,
		ObserveAwaitedPut:  func(flags revisioned.Flags) time.Duration { return s.ObserveAwaitedPut(flags) }, // s.Shards is set below
		IndexMemoryBytes:   options.IndexMemoryBytes,
		OnIndexLoad:        options.OnIndexLoad,
		OnIndexRebuild:     options.OnIndexRebuild,
	})
	s.Shards = shardstore.New(s.Volume, s.Log, tablestore.NewTables(s.Tables), options.SegmentSize)
	return s
}

// run owns the Store's files and goroutines. It has a goroutine of its own, so that neither Open
// nor Close waits for a hung system call.
func (s *Store) run(ready chan<- struct{}) error {
	lock, err := s.Volume.Lock()
	if err != nil {
		return err
	}
	unlock := sync.OnceValue(lock.Close)
	s.unlock.Store(&unlock)
	var workers sync.WaitGroup
	if s.device.RunCritical("recover", s.recoverDirectory) == nil {
		s.device.IsServing.Store(true)
		_ = s.manageSpace() // allocates the ballast; the first health check reports an error
		s.Log.OpenRecentSegments()
		converter := migrate.NewConverter(s.Volume, tablestore.NewTables(s.Tables), s.Shards)
		for _, worker := range []func(){s.Log.Run, s.Tables.Run, s.Shards.Run, converter.Run, s.runHealthChecks} {
			workers.Go(worker)
		}
		close(ready)
	}
	<-s.device.Stopped
	workers.Wait()
	s.CloseIndex()
	s.device.Handles.Close()
	return errors.Join(s.Err(), unlock())
}

func (s *Store) recoverDirectory() (err error) {
	defer func() {
		if err != nil && s.device.LacksSpace.Load() {
			err = errors.Join(err, s.Volume.ReleaseBallast()) // for the next Open
		}
	}()
	// On a full disk, the other steps need the space of the spare file.
	if err := s.Log.RemoveSpare(); err != nil {
		return err
	}
	if err := s.Volume.Recover(); err != nil {
		return err
	}
	return s.Recover(s.VerifyRecentWrites)
}

// PrepareClose ends the waits for space or descriptors, so that the Store's users can stop before Close.
// From now on, a write that lacks them takes the disk offline.
func (s *Store) PrepareClose() { s.device.IsServing.Store(false) }

// Close makes earlier mutations durable, unless the disk is offline, and releases the directory.
// It does not wait for a hung system call; the directory then stays locked until the call returns.
func (s *Store) Close() error {
	s.PrepareClose()
	var err error
	if s.Err() == nil {
		s.Log.SealSegment() // the next Open then need not search its unused end
		err = s.Checkpoint()
	}
	_ = s.device.Stop(device.ErrClosed)
	return errors.Join(err, s.waitUntilReleased())
}

func (s *Store) waitUntilReleased() error {
	released := s.released
	s.userMutex.Lock()
	users := s.abandonedUsers
	s.userMutex.Unlock()
	if len(users) > 0 {
		released = make(chan struct{})
		go func() {
			defer close(released)
			for _, done := range append(slices.Clip(users), s.released) {
				<-done
			}
		}()
	}
	select {
	case <-released:
	case <-s.device.Hung:
	case <-time.After(s.options.IOTimeout):
	}
	select {
	case <-released:
		return nil
	default:
		return &HungError{Directory: s.options.Directory, Done: released, store: s}
	}
}

// WaitForUsers runs wait, which waits for canceled goroutines that use s. It abandons them if the disk
// is offline and they do not return, because they are then in a system call that may never end.
// Close then returns a HungError, since they may still write.
func (s *Store) WaitForUsers(wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		wait()
	}()
	select {
	case <-done:
		return
	case <-s.device.Stopped:
	}
	select {
	case <-done:
		return
	case <-s.device.Hung:
	case <-time.After(s.options.IOTimeout):
	}
	s.userMutex.Lock()
	defer s.userMutex.Unlock()
	s.abandonedUsers = append(s.abandonedUsers, done)
}

// HungError reports a system call in Directory that has not returned. Done is closed once it has.
type HungError struct {
	Directory string
	Done      <-chan struct{}

	store *Store // nil unless the call is one of a Store
}

// ReleaseDirectory unlocks Directory and returns true if only calls for the disk's flash are
// unfinished. Those can then no longer reach Directory. It is idempotent.
func (e *HungError) ReleaseDirectory() bool {
	if e.store == nil || !e.store.Volume.FenceDisk() {
		return false
	}
	unlock := e.store.unlock.Load()
	return unlock != nil && (*unlock)() == nil
}

func (e *HungError) Error() string {
	return fmt.Sprintf("directory=%q stays locked by an unfinished call: %v", e.Directory, e.Unwrap())
}

func (e *HungError) Unwrap() error { return os.ErrDeadlineExceeded }

// Released is closed when all files are closed and the directory is unlocked.
func (s *Store) Released() <-chan struct{} { return s.released }

// Failed is closed when a fault takes the disk offline. The parent then closes the Store and may
// open it again. Close alone does not close the channel.
func (s *Store) Failed() <-chan struct{} { return s.device.Failed }

// Err returns nil while the Store is online, and afterwards ErrOffline with its cause.
func (s *Store) Err() error { return s.device.GetError() }

// Sync returns when every earlier mutation is durable.
func (s *Store) Sync(ctx context.Context) error { return s.Log.Sync(ctx) }

// RunImageRead runs read, which accesses the disk's files directly, as maintenance I/O.
func (s *Store) RunImageRead(ctx context.Context, read func() error) error {
	return s.device.RunQueued(ctx, Maintenance, read)
}

// Stop takes the disk offline for a failure that RunImageRead has found.
func (s *Store) Stop(cause error) { _ = s.device.Stop(cause) }

// StopIfUnreadable takes the disk offline if a probe fails after readErr, which RunImageRead has returned.
func (s *Store) StopIfUnreadable(readErr error) { _ = s.device.StopIfUnreadable(readErr) }

func (s *Store) runHealthChecks() {
	ticker := time.NewTicker(HealthCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.device.Stopped:
			return
		case <-ticker.C:
			_ = s.device.RunCritical("health check", s.checkHealth)
		}
	}
}

func (s *Store) checkHealth() error {
	// A repair of the directory may be waiting for the space of the ballast.
	if err := cmp.Or(s.Volume.CheckDirectory(), s.manageSpace()); err != nil {
		return err
	}
	return s.OpenNewIndexTables()
}

func (s *Store) manageSpace() error { return s.Volume.ManageSpace(s.MeasureBacklog()) }
