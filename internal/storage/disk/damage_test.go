package disk_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testdisk"
)

func TestFlippedByteInEveryFile(t *testing.T) {
	testdisk.RunInEachLogLayout(t, func(t *testing.T, f *testdisk.Fixture) {
		original, paths := f.CreateCrashImage()
		random := rand.New(rand.NewPCG(1, 0))
		for _, path := range paths {
			info, err := original.Stat(path)
			require.NoError(t, err)
			for range min(int(info.Size()), *seedCount) {
				image, offset := original.CrashClone(vfs.CrashCloneCfg{}), random.Int64N(info.Size())
				if random.IntN(2) == 0 {
					offset = info.Size() - 1 - offset%300 // footers, and the last log entries
				}
				require.NoError(t, faultfs.FlipByte(image, path, offset))
				description := fmt.Sprintf("path=%s, offset=%d", path, offset)
				unreadableCount := f.OpenDamagedImage(image, description)
				if strings.HasSuffix(path, ".log") {
					require.LessOrEqual(t, unreadableCount, 1, description)
				} else {
					require.Zero(t, unreadableCount, description)
					require.NotNil(t, f.State("name"), description)
				}
			}
		}
	})
}

func TestDeletedOrTruncatedFile(t *testing.T) {
	testdisk.RunInEachLogLayout(t, func(t *testing.T, f *testdisk.Fixture) {
		f.CreateCrashImage()
		require.NoError(t, f.Close())
		original := f.CloneDurableFiles()
		// The image may lack the output of a compaction that Close has cancelled.
		logPaths, _ := testdisk.ListFiles(t, original, f.Volume.ResolvePath(volume.LogDirectory))
		require.Equal(t, f.ListPaths(volume.LogDirectory), logPaths)
		indexPaths, _ := testdisk.ListFiles(t, original, f.Volume.ResolvePath(volume.IndexDirectory))
		for _, path := range append(logPaths, indexPaths...) {
			data, err := testdisk.ReadFile(original, path)
			require.NoError(t, err)
			for _, size := range []int{-1, 0, len(data) / 3} {
				image := original.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, image.Remove(path))
				if size >= 0 {
					testdisk.WriteTestFile(t, image, path, data[:size])
				}
				if unreadableCount := f.OpenDamagedImage(image, path); unreadableCount > 0 {
					require.Contains(t, path, ".log")
					require.Nil(t, f.State("name"), path)
				}
			}
		}
	})
}
