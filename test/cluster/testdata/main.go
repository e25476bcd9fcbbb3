// buildFaultBinary adds this file to cmd/skerry through a build overlay.

package main

import (
	"os"
	"runtime"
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
	fs := faultfs.New(vfs.Default)
	vfs.Default = fs
	process := injection.Process{
		Prefix: prefix, BadSectors: fs.BadSectors,
		SetClockOffset: time.SetWallClockOffset, Freeze: func() { time.RunWithFrozenClocks(stopUntilContinued) },
	}
	if err := process.Start(); err != nil {
		panic(err)
	}
}

// stopUntilContinued signals its own thread, which therefore stops before the system call returns.
func stopUntilContinued() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP); err != nil {
		panic(err)
	}
}
