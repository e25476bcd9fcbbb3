package disk

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/device"
)

// storedVersions mirrors the format versions in the identity file of an open Store.
type storedVersions struct {
	// mutex serializes rewrites of the identity file. It is held during I/O, with no other lock.
	mutex sync.Mutex
	// current changes only after the identity file is durable.
	current atomic.Pointer[format.Versions]
}

// ReadVersions returns the format versions of the disk in directory without modifying it. It
// returns format.ErrUnsupported for a disk that a newer release has upgraded.
func ReadVersions(fs vfs.FS, directory string) (format.Versions, error) {
	content, err := readIdentityContent(fs, directory)
	return content.versions, err
}

// FormatVersion returns the newest version whose encodings may be written to this disk. It can rise
// at any time while the Store is open, never decreases, and costs one atomic load.
func (s *Store) FormatVersion() format.Version { return s.Versions().Disk }

// Versions returns the format versions that the identity file records.
func (s *Store) Versions() format.Versions { return *s.versions.current.Load() }

// RaiseVersions durably raises the versions in the identity file to at least minimum. A failure of
// the I/O takes the disk offline, so no disk stays in service below minimum.
func (s *Store) RaiseVersions(minimum format.Versions) error {
	if err := s.Versions().Merge(minimum).Validate(); err != nil {
		return err
	}
	// The goroutine lets the caller return when the watchdog finds the disk hung.
	result := make(chan error, 1)
	go func() {
		s.versions.mutex.Lock()
		defer s.versions.mutex.Unlock()
		result <- s.device.RunCritical("raise format version", func() error { return s.writeVersions(minimum) })
	}()
	select {
	case err := <-result:
		return err
	case <-s.Failed():
		return s.Err()
	}
}

func (s *Store) writeVersions(minimum format.Versions) error {
	raised := s.Versions().Merge(minimum)
	if raised == s.Versions() {
		return nil
	}
	// Without this check, the write could restore the identity of a disk that was just emptied.
	if err := s.verifyIdentity(); err != nil {
		return err
	}
	if err := s.writeIdentity(raised); err != nil {
		return err
	}
	s.versions.current.Store(&raised)
	return nil
}

func (s *Store) writeIdentity(versions format.Versions) error {
	content := identityContent{label: s.label, versions: versions, wrappedKey: s.wrappedKey}
	return replaceFile(s.device.FS, s.resolvePath(identityFile), s.resolvePath(nextIdentityFile), content.encode())
}

func (s *Store) loadIdentity() error {
	content, err := readIdentityContent(s.device.FS, s.options.Directory)
	if err != nil {
		return err
	}
	s.label = content.label
	s.versions.current.Store(&content.versions)
	return s.enableEncryption(content.wrappedKey)
}

// repairIdentity rewrites the identity file if a copy is damaged or the key was rewrapped. It also makes
// the file durable: the previous process may have ended between its rename and the directory's sync.
func (s *Store) repairIdentity() error {
	data, err := readFile(s.device.FS, s.resolvePath(identityFile))
	if err != nil {
		return err
	}
	if !bytes.Equal(data, identityContent{label: s.label, versions: s.Versions(), wrappedKey: s.wrappedKey}.encode()) {
		return s.writeIdentity(s.Versions())
	}
	return device.SyncDirectory(s.device.FS, s.options.Directory)
}

// verifyIdentity returns an error unless the directory still holds the disk that was opened.
func (s *Store) verifyIdentity() error {
	current, err := readIdentityContent(s.device.FS, s.options.Directory)
	if errors.Is(err, ErrUnformatted) {
		return fmt.Errorf("directory was emptied or unmounted: %w", err)
	}
	if err != nil {
		return err
	}
	if current.label != s.label {
		return fmt.Errorf("directory=%q now holds another disk, identity=%+v", s.options.Directory, current.Identity)
	}
	return nil
}
