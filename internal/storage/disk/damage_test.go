package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/log"
	"skerry/internal/storage/pagecache"
	"skerry/internal/testutil/faultfs"
)

const damageKeyCount = 150

// createCrashImage returns a disk with a state value, sstables, segments and an unindexed tail.
func (f *fixture) createCrashImage() (image *vfs.MemFS, paths []string) {
	require.NoError(f.t, f.SetState("name", []byte("value")))
	f.putKeys(damageKeyCount, 1)
	synctest.Wait()
	image = f.cloneDurableFiles()
	paths, _ = listFiles(f.t, image, f.options.Directory)
	return image, paths
}

func (f *fixture) countDamagedKeys() (absentCount, corruptCount int, err error) {
	for index := range damageKeyCount {
		records, err := f.Get(formatKey(index))
		if err != nil {
			return 0, 0, err
		}
		if len(records) == 0 {
			absentCount++
		} else if shard, err := f.ReadShard(f.t.Context(), formatKey(index), records[0], Client); err != nil {
			corruptCount++
		} else {
			require.Equal(f.t, generateShard(index, 1), shard)
		}
	}
	return absentCount, corruptCount, f.Err()
}

// openDamagedImage checks that no loss is silent, and returns the number of unreadable keys. Like
// the server, it reopens a Store that has detected damage.
func (f *fixture) openDamagedImage(image *vfs.MemFS, description string) int {
	var absentCount, corruptCount int
	f.setFilesystem(image)
	err := ErrDamaged
	for attempt := 0; attempt < 2 && errors.Is(err, ErrDamaged); attempt++ {
		_ = f.Close()
		var store *Store
		if store, err = Open(f.options); err == nil {
			f.Store = store
			absentCount, corruptCount, err = f.countDamagedKeys()
		}
	}
	require.NoError(f.t, err, description)
	require.True(f.t, absentCount == 0 || f.State("name") == nil, "%s: silent loss", description)
	return absentCount + corruptCount
}

func TestFlippedByteInEveryFile(t *testing.T) {
	runInEachLogLayout(t, func(t *testing.T, f *fixture) {
		original, paths := f.createCrashImage()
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
				unreadableCount := f.openDamagedImage(image, description)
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
	runInEachLogLayout(t, func(t *testing.T, f *fixture) {
		f.createCrashImage()
		require.NoError(t, f.Close())
		original := f.cloneDurableFiles()
		// The image may lack the output of a compaction that Close has cancelled.
		logPaths, _ := listFiles(t, original, f.resolvePath(logDirectory))
		require.Equal(t, f.listPaths(logDirectory), logPaths)
		indexPaths, _ := listFiles(t, original, f.resolvePath(indexDirectory))
		for _, path := range append(logPaths, indexPaths...) {
			data, err := readFile(original, path)
			require.NoError(t, err)
			for _, size := range []int{-1, 0, len(data) / 3} {
				image := original.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, image.Remove(path))
				if size >= 0 {
					writeTestFile(t, image, path, data[:size])
				}
				if unreadableCount := f.openDamagedImage(image, path); unreadableCount > 0 {
					require.Contains(t, path, ".log")
					require.Nil(t, f.State("name"), path)
				}
			}
		}
	})
}

func writeTestFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestTornTailVersusDamage(t *testing.T) {
	// The segment has three groups of one entry, each of about 1,050 bytes and padded to one block.
	const secondGroup, lastGroup = pagecache.BlockSize, 2 * pagecache.BlockSize
	for name, test := range map[string]struct {
		modify      func(segment []byte) []byte
		recordCount uint64
		isDamage    bool
	}{
		"truncated last group":      {func(b []byte) []byte { return b[:lastGroup+1000] }, 2, false},
		"truncated padding":         {func(b []byte) []byte { return b[:len(b)-1] }, 3, false},
		"hole in last group":        {func(b []byte) []byte { clear(b[lastGroup+512:][:512]); return b }, 2, false},
		"zeros after last group":    {func(b []byte) []byte { return append(b, make([]byte, 5000)...) }, 3, false},
		"hole in earlier group":     {func(b []byte) []byte { clear(b[secondGroup:][:512]); return b }, 2, true},
		"flipped bit in last group": {func(b []byte) []byte { b[lastGroup+log.PrefixSize+3] ^= 1; return b }, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.SetState("name", []byte("value")))
				for index := range 3 {
					_, err := f.Put(formatKey(index), Record{}, generateShard(index, 0), nil)
					require.NoError(t, errors.Join(err, f.Sync(t.Context())))
				}
				image, path, cursor := f.cloneDurableFiles(), f.findSegment(0).path, f.Head()
				data, err := readFile(image, path)
				require.NoError(t, err)
				writeTestFile(t, image, path, test.modify(data))
				f.openImage(image)
				f.reopen()
				require.Equal(t, test.recordCount, f.Stats().RecordCount)
				require.Equal(t, test.isDamage, f.State("name") == nil)
				_, ok := f.Resolve(cursor)
				require.Equal(t, test.isDamage, !ok)

				require.NoError(t, f.SetState("name", []byte("healed")))
				f.reopen()
				require.Equal(t, "healed", string(f.State("name")))
			})
		})
	}
}
