package modeldisk

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/pagecache"
)

// Mount returns inner with the files below each directory of disks on that disk. Other files have no delays.
func Mount(inner vfs.FS, disks map[string]*Disk) vfs.FS { return &filesystem{FS: inner, disks: disks} }

type filesystem struct {
	vfs.FS
	disks map[string]*Disk
}

func (fs *filesystem) Unwrap() vfs.FS { return fs.FS }

func (fs *filesystem) findDisk(path string) *Disk {
	for directory, disk := range fs.disks {
		if path == directory || strings.HasPrefix(path, directory+"/") {
			return disk
		}
	}
	return nil
}

func (fs *filesystem) wrapFile(inner vfs.File, path string, options []vfs.OpenOption) vfs.File {
	disk := fs.findDisk(path)
	if inner == nil || disk == nil {
		return inner
	}
	return &file{File: inner, disk: disk, inode: disk.getInode(path), isDirect: slices.Contains(options, pagecache.Direct)}
}

func (fs *filesystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inner, err := fs.FS.Create(path, category)
	return fs.wrapFile(inner, path, nil), err
}

func (fs *filesystem) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	inner, err := fs.FS.ReuseForWrite(oldPath, path, category)
	return fs.wrapFile(inner, path, nil), err
}

func (fs *filesystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.Open(path, options...)
	return fs.wrapFile(inner, path, options), err
}

func (fs *filesystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	inner, err := fs.FS.OpenReadWrite(path, category, options...)
	return fs.wrapFile(inner, path, options), err
}

func (fs *filesystem) OpenDir(path string) (vfs.File, error) {
	inner, err := fs.FS.OpenDir(path)
	directory := fs.wrapFile(inner, path, nil)
	if modelled, isModelled := directory.(*file); isModelled {
		modelled.isDirectory = true
	}
	return directory, err
}

// Rename keeps the file's size, so that a write within it changes no metadata.
func (fs *filesystem) Rename(oldPath, newPath string) error {
	err := fs.FS.Rename(oldPath, newPath)
	if disk := fs.findDisk(oldPath); disk != nil && err == nil {
		disk.moveSize(disk.getInode(oldPath), disk.getInode(newPath))
	}
	return err
}
