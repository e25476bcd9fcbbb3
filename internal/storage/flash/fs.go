// Package flash keeps the index and the newest log segments of a disk on another device.
//
// Callers name every file by its path in the disk's directory. FS lies below encryption, so it moves
// ciphertext, under names that include the nonce.
package flash

import (
	"errors"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The subdirectories that exist on both devices, and the files of the log that are created on flash.
const (
	LogDirectory   = "log"
	IndexDirectory = "index"
	SegmentSuffix  = ".log"
	SpareName      = "spare"
)

// FS passes all calls through until Enable.
type FS struct {
	vfs.FS
	diskDirectory, flashDirectory string

	// movedSegments has the result of getStem for each segment on the disk.
	movedSegments sync.Map
}

// NewFS returns a wrapper of inner.
func NewFS(inner vfs.FS, diskDirectory string) *FS {
	return &FS{FS: inner, diskDirectory: path.Clean(diskDirectory)}
}

// Enable starts to use flashDirectory, which Attach has filled. No other call may be running.
func (fs *FS) Enable(flashDirectory string) error {
	if err := removeObsoleteFiles(fs.FS, fs.diskDirectory, flashDirectory); err != nil {
		return err
	}
	names, err := listSegments(fs.FS, fs.diskDirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		fs.movedSegments.Store(getStem(name), true)
	}
	fs.flashDirectory = flashDirectory
	return nil
}

// Directory returns the argument of Enable, or "".
func (fs *FS) Directory() string { return fs.flashDirectory }

// getStem returns the part of a file's name that is the same with and without a nonce.
func getStem(filePath string) string {
	stem, _, _ := strings.Cut(path.Base(filePath), ".")
	return stem
}

// Contains reports whether the file at filePath is, or would be created, on flash. It does no I/O.
func (fs *FS) Contains(filePath string) bool {
	if fs.flashDirectory == "" {
		return false
	}
	relativePath, isInside := strings.CutPrefix(filePath, fs.diskDirectory+"/")
	subdirectory, name, _ := strings.Cut(relativePath, "/")
	switch {
	case !isInside:
		return false
	case subdirectory != LogDirectory:
		return subdirectory == IndexDirectory
	case strings.HasSuffix(name, SegmentSuffix):
		_, isMoved := fs.movedSegments.Load(getStem(name))
		return !isMoved
	default:
		return name == SpareName
	}
}

// Resolve returns the path of a file in the inner filesystem.
func (fs *FS) Resolve(filePath string) string {
	if !fs.Contains(filePath) {
		return filePath
	}
	return fs.flashDirectory + strings.TrimPrefix(filePath, fs.diskDirectory)
}

// accessFile calls access with the result of Resolve, and again if the file has moved meanwhile.
func accessFile[T any](fs *FS, filePath string, access func(resolvedPath string) (T, error)) (T, error) {
	resolved := fs.Resolve(filePath)
	result, err := access(resolved)
	if errors.Is(err, os.ErrNotExist) && fs.Resolve(filePath) != resolved {
		return access(fs.Resolve(filePath))
	}
	return result, err
}

// Create implements vfs.FS.
func (fs *FS) Create(filePath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.FS.Create(fs.Resolve(filePath), category)
}

// Open implements vfs.FS.
func (fs *FS) Open(filePath string, options ...vfs.OpenOption) (vfs.File, error) {
	return accessFile(fs, filePath, func(resolved string) (vfs.File, error) { return fs.FS.Open(resolved, options...) })
}

// OpenReadWrite implements vfs.FS. The file must not be moving.
func (fs *FS) OpenReadWrite(filePath string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.FS.OpenReadWrite(fs.Resolve(filePath), category, options...)
}

// OpenDir implements vfs.FS. For the log it opens the directory on the disk.
func (fs *FS) OpenDir(directory string) (vfs.File, error) {
	return fs.FS.OpenDir(fs.Resolve(directory))
}

// Stat implements vfs.FS.
func (fs *FS) Stat(filePath string) (vfs.FileInfo, error) {
	return accessFile(fs, filePath, fs.FS.Stat)
}

// Rename implements vfs.FS. The file stays on its device: renaming a copy on the disk to the name of a
// segment directs later calls to that copy.
func (fs *FS) Rename(oldPath, newPath string) error {
	if fs.Contains(oldPath) || !fs.Contains(newPath) {
		return fs.FS.Rename(fs.Resolve(oldPath), fs.Resolve(newPath))
	}
	if err := fs.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	fs.movedSegments.Store(getStem(newPath), true)
	return nil
}

// Remove implements vfs.FS.
func (fs *FS) Remove(filePath string) error {
	err := fs.FS.Remove(fs.Resolve(filePath))
	if err == nil && path.Dir(filePath) == path.Join(fs.diskDirectory, LogDirectory) {
		fs.movedSegments.Delete(getStem(filePath))
	}
	return err
}

// RemoveAll implements vfs.FS, except that it only empties the index directory on flash.
func (fs *FS) RemoveAll(directory string) error {
	if fs.Contains(directory) {
		return emptyDirectory(fs.FS, fs.Resolve(directory))
	}
	return fs.FS.RemoveAll(directory)
}

// List implements vfs.FS. For the log, no move may be running.
func (fs *FS) List(directory string) ([]string, error) {
	names, err := fs.FS.List(fs.Resolve(directory))
	if fs.flashDirectory == "" || directory != path.Join(fs.diskDirectory, LogDirectory) {
		return names, err
	}
	flashNames, flashErr := fs.FS.List(path.Join(fs.flashDirectory, LogDirectory))
	return slices.Concat(names, flashNames), errors.Join(err, flashErr)
}

// Unwrap implements vfs.FS.
func (fs *FS) Unwrap() vfs.FS { return fs.FS }
