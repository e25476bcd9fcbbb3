package localdisk

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/disk"
	"skerry/internal/storage/pinnedfs"
)

// directoryID identifies the directories at the path of a disk and at that of the server's flash.
type directoryID struct{ disk, flash pinnedfs.FileID }

// readDirectoryID has a zero for an inaccessible directory. The next call reports the cause.
func (s *supervisor) readDirectoryID() (id directoryID) {
	options := &s.manager.options.Store
	id.disk, _ = pinnedfs.ReadFileID(options.FS, s.path)
	if options.FlashDirectory != "" {
		id.flash, _ = pinnedfs.ReadFileID(options.FS, options.FlashDirectory)
	}
	return id
}

// identifyDirectory notes which directory is at the path. It returns an error while an earlier call for that
// directory hangs, because each further attempt would occupy another thread. A call that hangs on
// flash counts only for as long as that flash is mounted.
func (s *supervisor) identifyDirectory() error {
	s.directoryID = s.readDirectoryID()
	for id, hung := range s.hungCalls {
		select {
		case <-hung.Done:
			delete(s.hungCalls, id)
		default:
			if id.disk == s.directoryID.disk && (id.flash == s.directoryID.flash || !hung.ReleaseDirectory()) {
				return hung
			}
		}
	}
	return nil
}

func (s *supervisor) recordHungCall(id directoryID, err error) {
	if hung, isHung := errors.AsType[*disk.HungError](err); isHung {
		s.hungCalls[id] = hung
	}
}

// waitForCall waits for done, but not beyond the IOTimeout, so that a hung disk can be replaced.
func (s *supervisor) waitForCall(id directoryID, done <-chan struct{}) error {
	// Counting ticks keeps a pause of the process from being attributed to the disk.
	const tickCount = 10
	for range tickCount {
		select {
		case <-done:
			return nil
		case <-time.After(cmp.Or(s.manager.options.Store.IOTimeout, disk.DefaultIOTimeout) / tickCount):
		}
	}
	err := &disk.HungError{Directory: s.path, Done: done}
	s.recordHungCall(id, err)
	return err
}

// pinDirectory returns a filesystem that fails once another directory is at the path.
func (s *supervisor) pinDirectory() vfs.FS {
	fs := pinnedfs.Wrap(s.manager.options.Store.FS, func(cause error) error { return cause })
	_ = fs.PinPath(s.path) // A format creates a missing directory.
	return fs
}

// accessDirectory runs access, which may use only the concurrency-safe fields of s, under the timeout of waitForCall.
// If access resumes after that timeout, its filesystem keeps it away from a replacement.
func accessDirectory[T any](s *supervisor, access func(fs vfs.FS, path string) (T, error)) (T, error) {
	var zero, result T
	if err := s.identifyDirectory(); err != nil {
		return zero, err
	}
	var accessErr error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, accessErr = access(s.pinDirectory(), s.path)
	}()
	if err := s.waitForCall(s.directoryID, done); err != nil {
		return zero, err
	}
	return result, accessErr
}

// runInDirectory is accessDirectory without a result.
func (s *supervisor) runInDirectory(modify func(fs vfs.FS) error) error {
	_, err := accessDirectory(s, func(fs vfs.FS, _ string) (struct{}, error) { return struct{}{}, modify(fs) })
	return err
}
