package disk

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

	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/scheduler"
)

const (
	// maintenanceWriteSize bounds the bytes of one sync that no request waits for.
	maintenanceWriteSize = 1 << 20
	// maxConsecutiveReadErrors is the number of failed reads after which a probe distinguishes a
	// failed device from bad sectors, which cost only the shards in them.
	maxConsecutiveReadErrors = 8
	resourceRetryDelay       = 20 * time.Millisecond
	// watchdogTickCount is the number of watchdog ticks in Options.IOTimeout. The watchdog counts
	// ticks, not elapsed time, so a pause of the process is not attributed to the disk.
	watchdogTickCount = 10
)

var errClosed = errors.New("store is closed")

// device schedules, counts and times the I/O of one disk, and contains its failure.
type device struct {
	// fs is the instrumented filesystem.
	fs vfs.FS
	// maintenanceFS is fs for checkpoints and other work that no request waits for.
	maintenanceFS vfs.FS
	scheduler     scheduler.Scheduler
	// probePath is a file that always exists.
	probePath string

	// isServing is set between Open and Close, neither of which may wait for a resource indefinitely.
	isServing atomic.Bool
	// lacksDescriptors is set if the latest attempt to open a file failed for lack of a resource.
	lacksDescriptors atomic.Bool

	stopOnce sync.Once
	err      atomic.Pointer[error]
	// stopped is closed by a failure or by Close, failed by a failure only, hung by the watchdog.
	stopped, failed, hung chan struct{}

	// activeCalls counts running calls by the parity of the epoch in which they started.
	epoch                 atomic.Uint32
	activeCalls           [2]atomic.Int32
	consecutiveReadErrors atomic.Int32
	counters
}

func newDevice(fs vfs.FS, probePath string) *device {
	d := &device{probePath: probePath, stopped: make(chan struct{}), failed: make(chan struct{}), hung: make(chan struct{})}
	d.fs = hookfs.Wrap(fs, d.observeCall)
	d.maintenanceFS = hookfs.Wrap(d.fs, d.scheduleMaintenanceCall)
	return d
}

func (d *device) observeCall(call hookfs.Call) (int, error) {
	active := &d.activeCalls[d.epoch.Load()%2]
	active.Add(1)
	defer active.Add(-1)
	if call.Operation == hookfs.Write {
		d.writes.Add(1)
		d.writtenBytes.Add(uint64(len(call.Data)))
	}
	if call.Operation == hookfs.Sync {
		d.fsyncs.Add(1)
		defer d.fsyncLatency.observeSince(time.Now())
	}
	size, err := call.Run()
	if call.OpensDescriptor {
		d.lacksDescriptors.Store(isResourceExhausted(err))
	}
	if call.Operation == hookfs.Sync && err != nil {
		// The kernel may have dropped the dirty pages, so a repeated sync would prove nothing.
		return 0, d.stop(fmt.Errorf("sync path=%q: %w", call.Path, err))
	}
	return size, err
}

// getError returns nil while the device is online.
func (d *device) getError() error {
	if err := d.err.Load(); err != nil {
		return *err
	}
	return nil
}

// stop takes the device offline and returns the error for its first cause.
func (d *device) stop(cause error) error {
	d.stopOnce.Do(func() {
		d.err.Store(new(fmt.Errorf("%w: %w", ErrOffline, cause)))
		if !errors.Is(cause, errClosed) {
			close(d.failed)
		}
		d.scheduler.Stop(d.getError())
		close(d.stopped)
	})
	return d.getError()
}

// isResourceExhausted reports whether err is a shortage in the process or the kernel, which says
// nothing about the disk.
func isResourceExhausted(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	switch errno {
	case syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.ENOLCK:
		return true
	default:
		return false
	}
}

// runCritical runs call if the device is online, and takes it offline if call fails. It repeats
// call while that fails for lack of a resource, so call must be idempotent.
func (d *device) runCritical(description string, call func() error) error {
	for d.getError() == nil {
		err := call()
		if err == nil {
			break
		}
		if !isResourceExhausted(err) || !d.isServing.Load() {
			return d.stop(fmt.Errorf("%s: %w", description, err))
		}
		time.Sleep(resourceRetryDelay)
	}
	return d.getError()
}

// runQueued runs call when the scheduler admits it. call must not queue further I/O, which excludes
// index lookups and Store.Sync.
func (d *device) runQueued(ctx context.Context, priority Priority, call func() error) error {
	return convertSchedulerError(d.scheduler.Run(ctx, priority, call))
}

// scheduleMaintenanceCall queues a sync. The calls before it only modify the kernel's caches.
func (d *device) scheduleMaintenanceCall(call hookfs.Call) (int, error) {
	if call.Operation != hookfs.Sync {
		return call.Run()
	}
	return 0, d.runQueued(context.Background(), Maintenance, func() error {
		_, err := call.Run()
		return err
	})
}

// classifyReadError maps the result of reading a segment or extent file to a Store error.
func (d *device) classifyReadError(path string, err error) error {
	switch {
	case err == nil:
		d.consecutiveReadErrors.Store(0)
		return nil
	case errors.Is(err, os.ErrNotExist):
		return ErrNotFound
	case isResourceExhausted(err):
		return fmt.Errorf("%w: %w", ErrBusy, err)
	}
	if !errors.Is(err, io.EOF) && d.consecutiveReadErrors.Add(1)%maxConsecutiveReadErrors == 0 {
		if probeErr := d.probe(); probeErr != nil && !isResourceExhausted(probeErr) {
			return d.stop(fmt.Errorf("read path=%q: %w; %w", path, err, probeErr))
		}
	}
	return d.reportCorruption(fmt.Errorf("read path=%q: %w", path, err))
}

func (d *device) reportCorruption(cause error) error {
	d.corruptCount.Add(1)
	return fmt.Errorf("%w: %w", ErrCorrupt, cause)
}

// runWatchdog takes the device offline if a call lasts longer than timeout.
func (d *device) runWatchdog(timeout time.Duration, done <-chan struct{}) {
	ticker := time.NewTicker(timeout / watchdogTickCount)
	defer ticker.Stop()
	for stalledTicks := 0; stalledTicks < watchdogTickCount; {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		stalledTicks++
		if previous := (d.epoch.Load() + 1) % 2; d.activeCalls[previous].Load() == 0 {
			d.epoch.Add(1)
			stalledTicks = 0
		}
	}
	_ = d.stop(fmt.Errorf("a system call exceeded IOTimeout=%v: %w", timeout, os.ErrDeadlineExceeded))
	close(d.hung)
}
