package disk

import (
	"fmt"
	"io"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
)

func (f *fixture) requireExtent(id ExtentID, expected []byte) {
	const offset = 2
	actual := make([]byte, len(expected))
	size, err := f.ReadExtent(f.t.Context(), id, actual, offset, Client)
	require.ErrorIs(f.t, err, io.EOF)
	require.Equal(f.t, expected[offset:], actual[:size])
}

func TestExtentLifecycle(t *testing.T) {
	for fileCount, size := range []int{maxLoggedExtentSize, maxLoggedExtentSize + 1} {
		t.Run(fmt.Sprint("size=", size), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				id := ExtentID{7}
				require.NoError(t, f.SetExtentFences(true, id))
				require.NoError(t, f.PutExtent(id, []byte("first"), testbytes.Generate(1, size), Client))
				require.NoError(t, f.SetExtentFences(true, id))
				require.NoError(t, f.PutExtent(id, []byte("second"), testbytes.Generate(2, size), Heal))
				require.Len(t, f.listPaths("extents"), fileCount)
				for range 2 {
					f.openImageWithout(f.resolvePath(indexDirectory))
					waitForMaintenance()
					f.requireExtent(id, testbytes.Generate(2, size))
				}
				info, err := f.StatExtent(id)
				require.NoError(t, err)
				require.Equal(t, ExtentInfo{ID: id, Size: int64(size), Owner: []byte("second"), Created: info.Created, Fenced: true}, info)

				require.NoError(t, f.SetExtentFences(false, id))
				info.Fenced = false
				for after, expected := range map[ExtentID][]ExtentInfo{{}: {info}, id: nil} {
					infos, err := f.ScanExtents(after, 10)
					require.NoError(t, err)
					require.Equal(t, expected, infos)
				}

				require.NoError(t, f.RemoveExtents(id))
				require.NoError(t, f.RemoveExtents(id))
				f.openImage(f.cloneDurableFiles())
				waitForMaintenance()
				_, err = f.StatExtent(id)
				require.ErrorIs(t, err, ErrNotFound)
				_, totalSize := listFiles(t, f.memory, f.options.Directory)
				require.Less(t, totalSize, int64(32<<10))
			})
		})
	}
}

func TestExtentWriter(t *testing.T) {
	runInEachFormat(t, func(t *testing.T, f *fixture) {
		data := testbytes.Generate(1, 400_000)
		var writers []*ExtentWriter
		for index := range byte(4) {
			writer, err := f.CreateExtent(NewShard{ID: ExtentID{index + 1}}, 500_000, Client)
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

		clearFault := f.faults.Inject(faultfs.NewOutOfSpace())
		_, err := writers[2].WriteAt(data, 0)
		require.ErrorIs(t, err, ErrFull)
		clearFault()
		require.ErrorIs(t, writers[2].Commit(), ErrFull)

		f.reopen() // writers[3] is unfinished
		waitForMaintenance()
		f.requireExtent(ExtentID{1}, data)
		paths := f.listPaths(extentDirectory)
		require.Len(t, paths, 1)
		require.Equal(t, countSectors(len(data)), f.countUsedSectors())

		require.NoError(t, f.memory.Remove(paths[0]))
		_, err = f.StatExtent(ExtentID{1})
		require.ErrorIs(t, err, ErrNotFound)
	})
}

func TestScanExtentOwners(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index, owner := range []string{"ab", "a\x00", "a", "removed", "replaced", "A"} {
			require.NoError(t, f.PutExtent(ExtentID{byte(250 + index)}, []byte(owner), nil, Client))
		}
		f.reopen()
		require.NoError(t, f.SetExtentFences(true, ExtentID{252}))
		require.NoError(t, f.RemoveExtents(ExtentID{253}))
		require.NoError(t, f.PutExtent(ExtentID{254}, []byte("a"), nil, Client))
		for range 2 {
			var actual []string
			require.NoError(t, f.ScanExtentOwners("a", func(owner string, id ExtentID) bool {
				actual = append(actual, fmt.Sprint(owner, "=", id[0]))
				return true
			}))
			require.Equal(t, []string{"a=252", "a=254", "a\x00=251", "ab=250"}, actual)
			f.reopen()
		}
	})
}
