package testdisk

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// ListFiles returns the sorted paths of the regular files below directory, and their total size.
func ListFiles(t testing.TB, fs vfs.FS, directory string) (paths []string, totalSize int64) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		require.NoError(t, err)
		children, size := []string{path}, info.Size()
		if info.IsDir() {
			children, size = ListFiles(t, fs, path)
		}
		paths, totalSize = append(paths, children...), totalSize+size
	}
	return paths, totalSize
}

func (f *Fixture) ListPaths(subdirectory string) []string {
	paths, _ := ListFiles(f.T, f.Options.FS, f.Volume.ResolvePath(subdirectory))
	return paths
}

func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	return data, errors.Join(err, file.Close())
}

func WriteTestFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Close()))
}

// FindFilesWith returns the paths of the unencrypted files below directory that contain content.
func FindFilesWith(t testing.TB, fs vfs.FS, directory string, content []byte) []string {
	paths, _ := ListFiles(t, fs, directory)
	return slices.DeleteFunc(paths, func(path string) bool {
		data, err := ReadFile(fs, path)
		require.NoError(t, err)
		return !bytes.Contains(data, content)
	})
}
