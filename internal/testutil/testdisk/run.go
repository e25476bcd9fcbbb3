package testdisk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/media"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/loopfs"
	"skerry/internal/testutil/virtualtime"
)

// Run runs test in a synctest bubble, which also detects leaked goroutines.
func Run(t *testing.T, test func(*testing.T, *Fixture), configure ...func(*disk.Options)) {
	virtualtime.Test(t, func(t *testing.T) {
		f := New(t, configure...)
		synctest.Wait() // The converter's state value would otherwise have a varying position in the log.
		test(t, f)
	})
}

// WaitForMaintenance advances the bubble's clock until checkpoints and compaction have finished.
func WaitForMaintenance() {
	time.Sleep(10 * time.Second)
	synctest.Wait()
}

func RunInEachFormat(t *testing.T, test func(*testing.T, *Fixture)) {
	for version := format.OldestWritable; version <= format.Newest; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			virtualtime.Test(t, func(t *testing.T) {
				f := NewWithFormat(t, version)
				synctest.Wait()
				test(t, f)
			})
		})
	}
}

func RunInEachLogLayout(t *testing.T, test func(*testing.T, *Fixture), configure ...func(*disk.Options)) {
	configure = append(configure, func(options *disk.Options) { options.SegmentSize *= 4 }) // 32 padded groups
	t.Run("appended", func(t *testing.T) {
		virtualtime.Test(t, func(t *testing.T) { test(t, New(t, configure...)) })
	})
	t.Run("pre-written", func(t *testing.T) {
		virtualtime.Test(t, func(t *testing.T) {
			f := New(t, configure...)
			f.IsPrewriting = true
			f.Reopen()
			test(t, f)
		})
	})
}

const FlashRoot = "/mnt/flash"

func UseFlash(options *disk.Options) {
	options.FlashDirectory = FlashRoot
	if err := volume.CreateDirectories(options.FS, FlashRoot); err != nil {
		panic(err)
	}
}

func UseMasterKey(options *disk.Options) {
	options.MasterKeys = [][]byte{make([]byte, encryption.KeySize)}
}

func UseHardDisk(options *disk.Options) { options.Media = media.HDD }

const LoopImageSize = 64 << 20

// NewOnExt4 returns a Store with 100 keys on its own ext4 filesystem.
func NewOnExt4(t *testing.T) (*Fixture, *loopfs.Filesystem) {
	t.Parallel()
	mountPoint := t.TempDir()
	filesystem := loopfs.New(t, mountPoint, LoopImageSize)
	f := New(t, func(options *disk.Options) {
		*options = disk.Options{FS: vfs.Default, Directory: mountPoint, CheckpointInterval: 100 * time.Millisecond}
	})
	f.PutKeys(100, 1)
	return f, filesystem
}

func WaitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 20*time.Millisecond)
}
