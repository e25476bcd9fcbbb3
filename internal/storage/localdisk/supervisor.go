package localdisk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/clock"
	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/volume"
)

const (
	// The delay before reopening doubles with each failure, so that a failing
	// disk rarely rejoins its set, and resets after stableDuration in service.
	minReopenDelay = 250 * time.Millisecond
	maxReopenDelay = 30 * time.Second
	stableDuration = time.Minute
	// probeInterval is the period at which a path without a usable disk is checked.
	probeInterval = time.Second
	// firstProbeTimeout bounds how long formatting waits to learn the identities at the other paths.
	firstProbeTimeout = 10 * time.Second
)

// supervisor orders all lifecycle I/O of one path on one goroutine, so a
// store is always closed before its directory is opened or formatted again.
type supervisor struct {
	manager      *Manager
	path         string
	logger       *slog.Logger
	replacements chan replacement
	suspensions  chan suspension
	probed       chan struct{} // closed once the path's identity has been read
	probedOnce   sync.Once
	stopped      chan struct{}

	// Written only by run, under manager.mutex.
	status Status
	// Guarded by manager.mutex.
	lastSet  int
	hasClaim bool

	// storedEpoch is that of the layout on the disk, or lower.
	storedEpoch atomic.Uint64

	// Owned by run.
	stopLayoutCopier context.CancelFunc
	layoutCopierDone <-chan struct{}
	reopenBackoff    clock.Backoff
	failureCount     uint64
	storeFailure     error // why the last open store was closed
	wasAutoFormatted bool
	hasAttemptedOpen bool
	acceptsFlashLoss bool
	// directoryID identifies the directory of the latest access, and storeDirectoryID that of the open store.
	directoryID, storeDirectoryID directoryID
	hungCalls                     map[directoryID]*disk.HungError
}

func (s *supervisor) run(ctx context.Context) {
	defer close(s.stopped)
	s.reopenBackoff = clock.Backoff{Min: minReopenDelay, Max: maxReopenDelay}
	s.probeDisk(ctx)
	for {
		_, superseded := s.manager.options.Layout.Watch()
		if s.status.State == Open && s.manager.options.checkInUse(s.status.Store.ID()) != nil {
			s.closeStore(nil)
			s.probeDisk(ctx)
		}
		var failed, layoutChanged <-chan struct{}
		var retry <-chan time.Time
		switch s.status.State {
		case Open:
			failed = s.status.Store.Failed()
			layoutChanged = superseded
		case Failed:
			retry = time.After(s.reopenBackoff.NextDelay())
		case Retired:
		default:
			retry = time.After(probeInterval)
		}
		select {
		case <-ctx.Done():
			s.closeStore(nil)
			return
		case <-layoutChanged:
		case request := <-s.suspensions:
			s.suspendDisk(ctx, request)
		case <-failed:
			s.closeStore(s.status.Store.Err())
		case <-retry:
			s.probeDisk(ctx)
		case request := <-s.replacements:
			request.result <- s.replaceDisk(ctx, request.requiresMount)
		}
	}
}

// probeDisk opens the disk at the path, after formatting it if it is a new filesystem.
func (s *supervisor) probeDisk(ctx context.Context) {
	if err := s.checkMigration(); err != nil {
		s.recordOpenFailure(err)
		return
	}
	err := s.claimStoredIdentity()
	s.probedOnce.Do(func() { close(s.probed) })
	if errors.Is(err, disk.ErrUnformatted) && s.isEmptyMountRoot() {
		err = s.formatDisk(ctx, true, true)
		s.wasAutoFormatted = err == nil
	}
	if err == nil {
		err = s.openStore()
	}
	if err != nil {
		s.recordOpenFailure(err)
	}
}

func (s *supervisor) replaceDisk(ctx context.Context, requiresMount bool) error {
	if err := s.checkMigration(); err != nil {
		return err
	}
	_, err := s.readIdentity()
	switch {
	case err == nil && s.wasAutoFormatted && s.status.State == Open:
		s.wasAutoFormatted = false
		return nil
	case err == nil && s.status.State == Failed && s.usesFlash():
		return s.replaceFlash(ctx)
	case err == nil:
		return fmt.Errorf("%s holds a formatted disk; mount a new disk there or empty the directory first", s.path)
	case !errors.Is(err, disk.ErrUnformatted):
		return fmt.Errorf("%s is not an empty disk: %w", s.path, err)
	}
	s.closeStore(nil)
	s.wasAutoFormatted = false
	if err = s.formatDisk(ctx, false, requiresMount); err == nil {
		err = s.openStore()
	}
	if err != nil {
		s.recordOpenFailure(err)
	}
	return err
}

func (s *supervisor) usesFlash() bool {
	directory, err := accessDirectory(s, volume.ReadFlashDirectory)
	return directory != "" || err != nil // The file exists, but is unreadable.
}

// replaceFlash opens a disk even if its directory on flash is missing.
func (s *supervisor) replaceFlash(ctx context.Context) error {
	s.acceptsFlashLoss = true
	s.probeDisk(ctx)
	s.acceptsFlashLoss = false
	return s.status.Cause
}

func (s *supervisor) readIdentity() (disk.Identity, error) {
	identity, err := accessDirectory(s, volume.ReadIdentity)
	if errors.Is(err, disk.ErrDamaged) {
		err = errCorruptIdentity
	}
	return identity, err
}

func (s *supervisor) claimStoredIdentity() error {
	options := &s.manager.options
	identity, err := s.readIdentity()
	if err != nil {
		return err
	}
	if identity.ClusterID == options.ClusterID {
		_ = s.runInDirectory(func(fs vfs.FS) error { // The next access reports a timeout.
			s.exchangeLayouts(fs)
			return nil
		})
	}
	if err := options.checkIdentity(identity); err != nil {
		return err
	}
	diskID, err := accessDirectory(s, volume.ReadID)
	if err != nil {
		return err
	}
	if err := options.checkInUse(diskID); err != nil {
		return err
	}
	_, err = s.manager.claimSet(s, identity.Set)
	return err
}

func (s *supervisor) isEmptyMountRoot() bool {
	options := &s.manager.options
	if options.IsMountRoot == nil || !options.IsMountRoot(s.path) {
		return false
	}
	return s.runInDirectory(func(fs vfs.FS) error { return volume.CheckEmpty(fs, s.path) }) == nil
}

func (s *supervisor) formatDisk(ctx context.Context, isAutomatic, requiresMount bool) error {
	m := s.manager
	m.waitForAll(ctx, firstProbeTimeout, func(other *supervisor) <-chan struct{} { return other.probed })
	if m.options.FetchLastPaths != nil && m.isSetAmbiguous(s) {
		if err := m.options.FetchLastPaths(ctx); err != nil {
			return fmt.Errorf("%w, and its set is unknown while another disk of the server is absent: %w", disk.ErrUnformatted, err)
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := m.options.checkMembership(); err != nil {
		return err
	}
	set, err := m.claimSet(s, unknownSet)
	if err != nil {
		return err
	}
	err = s.runInDirectory(func(fs vfs.FS) error {
		if isAutomatic && (!m.options.IsMountRoot(s.path) || volume.CheckEmpty(fs, s.path) != nil) {
			return disk.ErrUnformatted // The empty filesystem was unmounted during the waits above.
		}
		if requiresMount && m.options.IsMountRoot != nil && !m.options.IsMountRoot(s.path) {
			return fmt.Errorf("%w: %w", disk.ErrUnformatted, NewUnmountedError(s.path))
		}
		return m.options.formatDisk(fs, s.path, set)
	})
	if err != nil {
		return err
	}
	s.reopenBackoff.Reset()
	s.failureCount = 0
	s.logger.Info("disk formatted", "set", set)
	return nil
}

func (s *supervisor) openStore() error {
	options := s.manager.options.Store
	options.Directory = s.path
	options.AcceptsFlashLoss = s.acceptsFlashLoss
	store, err := s.openAndReportProgress(options)
	if err == nil && !s.manager.hasClaimedSet(s, store.Identity().Set) {
		err = errors.Join(errors.New("another disk was mounted while this one was being opened"), store.Close())
	}
	if err != nil {
		s.recordHungCall(s.directoryID, err)
		return err
	}
	// The flash may have been mounted since the latest access.
	s.storeDirectoryID = directoryID{disk: s.directoryID.disk, flash: s.readDirectoryID().flash}
	s.manager.options.Attach(store)
	ctx, cancel := context.WithCancel(context.Background())
	s.stopLayoutCopier = cancel
	done := make(chan struct{})
	s.layoutCopierDone = done
	go func() {
		defer close(done)
		s.copyLayouts(ctx, s.pinDirectory())
	}()
	s.publishStatus(Open, store, nil)
	s.logger.Info("disk opened", "set", store.Identity().Set)
	return nil
}

// openAndReportProgress is disk.Open. Reading the index can take a minute and rebuilding it an hour, for
// which the state failed would have the operator replace a disk that is about to return.
func (s *supervisor) openAndReportProgress(options disk.Options) (store *disk.Store, err error) {
	reports := make(chan error)
	opened := make(chan struct{})
	reportProgress := func(format string, fraction float64) {
		select {
		case reports <- fmt.Errorf(format+"; it returns to service by itself", 100*fraction):
		case <-opened:
		}
	}
	isFirstOpen := !s.hasAttemptedOpen
	s.hasAttemptedOpen = true
	options.OnIndexLoad = func(fraction float64) {
		if onLoad := s.manager.options.OnInitialIndexLoad; isFirstOpen && onLoad != nil {
			onLoad()
		}
		reportProgress("reading its index into memory, %.0f%% done", fraction)
	}
	options.OnIndexRebuild = func(fraction float64) { reportProgress("rebuilding its index, %.0f%% of the log read", fraction) }
	go func() {
		defer close(opened)
		store, err = disk.Open(options)
	}()
	for {
		select {
		case report := <-reports:
			s.publishStatus(Opening, nil, report)
		case <-opened:
			return store, err
		}
	}
}

// closeStore takes an open store out of service, because of cause unless that is nil.
func (s *supervisor) closeStore(cause error) {
	store := s.status.Store
	if store == nil {
		return
	}
	if time.Since(s.status.Since) >= stableDuration {
		s.reopenBackoff.Reset()
	}
	s.storeFailure = cause
	s.publishStatus(classifyCause(cause), nil, cause)
	store.PrepareClose() // Detach waits for tasks that wait for a commit.
	s.manager.options.Detach(store.Identity().Set)
	// Releasing first lets another path take over the set if Close hangs.
	s.manager.releaseSet(s)
	s.stopLayoutCopier()
	err := errors.Join(store.Close(), s.waitForCall(s.storeDirectoryID, s.layoutCopierDone))
	s.recordHungCall(s.storeDirectoryID, err)
	if err != nil && cause == nil {
		s.logger.Warn("disk did not close cleanly", "cause", err)
	}
}

func (s *supervisor) recordOpenFailure(cause error) {
	s.manager.releaseSet(s)
	state := classifyCause(cause)
	if state == Failed && s.storeFailure != nil && !errors.Is(cause, errCorruptIdentity) {
		cause = fmt.Errorf("%w; reopening failed: %w", s.storeFailure, cause)
	}
	s.publishStatus(state, nil, cause)
}

func classifyCause(cause error) State {
	switch {
	case cause == nil, errors.Is(cause, format.ErrNotMigrated):
		return Opening
	case errors.Is(cause, disk.ErrUnformatted):
		return Unformatted
	case errors.Is(cause, errSuspended):
		return Suspended
	case errors.Is(cause, errReplaced):
		return Replaced
	case errors.Is(cause, errRetired):
		return Retired
	case errors.Is(cause, errForeign):
		return Foreign
	default:
		return Failed
	}
}

func (s *supervisor) publishStatus(state State, store *disk.Store, cause error) {
	status := s.status
	isFault := state == Failed || state == Unformatted || state == Foreign
	staysUnformatted := state == Unformatted && status.State == Unformatted
	if isFault && !staysUnformatted && (status.Cause == nil || status.Cause.Error() != cause.Error()) {
		s.logger.Error("disk is out of service", "state", state, "cause", cause)
	}
	if status.State == Open && isFault && !errors.Is(cause, disk.ErrIndexLacksSpace) {
		s.failureCount++
	}
	status.FailureCount = s.failureCount
	if status.State != state {
		status.Since = time.Now()
	}
	if state == Open {
		status.Device = findDevice(s.manager.options.Store.FS, s.path)
	}
	status.State = state
	status.Store = store
	status.Cause = cause
	s.manager.mutex.Lock()
	defer s.manager.mutex.Unlock()
	s.status = status
	s.manager.detectReplacement()
}

// replacement asks a supervisor to adopt the disk at its path.
type replacement struct {
	requiresMount bool
	result        chan error
}
