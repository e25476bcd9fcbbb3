// buildFaultBinary adds this file to cmd/skerry through a build overlay.

package main

import (
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/testutil/faultfs"
	"skerry/test/cluster/injection"
)

func init() {
	prefix := os.Getenv(injection.PathVariable)
	if prefix == "" {
		return
	}
	var hasFullDisks atomic.Bool
	fs := faultfs.New(fillableFS{FS: vfs.Default, isFull: &hasFullDisks})
	vfs.Default = fs
	process := injection.Process{
		Prefix: prefix, BadSectors: fs.BadSectors, HasFullDisks: &hasFullDisks,
		SetClockOffset: time.SetWallClockOffset, Freeze: func() { time.RunWithFrozenClocks(stopUntilContinued) },
	}
	if err := process.Start(); err != nil {
		panic(err)
	}
}

// fillableFS reports less free space than a disk's reserve while isFull is set, and otherwise the real usage.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (fs fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if fs.isFull.Load() {
		return faultfs.NewFillable(fs.FS, fs.isFull).GetDiskUsage(path)
	}
	return fs.FS.GetDiskUsage(path)
}

// stopUntilContinued signals its own thread, which therefore stops before the system call returns.
func stopUntilContinued() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP); err != nil {
		panic(err)
	}
}
