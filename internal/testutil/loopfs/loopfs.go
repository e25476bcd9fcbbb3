// Package loopfs mounts ext4 filesystems in loop files, for tests.
package loopfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/prerequisite"
)

// Filesystem is unmounted when its test ends.
type Filesystem struct {
	t                     testing.TB
	imagePath, mountPoint string
	isMounted, isFrozen   bool
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

// New mounts an empty filesystem of size bytes. It skips the test without root or loop devices.
func New(t testing.TB, mountPoint string, size int64) *Filesystem {
	if os.Geteuid() != 0 {
		prerequisite.SkipTest(t, "mounting a loop device requires root")
	}
	f := &Filesystem{t: t, imagePath: filepath.Join(t.TempDir(), "ext4.img"), mountPoint: mountPoint}
	require.NoError(t, errors.Join(os.WriteFile(f.imagePath, nil, 0o600), os.Truncate(f.imagePath, size)))
	if err := errors.Join(runCommand("mkfs.ext4", "-q", "-m0", f.imagePath), f.tryMount()); err != nil {
		prerequisite.SkipTest(t, fmt.Sprintf("loop devices are unavailable: %v", err))
	}
	f.startWatchdog()
	t.Cleanup(func() {
		f.Unfreeze()
		f.Unmount()
	})
	return f
}

// startWatchdog starts a process that unfreezes and unmounts the filesystem if the
// test process is interrupted or times out, in which case t runs no cleanup.
func (f *Filesystem) startWatchdog() {
	watchdog := exec.Command("sh", "-c", `read -r line; mountpoint -q "$0" || exit; fsfreeze --unfreeze "$0"; umount --lazy "$0"`, f.mountPoint)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Excludes it from Ctrl-C.
	_, err := watchdog.StdinPipe()                             // The kernel closes the pipe when this process exits.
	require.NoError(f.t, err)
	require.NoError(f.t, watchdog.Start())
	f.t.Cleanup(func() {
		_ = watchdog.Process.Kill()
		_ = watchdog.Wait()
	})
}

func (f *Filesystem) tryMount() error {
	err := runCommand("mount", "-o", "loop", f.imagePath, f.mountPoint)
	f.isMounted = err == nil
	return err
}

// Mount reverses Unmount.
func (f *Filesystem) Mount() { require.NoError(f.t, f.tryMount()) }

// Unmount detaches a mounted filesystem, even if it has open files.
func (f *Filesystem) Unmount() {
	if f.isMounted {
		require.NoError(f.t, runCommand("umount", "--lazy", f.mountPoint))
		f.isMounted = false
	}
}

// Freeze blocks all writes until Unfreeze.
func (f *Filesystem) Freeze() {
	require.NoError(f.t, runCommand("fsfreeze", "--freeze", f.mountPoint))
	f.isFrozen = true
}

// Unfreeze resumes the writes of a frozen filesystem.
func (f *Filesystem) Unfreeze() {
	if f.isFrozen {
		require.NoError(f.t, runCommand("fsfreeze", "--unfreeze", f.mountPoint))
		f.isFrozen = false
	}
}

// CorruptMedium inverts a byte of the first occurrence of content on the device. The page cache of
// the mounted filesystem keeps the original.
func (f *Filesystem) CorruptMedium(content []byte) {
	image, err := os.ReadFile(f.imagePath)
	require.NoError(f.t, err)
	offset := bytes.Index(image, content)
	require.GreaterOrEqual(f.t, offset, 0, "content is not on the device")
	require.NoError(f.t, faultfs.FlipByte(vfs.Default, f.imagePath, int64(offset)))
}

// CutPower discards everything that has not reached the device, and mounts the filesystem again.
// It calls closeFiles in between, whose writes are discarded too. No write may be running.
func (f *Filesystem) CutPower(closeFiles func()) {
	image, err := os.ReadFile(f.imagePath)
	require.NoError(f.t, err)
	closeFiles()
	f.Unmount()
	f.imagePath += ".next"
	require.NoError(f.t, os.WriteFile(f.imagePath, image, 0o600))
	f.Mount()
}
