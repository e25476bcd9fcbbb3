package volume

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/flash"
)

// Paths relative to a disk's directory. An open Volume creates files only in subdirectories and
// never creates a directory, so it cannot write into an emptied or unmounted mount point.
const (
	identityFile         = "identity"
	LogDirectory         = flash.LogDirectory
	CatalogFile          = "log/catalog"
	lockFile             = "log/lock"
	ballastFile          = "log/ballast"
	IndexDirectory       = flash.IndexDirectory
	IndexDamagedFile     = "index/damaged"
	ExtentDirectory      = "extents"
	ExtentDirectoryCount = 16
)

// FormatExtentDirectory returns the relative path of one of the ExtentDirectoryCount directories of shards.
func FormatExtentDirectory(index int) string { return fmt.Sprintf("%s/%x", ExtentDirectory, index) }

func listSubdirectories(fs vfs.FS, directory string) []string {
	paths := []string{fs.PathJoin(directory, LogDirectory), fs.PathJoin(directory, IndexDirectory)}
	for index := range ExtentDirectoryCount {
		paths = append(paths, fs.PathJoin(directory, FormatExtentDirectory(index)))
	}
	return paths
}

func removeSubdirectories(fs vfs.FS, directory string) error {
	for _, path := range listSubdirectories(fs, directory) {
		if err := fs.RemoveAll(path); err != nil {
			return err
		}
	}
	return nil
}

// CreateDirectories durably creates the missing paths and their missing ancestors.
func CreateDirectories(fs vfs.FS, paths ...string) error {
	modified := map[string]bool{}
	for _, path := range paths {
		for ancestor := path; ancestor != fs.PathDir(ancestor); ancestor = fs.PathDir(ancestor) {
			if _, err := fs.Stat(ancestor); err == nil {
				break
			}
			modified[fs.PathDir(ancestor)] = true
		}
		if err := fs.MkdirAll(path, 0o700); err != nil {
			return err
		}
	}
	for parent := range modified {
		if err := device.SyncDirectory(fs, parent); err != nil {
			return err
		}
	}
	return nil
}
