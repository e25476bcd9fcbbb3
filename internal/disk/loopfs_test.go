package disk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const loopImageSize = 64 << 20

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

// newLoopFixture returns a Store with 100 keys on its own ext4 filesystem, and the image path.
func newLoopFixture(t *testing.T) (*fixture, string) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a loop device requires root")
	}
	t.Parallel()
	imagePath, mountPoint := filepath.Join(t.TempDir(), "ext4.img"), t.TempDir()
	require.NoError(t, errors.Join(os.WriteFile(imagePath, nil, 0o600), os.Truncate(imagePath, loopImageSize)))
	if err := errors.Join(runCommand("mkfs.ext4", "-q", "-m0", imagePath), runCommand("mount", "-o", "loop", imagePath, mountPoint)); err != nil {
		t.Skipf("loop devices are unavailable: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, runCommand("umount", "--lazy", mountPoint)) })
	f := newFixture(t, func(options *Options) {
		*options = Options{FS: vfs.Default, Directory: mountPoint, CheckpointInterval: 100 * time.Millisecond}
	})
	f.putKeys(100, 1)
	return f, imagePath
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 20*time.Millisecond)
}

func TestExt4FullOfShards(t *testing.T) {
	f, _ := newLoopFixture(t)
	initialFreeBytes := f.Stats().FreeBytes
	shard, keyCount := generateBytes(0, 100<<10), 100
	putShard := func() error {
		keyCount++
		_, err := f.Put(formatKey(keyCount), Record{Flags: Marked}, shard, nil)
		return err
	}
	err := putShard()
	for err == nil {
		err = putShard()
	}
	require.ErrorIs(t, err, ErrFull)
	for index := 101; index < keyCount; index += 2 {
		require.NoError(t, f.putTombstone(index, 1))
	}
	waitUntil(t, func() bool { return f.Stats().FreeBytes > initialFreeBytes*45/100 })
	require.NoError(t, putShard())
	f.requireKeys(100, 1)
}

func TestExt4FilledByAnotherProgram(t *testing.T) {
	f, _ := newLoopFixture(t)
	require.NoError(t, f.Close())
	require.ErrorIs(t, os.WriteFile(f.resolvePath("foreign"), make([]byte, loopImageSize), 0o600), syscall.ENOSPC)
	f.open()
	require.ErrorIs(t, f.putKey(100, 1), ErrFull)
	f.requireKeys(100, 1)
	require.NoError(t, f.putTombstone(0, 2))
	require.NoError(t, f.Close())
}

func TestExt4Unmounted(t *testing.T) {
	f, imagePath := newLoopFixture(t)
	require.NoError(t, runCommand("umount", "--lazy", f.options.Directory))
	waitUntil(t, func() bool { return errors.Is(f.putKey(100, 1), ErrOffline) })
	require.NoError(t, f.Close())
	require.Empty(t, f.listPaths(""))
	require.NoError(t, runCommand("mount", "-o", "loop", imagePath, f.options.Directory))
	f.open()
	f.requireKeys(100, 1)
}

func TestExt4Frozen(t *testing.T) {
	f, _ := newLoopFixture(t)
	f.options.IOTimeout = 5 * time.Second
	f.reopen()
	func() {
		require.NoError(t, runCommand("fsfreeze", "--freeze", f.options.Directory))
		defer func() { require.NoError(t, runCommand("fsfreeze", "--unfreeze", f.options.Directory)) }()
		require.ErrorIs(t, f.putKey(100, 1), os.ErrDeadlineExceeded)
		require.ErrorIs(t, f.Close(), os.ErrDeadlineExceeded)
	}()
	<-f.released
	f.open()
	f.requireKeys(100, 1)
}
