// Package device performs the I/O of one disk: it schedules and counts calls, keeps files open for
// reads, and decides which errors take the disk offline.
package device

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format/errcode"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/scheduler"
)

const (
	// MaintenanceWriteSize bounds the bytes of one sync that no request waits for.
	MaintenanceWriteSize = 1 << 20
	// MaxConsecutiveReadErrors is the number of failed reads after which a probe distinguishes a
	// failed device from bad sectors, which cost only the shards in them.
	MaxConsecutiveReadErrors = 8
	resourceRetryDelay       = 20 * time.Millisecond
)

// ErrDamaged reports a checksum failure in record headers, the index or the identity.
var ErrDamaged = errors.New("disk metadata is damaged")

// ErrClosed is the cause of a stop that is no failure.
var ErrClosed = errors.New("store is closed")

// Device schedules, counts and times the I/O of one disk, and contains its failure.
type Device struct {
	// FS is the instrumented filesystem.
	FS vfs.FS
	// MaintenanceFS is FS for checkpoints and other work that no request waits for.
	MaintenanceFS vfs.FS
	// StoredFS is FS without encryption.
	StoredFS vfs.FS
	// Scheduler orders the calls for the disk, and flashScheduler those for the files that flash contains.
	Scheduler      scheduler.Scheduler
	flashScheduler scheduler.Scheduler
	flash          FlashFS
	Handles        HandleCache
	// probePath is a file that always exists.
	probePath string

	// IsServing is set between Open and Close, neither of which may wait for a resource indefinitely.
	IsServing atomic.Bool
	// LacksDescriptors is set if the latest attempt to open a file failed for lack of a resource.
	LacksDescriptors atomic.Bool
	// LacksSpace is set by a call that fails with ENOSPC or EDQUOT. The owner clears it once space has returned.
	LacksSpace atomic.Bool

	stopOnce sync.Once
	err      atomic.Pointer[error]
	// Stopped is closed by a failure or by Close, failed by a failure only, hung by the watchdog.
	Stopped, Failed, Hung chan struct{}

	// activeCalls counts running calls by the parity of the epoch in which they started.
	epoch                 atomic.Uint32
	activeCalls           [2]atomic.Int32
	consecutiveReadErrors atomic.Int32
	hasStuckCall          atomic.Bool
	counters
}

// FlashFS is a filesystem that keeps some files of a disk on another device.
type FlashFS interface {
	vfs.FS
	// Contains reports whether the file at path is on that device.
	Contains(path string) bool
}

// New returns an online device that keeps up to handleCapacity files open for reads.
// fs wraps stored.
func New(fs vfs.FS, stored FlashFS, probePath string, handleCapacity int) *Device {
	d := &Device{flash: stored, probePath: probePath, Stopped: make(chan struct{}), Failed: make(chan struct{}), Hung: make(chan struct{})}
	d.FS = hookfs.Wrap(fs, d.observeCall)
	d.StoredFS = hookfs.Wrap(stored, d.observeCall)
	d.MaintenanceFS = hookfs.Wrap(d.FS, d.scheduleMaintenanceCall)
	d.Handles = HandleCache{fs: d.FS, capacity: handleCapacity}
	return d
}

func (d *Device) observeCall(call hookfs.Call) (int, error) {
	active := &d.activeCalls[d.epoch.Load()%2]
	active.Add(1)
	defer active.Add(-1)
	if call.Operation == hookfs.Write {
		d.Writes.Add(1)
		d.WrittenBytes.Add(uint64(len(call.Data)))
	}
	if call.Operation == hookfs.Sync {
		d.Fsyncs.Add(1)
		defer d.FsyncLatency.observeSince(time.Now())
	}
	size, err := call.Run()
	if IsOutOfSpace(err) {
		d.LacksSpace.Store(true)
	}
	if call.OpensDescriptor {
		d.LacksDescriptors.Store(IsResourceExhausted(err))
	}
	if call.Operation == hookfs.Sync && err != nil {
		// The kernel may have dropped the dirty pages, so a repeated sync would prove nothing.
		return 0, d.Stop(fmt.Errorf("sync path=%q: %w", call.Path, err))
	}
	return size, err
}

// GetError returns nil while the device is online.
func (d *Device) GetError() error {
	if err := d.err.Load(); err != nil {
		return *err
	}
	return nil
}

// offlineError is errcode.DiskOffline. It matches the errors that cause wraps, except for other codes:
// a caller that found errcode.DiskBusy in it would retry forever.
type offlineError struct{ cause error }

func (e offlineError) Error() string { return fmt.Sprintf("%v: %v", errcode.DiskOffline, e.cause) }

func (e offlineError) Unwrap() error { return errcode.DiskOffline }

func (e offlineError) Is(target error) bool {
	_, isCode := target.(errcode.Code)
	return !isCode && errors.Is(e.cause, target)
}

// Stop takes the device offline and returns the error for its first cause.
func (d *Device) Stop(cause error) error {
	d.stopOnce.Do(func() {
		d.err.Store(new(error(offlineError{cause: cause})))
		if !errors.Is(cause, ErrClosed) {
			close(d.Failed)
		}
		d.Scheduler.Stop(d.GetError())
		d.flashScheduler.Stop(d.GetError())
		close(d.Stopped)
	})
	return d.GetError()
}

// IsResourceExhausted reports whether err is a shortage in the process or the kernel, which says
// nothing about the disk.
func IsResourceExhausted(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	switch errno {
	case syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.ENOLCK:
		return true
	default:
		return false
	}
}

// RunCritical runs call if the device is online, and takes it offline if call fails. It repeats
// call while that fails for lack of a resource or of space, so call must be idempotent.
func (d *Device) RunCritical(description string, call func() error) error {
	for d.GetError() == nil {
		err := call()
		if err == nil {
			break
		}
		isShortage := IsResourceExhausted(err) || IsOutOfSpace(err)
		if !isShortage || !d.IsServing.Load() {
			return d.Stop(fmt.Errorf("%s: %w", description, err))
		}
		time.Sleep(resourceRetryDelay)
	}
	return d.GetError()
}

// RunQueued runs call when the scheduler admits it. call must not queue further I/O, which excludes
// index lookups and waiting for a commit.
func (d *Device) RunQueued(ctx context.Context, priority scheduler.Class, call func() error) error {
	return convertSchedulerError(d.Scheduler.Run(ctx, priority, call))
}

// RunQueuedForFile is RunQueued for a call that accesses the file at path, which may be on flash.
func (d *Device) RunQueuedForFile(ctx context.Context, path string, priority scheduler.Class, call func() error) error {
	return convertSchedulerError(d.selectScheduler(path).Run(ctx, priority, call))
}

// IsFileRotating reports whether an uncached read of the file at path costs a seek.
func (d *Device) IsFileRotating(path string) bool { return d.selectScheduler(path).IsRotating() }

func (d *Device) selectScheduler(path string) *scheduler.Scheduler {
	if d.flash.Contains(path) {
		return &d.flashScheduler
	}
	return &d.Scheduler
}

// scheduleMaintenanceCall queues a sync. The calls before it only modify the kernel's caches.
func (d *Device) scheduleMaintenanceCall(call hookfs.Call) (int, error) {
	if call.Operation != hookfs.Sync {
		return call.Run()
	}
	return 0, d.RunQueuedForFile(context.Background(), call.Path, scheduler.Maintenance, func() error {
		_, err := call.Run()
		return err
	})
}

// ClassifyReadError maps the result of reading a file to an error code.
func (d *Device) ClassifyReadError(path string, err error) error {
	switch {
	case err == nil:
		d.consecutiveReadErrors.Store(0)
		return nil
	case errors.Is(err, os.ErrNotExist):
		return errcode.ShardNotFound
	case IsResourceExhausted(err):
		return fmt.Errorf("%w: %w", errcode.DiskBusy, err)
	}
	if !errors.Is(err, io.EOF) && d.consecutiveReadErrors.Add(1)%MaxConsecutiveReadErrors == 0 {
		if stopErr := d.StopIfUnreadable(fmt.Errorf("read path=%q: %w", path, err)); stopErr != nil {
			return stopErr
		}
	}
	return d.ReportCorruption(fmt.Errorf("read path=%q: %w", path, err))
}

// StopIfUnreadable calls Stop, and returns its result, if a probe fails after readErr.
func (d *Device) StopIfUnreadable(readErr error) error {
	if probeErr := d.Probe(); probeErr != nil && !IsResourceExhausted(probeErr) {
		return d.Stop(fmt.Errorf("%w; %w", readErr, probeErr))
	}
	return nil
}

// ReportCorruption counts cause, and wraps it in errcode.ShardCorrupt.
func (d *Device) ReportCorruption(cause error) error {
	d.CorruptCount.Add(1)
	return fmt.Errorf("%w: %w", errcode.ShardCorrupt, cause)
}

// Probe returns nil if the device can read one block from its medium.
func (d *Device) Probe() error {
	if err := probeFile(d.FS, d.probePath); err != nil {
		return fmt.Errorf("probe path=%q: %w", d.probePath, err)
	}
	return nil
}

// ClassifyWriteError fails only the request for a lack of space or of another resource. Any
// other error takes the disk offline.
func (d *Device) ClassifyWriteError(err error) error {
	switch {
	case err == nil, errors.Is(err, errcode.DiskOffline), errors.Is(err, errcode.DiskBusy), errors.Is(err, errcode.DiskFull), errors.Is(err, errcode.ShardNotFound):
		return err
	case IsOutOfSpace(err):
		return fmt.Errorf("%w: %w", errcode.DiskFull, err)
	case IsResourceExhausted(err):
		return fmt.Errorf("%w: %w", errcode.DiskBusy, err)
	default:
		return d.Stop(fmt.Errorf("write file: %w", err))
	}
}

// SleepWhileOnline returns false if the device stops before duration has passed.
func (d *Device) SleepWhileOnline(duration time.Duration) bool {
	select {
	case <-d.Stopped:
		return false
	case <-time.After(duration):
		return d.GetError() == nil
	}
}
