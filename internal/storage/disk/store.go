package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"skerry/internal/storage/container"
	"skerry/internal/storage/device"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/index"
)

// healthCheckInterval is the period of checking the identity file and the free space.
const healthCheckInterval = time.Second

// Store is the storage engine of one disk. It is safe for concurrent use.
type Store struct {
	// encryption lies below device.FS.
	encryption *encryption.FS
	// flash lies below encryption.
	flash *flash.FS

	options  Options
	label    label
	identity identityState
	runID    uint64
	device   *device.Device
	index    *index.Index
	space    space
	// flashSpace has no limit if the disk uses no flash.
	flashSpace space
	// isBallastSettled is set if the ballast file needs no allocation. Only manageSpace uses it.
	isBallastSettled bool
	// verifiedIdentity is used only by checkHealth.
	verifiedIdentity verifiedFile

	containers   containerState
	accountCache accountCache
	logProbes    singleflight.Group

	commitSignal, checkpointSignal, compactionSignal chan struct{}
	prewriteSignal                                   chan struct{}
	checkpointRequests                               chan checkpointRequest
	// released is closed when all files are closed and the directory is unlocked.
	released chan struct{}

	// mutex protects the following fields. It is never held during I/O.
	mutex     sync.Mutex
	log       logState
	waiters   []waiter
	lazyTimer *time.Timer
	changes   recentChanges
	history   history
	damage    logDamage
	state     map[string][]byte
	// The current records are snapshot, then frozen (which a checkpoint is moving into the index),
	// then active (the entries from activeStart on).
	snapshot       *index.Snapshot
	frozen, active *overlay
	activeStart    uint64
	summary        summary
	indexBytes     uint64
}

// Open recovers the formatted directory and starts a new run. It rebuilds a damaged index from
// the log. If any record may have been lost, it durably deletes the values of SetState.
func Open(options Options) (*Store, error) {
	options = options.withDefaults()
	stored := flash.NewFS(options.FS, options.Directory)
	encrypted := encryption.NewFS(stored)
	d := device.New(encrypted, stored, options.FS.PathJoin(options.Directory, identityFile), options.getHandleCapacity())
	s := &Store{
		options:            options,
		runID:              rand.Uint64() | 1,
		encryption:         encrypted,
		flash:              stored,
		device:             d,
		commitSignal:       make(chan struct{}, 1),
		checkpointSignal:   make(chan struct{}, 1),
		compactionSignal:   make(chan struct{}, 1),
		prewriteSignal:     make(chan struct{}, 1),
		checkpointRequests: make(chan checkpointRequest),
		released:           make(chan struct{}),
		state:              map[string][]byte{},
		active:             &overlay{},
		accountCache:       accountCache{lock: semaphore.NewWeighted(1)},
	}
	s.containers.writer = container.NewWriter(containerDevice{store: s})
	ready := make(chan struct{})
	go d.RunWatchdog(options.IOTimeout, s.released)
	go func() {
		defer close(s.released)
		_ = d.Stop(s.run(ready))
	}()
	select {
	case <-ready:
		return s, nil
	case <-d.Stopped:
		return nil, errors.Join(s.Err(), s.waitUntilReleased())
	}
}

// run owns the Store's files and goroutines. It has a goroutine of its own, so that neither Open
// nor Close waits for a hung system call.
func (s *Store) run(ready chan<- struct{}) error {
	fs := s.device.FS
	if err := s.loadIdentity(); err != nil {
		return err
	}
	if err := createDirectories(fs, listSubdirectories(fs, s.options.Directory)...); err != nil {
		return err
	}
	lock, err := fs.Lock(s.resolvePath(lockFile))
	if err != nil {
		return fmt.Errorf("lock directory=%q: %w", s.options.Directory, err)
	}
	var workers sync.WaitGroup
	if s.device.RunCritical("recover", s.recoverDirectory) == nil {
		s.device.IsServing.Store(true)
		s.openRecentSegments()
		for _, worker := range []func(){
			s.runCommitter, s.runPrewriter, s.runCheckpointer, s.runCompactor, s.runHealthChecks, s.runReclaimer, s.runConverter,
		} {
			workers.Go(worker)
		}
		close(ready)
	}
	<-s.device.Stopped
	s.failWaiters()
	workers.Wait()
	s.closeIndex()
	s.device.Handles.Close()
	return errors.Join(s.Err(), lock.Close())
}

func (s *Store) failWaiters() {
	s.mutex.Lock()
	waiters := s.waiters
	s.waiters = nil
	if s.lazyTimer != nil {
		s.lazyTimer.Stop()
	}
	s.mutex.Unlock()
	for _, pending := range waiters {
		pending.done(s.Err())
	}
}

func (s *Store) closeIndex() {
	if s.index != nil {
		s.snapshot.Release()
		s.index.Close()
		s.index = nil
		s.snapshot = nil
	}
}

// Close makes earlier mutations durable, unless the disk is offline, and releases the directory.
// It does not wait for a hung system call; the directory then stays locked until the call returns.
func (s *Store) Close() error {
	s.device.IsServing.Store(false)
	var err error
	if s.Err() == nil {
		s.sealSegment() // the next Open then need not search its unused end
		err = s.Checkpoint()
	}
	_ = s.device.Stop(device.ErrClosed)
	return errors.Join(err, s.waitUntilReleased())
}

func (s *Store) sealSegment() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sealSegmentLocked()
}

func (s *Store) waitUntilReleased() error {
	select {
	case <-s.released:
	case <-s.device.Hung:
	case <-time.After(s.options.IOTimeout):
	}
	select {
	case <-s.released:
		return nil
	default:
		return fmt.Errorf("directory=%q stays locked by an unfinished call: %w", s.options.Directory, os.ErrDeadlineExceeded)
	}
}

// Identity returns the identity that Format stored.
func (s *Store) Identity() Identity { return s.label.Identity }

// Failed is closed when a fault takes the disk offline. The owner then closes the Store and may
// open it again. Close alone does not close the channel.
func (s *Store) Failed() <-chan struct{} { return s.device.Failed }

// Err returns nil while the Store is online, and afterwards ErrOffline with its cause.
func (s *Store) Err() error { return s.device.GetError() }

func (s *Store) resolvePath(relativePath string) string {
	return s.device.FS.PathJoin(s.options.Directory, relativePath)
}

func (s *Store) runHealthChecks() {
	ticker := time.NewTicker(healthCheckInterval)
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
	if err := s.checkIdentity(); err != nil {
		return err
	}
	for _, relativePath := range []string{lockFile, indexDirectory} {
		if _, err := s.device.FS.Stat(s.resolvePath(relativePath)); err != nil {
			return err
		}
	}
	s.device.Handles.Expire()
	if err := s.index.OpenNewTables(); err != nil {
		return err
	}
	return s.manageSpace()
}
