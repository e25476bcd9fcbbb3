package disk

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/virtualtime"
)

// fixture is a formatted disk with small thresholds, and its current Store.
type fixture struct {
	*Store
	t       testing.TB
	memory  *vfs.MemFS
	faults  *faultfs.FS
	options Options
	// isPrewriting makes every run start with slow commits and a pre-written segment.
	isPrewriting bool
	// badSectors outlives the replacement of the filesystem by a crash image.
	badSectors faultfs.BadSectors
}

// newFixture uses a crashable in-memory filesystem, unless configure replaces it.
func newFixture(t testing.TB, configure ...func(*Options)) *fixture {
	return newFixtureWithFormat(t, format.Newest, configure...)
}

func newFixtureWithFormat(t testing.TB, version format.Version, configure ...func(*Options)) *fixture {
	f := &fixture{t: t, options: Options{Directory: "/mnt/disk", SegmentSize: 32 << 10, CheckpointKeyCount: 64, CheckpointInterval: time.Second}}
	f.setFilesystem(vfs.NewCrashableMem())
	for _, apply := range configure {
		apply(&f.options)
	}
	var masterKey []byte
	if len(f.options.MasterKeys) > 0 {
		masterKey = f.options.MasterKeys[0]
	}
	require.NoError(t, FormatEncrypted(f.options.FS, f.options.Directory, Identity{ClusterID: "test", Set: 2, Position: 3}, version, masterKey))
	f.open()
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func (f *fixture) setFilesystem(memory *vfs.MemFS) {
	f.memory = memory
	f.faults = faultfs.NewWithBadSectors(memory, &f.badSectors)
	f.options.FS = f.faults
}

func (f *fixture) open() {
	store, err := Open(f.options)
	require.NoError(f.t, err)
	f.Store = store
	if f.isPrewriting {
		f.startPrewriting()
	}
}

func (f *fixture) reopen() {
	require.NoError(f.t, f.Close())
	f.open()
}

// openImage closes the Store and opens another filesystem image.
func (f *fixture) openImage(image *vfs.MemFS) {
	_ = f.Close()
	f.setFilesystem(image)
	f.open()
}

func (f *fixture) cloneDurableFiles() *vfs.MemFS { return f.memory.CrashClone(vfs.CrashCloneCfg{}) }

func formatKey(index int) string { return fmt.Sprintf("key/%06d", index) }

func generateShard(index, token int) []byte { return testbytes.Generate(index*100+token, 1000) }

// putKey durably writes a version of key number index, and then marks it.
func (f *fixture) putKey(index, token int) error {
	record, result := Record{Version: Version{Token: uint64(token)}, Header: []byte("header")}, make(chan error, 1)
	if _, err := f.Put(formatKey(index), record, generateShard(index, token), func(err error) { result <- err }); err != nil {
		return err
	}
	if err := <-result; err != nil {
		return err
	}
	return f.Mark(formatKey(index), record.Version)
}

func (f *fixture) putKeys(keyCount, token int) {
	for index := range keyCount {
		require.NoError(f.t, f.putKey(index, token))
		time.Sleep(time.Microsecond) // lets checkpoints finish in a synctest bubble
	}
	require.NoError(f.t, f.Sync(f.t.Context()))
}

// putAdjacentKeys is putKeys with one group per segment, so that no padding separates the entries.
func (f *fixture) putAdjacentKeys(keyCount, token int) {
	for index := range keyCount {
		record := Record{Version: Version{Token: uint64(token)}, Header: []byte("header")}
		_, err := f.Put(formatKey(index), record, generateShard(index, token), nil)
		require.NoError(f.t, errors.Join(err, f.Mark(formatKey(index), record.Version)))
	}
	require.NoError(f.t, f.Sync(f.t.Context()))
}

func (f *fixture) getRecord(index int) Record {
	records, err := f.Get(formatKey(index))
	require.NoError(f.t, err)
	require.Len(f.t, records, 1, "key index=%d", index)
	return records[0]
}

func (f *fixture) requireKeys(keyCount, token int) {
	for index := range keyCount {
		shard, err := f.ReadShard(f.t.Context(), formatKey(index), f.getRecord(index), Client)
		require.NoError(f.t, err)
		require.Equal(f.t, generateShard(index, token), shard)
	}
}

// listFiles returns the sorted paths of the regular files below directory, and their total size.
func listFiles(t testing.TB, fs vfs.FS, directory string) (paths []string, totalSize int64) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		require.NoError(t, err)
		children, size := []string{path}, info.Size()
		if info.IsDir() {
			children, size = listFiles(t, fs, path)
		}
		paths, totalSize = append(paths, children...), totalSize+size
	}
	return paths, totalSize
}

// runWithFixture runs test in a synctest bubble, which also detects leaked goroutines.
func runWithFixture(t *testing.T, test func(*testing.T, *fixture), configure ...func(*Options)) {
	virtualtime.Test(t, func(t *testing.T) {
		f := newFixture(t, configure...)
		synctest.Wait() // The converter's state value would otherwise have a varying position in the log.
		test(t, f)
	})
}

// waitForMaintenance advances the bubble's clock until checkpoints and compaction have finished.
func waitForMaintenance() {
	time.Sleep(10 * time.Second)
	synctest.Wait()
}

func (f *fixture) listPaths(subdirectory string) []string {
	paths, _ := listFiles(f.t, f.options.FS, f.resolvePath(subdirectory))
	return paths
}

func (f *fixture) putTombstone(index, token int) error {
	_, err := f.Put(formatKey(index), Record{Version: Version{Token: uint64(token)}, Flags: Tombstone | Marked}, nil, nil)
	return errors.Join(err, f.Sync(f.t.Context()))
}

// openImageWithout cuts the power and deletes path before the restart.
func (f *fixture) openImageWithout(path string) {
	image := f.cloneDurableFiles()
	require.NoError(f.t, image.RemoveAll(path))
	f.openImage(image)
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}
