package shardstore_test

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/shardstore"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testdisk"
)

func TestExtentLifecycle(t *testing.T) {
	for fileCount, size := range []int{shardstore.MaxLoggedExtentSize, shardstore.MaxLoggedExtentSize + 1} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
				id := disk.ExtentID{7}
				require.NoError(t, f.SetQuarantine(true, id))
				require.NoError(t, f.PutExtent(id, []byte("first"), testbytes.Generate(1, size), disk.Client))
				require.NoError(t, f.SetQuarantine(true, id))
				require.NoError(t, f.PutExtent(id, []byte("second"), testbytes.Generate(2, size), disk.Heal))
				require.Len(t, f.ListPaths("extents"), fileCount)
				for range 2 {
					f.OpenImageWithout(f.Volume.ResolvePath(volume.IndexDirectory))
					testdisk.WaitForMaintenance()
					f.RequireExtent(id, testbytes.Generate(2, size))
				}
				info, err := f.StatExtent(id)
				require.NoError(t, err)
				require.Equal(t, disk.ExtentInfo{ID: id, Size: int64(size), Parent: []byte("second"), Created: info.Created, Quarantined: true}, info)

				require.NoError(t, f.SetQuarantine(false, id))
				info.Quarantined = false
				for after, expected := range map[disk.ExtentID][]disk.ExtentInfo{{}: {info}, id: nil} {
					infos, err := f.ScanExtents(after, 10)
					require.NoError(t, err)
					require.Equal(t, expected, infos)
				}

				require.NoError(t, f.RemoveExtents(id))
				require.NoError(t, f.RemoveExtents(id))
				f.OpenImage(f.CloneDurableFiles())
				testdisk.WaitForMaintenance()
				_, err = f.StatExtent(id)
				require.ErrorIs(t, err, disk.ErrNotFound)
				_, totalSize := testdisk.ListFiles(t, f.Memory, f.Options.Directory)
				require.Less(t, totalSize, int64(32<<10))
			})
		})
	}
}

func TestExtentWriter(t *testing.T) {
	testdisk.RunInEachFormat(t, func(t *testing.T, f *testdisk.Fixture) {
		data := testbytes.Generate(1, 400_000)
		var writers []*disk.ExtentWriter
		for index := range byte(4) {
			writer, err := f.CreateExtent(disk.NewShard{ID: disk.ExtentID{index + 1}}, 500_000, disk.Client)
			require.NoError(t, err)
			var writes sync.WaitGroup
			for offset := 0; offset < len(data); offset += 50_000 {
				writes.Go(func() {
					_, err := writer.WriteAt(data[offset:offset+50_000], int64(offset))
					assert.NoError(t, err)
				})
			}
			writes.Wait()
			writers = append(writers, writer)
		}
		require.NoError(t, writers[0].Commit())
		writers[0].Abort()
		writers[1].Abort()
		require.ErrorIs(t, writers[1].Commit(), os.ErrClosed)

		clearFault := f.Faults.Inject(faultfs.NewOutOfSpace())
		_, err := writers[2].WriteAt(data, 0)
		require.ErrorIs(t, err, disk.ErrFull)
		clearFault()
		require.ErrorIs(t, writers[2].Commit(), disk.ErrFull)

		f.Reopen() // writers[3] is unfinished
		testdisk.WaitForMaintenance()
		f.RequireExtent(disk.ExtentID{1}, data)
		paths := f.ListPaths(volume.ExtentDirectory)
		require.Len(t, paths, 1)
		require.Equal(t, testdisk.CountSectors(len(data)), f.CountUsedSectors())

		require.NoError(t, f.Memory.Remove(paths[0]))
		_, err = f.StatExtent(disk.ExtentID{1})
		require.ErrorIs(t, err, disk.ErrNotFound)
	})
}

func TestScanExtentParents(t *testing.T) {
	testdisk.Run(t, func(t *testing.T, f *testdisk.Fixture) {
		for index, parent := range []string{"ab", "a\x00", "a", "removed", "replaced", "A"} {
			require.NoError(t, f.PutExtent(disk.ExtentID{byte(250 + index)}, []byte(parent), nil, disk.Client))
		}
		f.Reopen()
		require.NoError(t, f.SetQuarantine(true, disk.ExtentID{252}))
		require.NoError(t, f.RemoveExtents(disk.ExtentID{253}))
		require.NoError(t, f.PutExtent(disk.ExtentID{254}, []byte("a"), nil, disk.Client))
		for range 2 {
			var actual []string
			require.NoError(t, f.ScanExtentParents("a", func(parent string, id disk.ExtentID) bool {
				actual = append(actual, fmt.Sprint(parent, "=", id[0]))
				return true
			}))
			require.Equal(t, []string{"a=252", "a=254", "a\x00=251", "ab=250"}, actual)
			f.Reopen()
		}
	})
}
