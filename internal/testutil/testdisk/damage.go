package testdisk

import (
	"errors"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/storage/disk"
)

const DamageKeyCount = 150

// CreateCrashImage returns a disk with a state value, sstables, segments and an unindexed tail.
func (f *Fixture) CreateCrashImage() (image *vfs.MemFS, paths []string) {
	require.NoError(f.T, f.SetState("name", []byte("value")))
	f.PutKeys(DamageKeyCount, 1)
	synctest.Wait()
	image = f.CloneDurableFiles()
	paths, _ = ListFiles(f.T, image, f.Options.Directory)
	return image, paths
}

func (f *Fixture) CountDamagedKeys() (absentCount, corruptCount int, err error) {
	for index := range DamageKeyCount {
		records, err := f.Get(FormatKey(index))
		if err != nil {
			return 0, 0, err
		}
		if len(records) == 0 {
			absentCount++
		} else if shard, err := f.ReadShard(f.T.Context(), FormatKey(index), records[0], disk.Client); err != nil {
			corruptCount++
		} else {
			require.Equal(f.T, GenerateShard(index, 1), shard)
		}
	}
	return absentCount, corruptCount, f.Err()
}

// OpenDamagedImage checks that no loss is silent, and returns the number of unreadable keys. Like
// the server, it reopens a Store that has detected damage.
func (f *Fixture) OpenDamagedImage(image *vfs.MemFS, description string) int {
	var absentCount, corruptCount int
	f.SetFilesystem(image)
	err := disk.ErrDamaged
	for attempt := 0; attempt < 2 && errors.Is(err, disk.ErrDamaged); attempt++ {
		_ = f.Close()
		var store *disk.Store
		if store, err = disk.Open(f.Options); err == nil {
			f.Store = store
			absentCount, corruptCount, err = f.CountDamagedKeys()
		}
	}
	require.NoError(f.T, err, description)
	require.True(f.T, absentCount == 0 || f.State("name") == nil, "%s: silent loss", description)
	return absentCount + corruptCount
}
