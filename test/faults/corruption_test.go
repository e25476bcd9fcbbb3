package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/teststore"
)

func TestReadRepairsCorruptShard(t *testing.T) {
	f := startOneSet(t)
	for key, size := range map[string]int{"inline": inlineSize, "extent in the log": 200 << 10, "extent in a file": extentSize} {
		// A holder reads its own inline shard first, and server 0 has the first shard.
		key = f.findKeyOfHolder(key, 0)
		write := f.putObject(0, key, size)
		f.WaitUntil(recoveryTimeout, func() error { return f.checkShards(key) })
		f.Stop(f.ListServers()...) // empties the caches
		f.Start(f.ListServers()...)
		f.waitUntilHealthy()
		require.Equal(t, 1, f.corruptOccurrences(f.recorder.GenerateBody(write)[:32]), "copies of the first shard of key=%q", key)
		f.requireRevisionEverywhere(write)
		f.WaitUntil(recoveryTimeout, func() error { return f.checkShards(key) })
	}
}

// corruptOccurrences inverts two bytes of pattern in each file that contains it.
func (f *fixture) corruptOccurrences(pattern []byte) (fileCount int) {
	for _, server := range f.ListServers() {
		for path := range f.listFileSizes(server) {
			content, err := teststore.ReadPlaintext(vfs.Default, f.DiskPath(server, 0), f.config.ListEncryptionKeys(), path)
			if !errors.Is(err, fs.ErrNotExist) {
				require.NoError(f, err)
			}
			if offset := int64(bytes.Index(content, pattern)); offset >= 0 {
				f.invertByte(path, offset)
				f.invertByte(path, offset+1)
				fileCount++
			}
		}
	}
	return fileCount
}

// listFileSizes returns the non-empty files of a server, which may delete them at any time.
func (f *fixture) listFileSizes(server int) map[string]int64 {
	sizes := map[string]int64{}
	require.NoError(f, filepath.Walk(f.getServerDirectory(server), func(path string, info fs.FileInfo, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			sizes[path] = info.Size()
		}
		return err
	}))
	return sizes
}

// invertByte has no effect if the file has been deleted.
func (f *fixture) invertByte(path string, offset int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	require.NoError(f, err)
	defer file.Close()
	var original [1]byte
	_, err = file.ReadAt(original[:], offset)
	require.NoError(f, err)
	_, err = file.WriteAt([]byte{^original[0]}, offset)
	require.NoError(f, err)
}
