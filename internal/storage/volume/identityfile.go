package volume

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/pagecache"
)

// Each version of the identity file has the data keys under a master key that may later be retired.
// Deleting or replacing a file leaves its bytes in free blocks, so each version keeps a temporary name
// until it has been overwritten. That includes a version that a crash has left behind.
const temporaryIdentityPrefix = LogDirectory + "/" + identityFile

func newTemporaryIdentityPath(fs vfs.FS, directory string) string {
	return fs.PathJoin(directory, fmt.Sprintf("%s-%016x%s", temporaryIdentityPrefix, rand.Uint64(), TemporarySuffix))
}

// replaceIdentityFile atomically and durably writes encoded to the file at relativePath, and erases all
// earlier versions. fs must not encrypt.
func replaceIdentityFile(fs vfs.FS, directory, relativePath string, encoded []byte) error {
	path := fs.PathJoin(directory, relativePath)
	previousPath := newTemporaryIdentityPath(fs, directory)
	if err := fs.Link(path, previousPath); device.IgnoreNotExist(err) != nil {
		return err
	}
	if err := device.SyncDirectory(fs, fs.PathJoin(directory, LogDirectory)); err != nil {
		return err
	}
	nextPath := newTemporaryIdentityPath(fs, directory)
	err := replaceFile(fs, path, nextPath, encoded)
	if device.IsOutOfSpace(err) {
		// The call is repeated until space returns, so its files must not accumulate.
		return errors.Join(err, device.IgnoreNotExist(eraseFile(fs, nextPath)), device.IgnoreNotExist(fs.Remove(previousPath)))
	}
	if err != nil {
		return err
	}
	// Only now is it certain that no temporary name is a link to the current file.
	obsoletePaths, err := listTemporaryIdentities(fs, directory)
	for _, obsolete := range obsoletePaths {
		err = errors.Join(err, eraseFile(fs, obsolete))
	}
	return err
}

func listTemporaryIdentities(fs vfs.FS, directory string) (paths []string, err error) {
	names, err := fs.List(fs.PathJoin(directory, LogDirectory))
	for _, name := range names {
		if relativePath := fs.PathJoin(LogDirectory, name); strings.HasPrefix(relativePath, temporaryIdentityPrefix) {
			paths = append(paths, fs.PathJoin(directory, relativePath))
		}
	}
	return paths, err
}

// eraseFile durably overwrites the file at path with zeros, and then deletes it.
func eraseFile(fs vfs.FS, path string) error {
	info, err := fs.Stat(path)
	if err != nil {
		return err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Whole blocks need no read, which a bad sector would fail.
	_, err = file.WriteAt(make([]byte, pagecache.RoundUp(info.Size())), 0)
	if err := errors.Join(err, file.SyncData(), file.Close()); err != nil {
		return err
	}
	return fs.Remove(path)
}
