package shardstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/scheduler"
	"skerry/internal/storage/volume"
)

// Format version 1 stores each large shard in its own file.

const extentNameFormat = "%x-%016x-%016x"

// fileID makes the name of an extent file unique, so that a commit needs no rename.
type fileID struct{ run, nonce uint64 }

func (s *Store) newFileID() fileID {
	runID, _ := s.tables.GetRun()
	return fileID{run: runID, nonce: rand.Uint64()}
}

func (s *Store) resolveExtentPath(id ExtentID, file fileID) string {
	name := fmt.Sprintf(extentNameFormat, id[:], file.run, file.nonce)
	return s.volume.ResolvePath(volume.FormatExtentDirectory(int(file.nonce%volume.ExtentDirectoryCount)) + "/" + name)
}

func parseExtentName(name string) (id ExtentID, file fileID, valid bool) {
	var decodedID []byte
	_, err := fmt.Sscanf(name, extentNameFormat, &decodedID, &file.run, &file.nonce)
	copy(id[:], decodedID)
	return id, file, err == nil && len(decodedID) == len(id)
}

// extentFile is the file of a shard that is being written.
type extentFile struct {
	store    *Store
	path     string
	file     vfs.File
	priority scheduler.Class
}

func (s *Store) createExtentFile(path string, priority scheduler.Class) (*extentFile, error) {
	f := &extentFile{store: s, path: path, priority: priority}
	err := f.runWrite(0, func() (err error) {
		f.file, err = s.device.FS.Create(path, vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return nil, err
	}
	return f, nil
}

// runWrite runs a call that consumes size bytes.
func (f *extentFile) runWrite(size int, call func() error) error {
	s := f.store
	return s.device.RunQueued(context.Background(), f.priority, func() error {
		if err := s.volume.Space.Allocate(size, volume.NewData); err != nil {
			return err
		}
		return s.device.ClassifyWriteError(call())
	})
}

func (f *extentFile) writeAt(b []byte, offset int64) error {
	return f.runWrite(len(b), func() error {
		_, err := f.file.WriteAt(b, offset)
		return err
	})
}

func (f *extentFile) sync() error {
	d := f.store.device
	return d.RunQueued(context.Background(), f.priority, func() error {
		if err := f.file.SyncData(); err != nil {
			return d.Stop(fmt.Errorf("sync extent: %w", err))
		}
		return f.store.device.ClassifyWriteError(device.SyncDirectory(d.FS, d.FS.PathDir(f.path)))
	})
}

func (f *extentFile) close(isPublished bool) {
	_ = f.file.Close() // the file is either synced or abandoned
	if !isPublished {
		_ = f.store.device.RemoveFile(f.path) // an error takes the disk offline
	}
}

// removeOrphanedFiles frees the extent files and container space of earlier runs to which no entry
// refers. It reads only directories and the index.
func (s *Store) removeOrphanedFiles() error {
	for index := range volume.ExtentDirectoryCount {
		directory := s.volume.ResolvePath(volume.FormatExtentDirectory(index))
		names, err := s.volume.ListLargeDirectory(directory)
		if err != nil {
			return err
		}
		slices.Sort(names)
		for _, name := range names {
			if err := s.removeFileIfOrphaned(directory, name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) removeFileIfOrphaned(directory, name string) error {
	if id, isContainer := parseContainerName(name); isContainer {
		return s.releaseUnreferenced(id)
	}
	id, file, valid := parseExtentName(name)
	if runID, _ := s.tables.GetRun(); !valid || file.run == runID {
		return nil
	}
	stored, err := s.getExtent(id)
	if device.IgnoreNotFound(err) != nil || stored.file == file {
		return err
	}
	// The entry that dropped the reference must be durable first.
	if err := s.log.Sync(context.Background()); err != nil {
		return err
	}
	return s.device.RemoveFile(s.device.FS.PathJoin(directory, name))
}
