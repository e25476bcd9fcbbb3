package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const extentNameFormat = "%x-%016x-%016x"

func (s *Store) resolveExtentPath(id ExtentID, file fileID) string {
	name := fmt.Sprintf(extentNameFormat, id[:], file.run, file.nonce)
	return s.resolvePath(formatExtentDirectory(int(file.nonce%extentDirectoryCount)) + "/" + name)
}

// ExtentWriter writes one extent shard to a file. The shard is invisible until Commit.
type ExtentWriter struct {
	store    *Store
	path     string
	file     vfs.File
	priority Priority
	writes   sync.WaitGroup

	// mutex protects the following fields.
	mutex      sync.Mutex
	stored     storedExtent
	writeErr   error
	isFinished bool
}

// CreateExtent starts a shard of id. The caller must call Commit or Abort.
func (s *Store) CreateExtent(id ExtentID, owner []byte, priority Priority) (*ExtentWriter, error) {
	if len(owner) > MaxOwnerSize {
		return nil, newSizeError("ownerSize", len(owner), MaxOwnerSize)
	}
	stored := storedExtent{ExtentInfo: ExtentInfo{ID: id, Owner: bytes.Clone(owner)}, file: fileID{s.runID, rand.Uint64()}}
	w := &ExtentWriter{store: s, path: s.resolveExtentPath(id, stored.file), priority: priority, stored: stored}
	err := w.runWrite(0, func() (err error) {
		w.file, err = s.device.fs.Create(w.path, vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return nil, err
	}
	return w, nil
}

// runWrite runs a call that consumes size bytes. Any error but a lack of space is a disk failure.
func (w *ExtentWriter) runWrite(size int, call func() error) error {
	s := w.store
	return s.device.runQueued(context.Background(), w.priority, func() error {
		if err := s.space.allocate(size, false); err != nil {
			return err
		}
		switch err := call(); {
		case err == nil:
			return nil
		case isOutOfSpace(err):
			return fmt.Errorf("%w: %w", ErrFull, err)
		default:
			return s.device.stop(fmt.Errorf("write extent: %w", err))
		}
	})
}

// WriteAt implements io.WriterAt. Calls may be concurrent.
func (w *ExtentWriter) WriteAt(b []byte, offset int64) (int, error) {
	if offset < 0 || offset > MaxExtentSize-int64(len(b)) {
		return 0, fmt.Errorf("offset=%d, size=%d is outside the limit of %d bytes", offset, len(b), MaxExtentSize)
	}
	w.mutex.Lock()
	if w.isFinished {
		w.mutex.Unlock()
		return 0, os.ErrClosed
	}
	w.writes.Add(1)
	w.mutex.Unlock()
	defer w.writes.Done()

	err := w.runWrite(len(b), func() error {
		_, err := w.file.WriteAt(b, offset)
		return err
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.writeErr = err
		return 0, err
	}
	w.stored.Size = max(w.stored.Size, offset+int64(len(b)))
	return len(b), nil
}

// finishWrites waits for running writes and refuses new ones. It returns true only once.
func (w *ExtentWriter) finishWrites() bool {
	w.mutex.Lock()
	wasFinished := w.isFinished
	w.isFinished = true
	w.mutex.Unlock()
	w.writes.Wait()
	return !wasFinished
}

// Commit makes the shard durable and atomically replaces an earlier one. It fails if a write did.
func (w *ExtentWriter) Commit() error {
	if !w.finishWrites() {
		return os.ErrClosed
	}
	s, err := w.store, w.writeErr
	if err == nil {
		err = s.device.runCritical("sync extent", func() error {
			return s.device.runQueued(context.Background(), w.priority, func() error {
				return errors.Join(w.file.SyncData(), syncDirectory(s.device.fs, s.device.fs.PathDir(w.path)))
			})
		})
	}
	if err == nil {
		err = s.commitExtent(w.stored, nil)
	}
	w.closeFile(err == nil)
	return err
}

// Abort deletes the shard. It has no effect after Commit.
func (w *ExtentWriter) Abort() {
	if w.finishWrites() {
		w.closeFile(false)
	}
}

// closeFile deletes nothing on an offline disk, where the outcome of a commit is unknown.
func (w *ExtentWriter) closeFile(isCommitted bool) {
	_ = w.file.Close() // the file is either synced or abandoned
	if !isCommitted {
		_ = w.store.removeFile(w.path) // an error takes the disk offline
	}
}

// removeOrphanedFiles deletes the unreferenced extent files of earlier runs. It runs in the
// background after Open, and reads only directories and the index.
func (s *Store) removeOrphanedFiles() {
	for index := range extentDirectoryCount {
		directory := s.resolvePath(formatExtentDirectory(index))
		_ = s.device.runCritical("remove orphaned extent files", func() error {
			names, err := s.device.fs.List(directory)
			slices.Sort(names)
			for ; err == nil && len(names) > 0; names = names[1:] {
				err = s.removeFileIfOrphaned(directory, names[0])
			}
			return err
		})
	}
}

func parseExtentName(name string) (id ExtentID, file fileID, valid bool) {
	var decodedID []byte
	_, err := fmt.Sscanf(name, extentNameFormat, &decodedID, &file.run, &file.nonce)
	copy(id[:], decodedID)
	return id, file, err == nil && len(decodedID) == len(id)
}

func (s *Store) removeFileIfOrphaned(directory, name string) error {
	id, file, valid := parseExtentName(name)
	if !valid || file.run == s.runID {
		return nil
	}
	stored, err := s.getExtent(id)
	if ignoreNotFound(err) != nil || stored.file == file {
		return err
	}
	// The entry that dropped the reference must be durable first.
	if err := s.Sync(context.Background()); err != nil {
		return err
	}
	return s.removeFile(s.device.fs.PathJoin(directory, name))
}
