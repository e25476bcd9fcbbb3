package disk

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/device"
)

// identityState mirrors the identity file of an open Store.
type identityState struct {
	// mutex serializes rewrites of the identity file. It is held during I/O, with no other lock.
	mutex sync.Mutex
	// current changes only after the identity file is durable.
	current atomic.Pointer[identityContent]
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
func (s *Store) Versions() format.Versions { return s.identity.current.Load().versions }

// RaiseVersions durably raises the versions in the identity file to at least minimum. A failure of
// the I/O takes the disk offline, so no disk stays in service below minimum.
func (s *Store) RaiseVersions(minimum format.Versions) error {
	if err := s.Versions().Merge(minimum).Validate(); err != nil {
		return err
	}
	// The goroutine lets the caller return when the watchdog finds the disk hung.
	result := make(chan error, 1)
	go func() {
		s.identity.mutex.Lock()
		defer s.identity.mutex.Unlock()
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
	if _, err := s.verifyIdentity(); err != nil {
		return err
	}
	content := *s.identity.current.Load()
	content.versions = raised
	return s.writeIdentity(&content)
}

func (s *Store) writeIdentity(content *identityContent) error {
	if err := replaceIdentityFile(s.device.StoredFS, s.options.Directory, identityFile, content.encode()); err != nil {
		return err
	}
	s.identity.current.Store(content)
	return nil
}

func (s *Store) loadIdentity() error {
	stored, err := readIdentityContent(s.device.FS, s.options.Directory)
	if err != nil {
		return err
	}
	if err := s.enableEncryption(&stored.identityContent); err != nil {
		return err
	}
	s.label = stored.label
	s.identity.current.Store(&stored.identityContent)
	return nil
}

// repairIdentity rewrites the identity file unless it is intact, up to date, and the only version on the disk. It
// also makes the file durable: the previous process may have ended between its rename and the directory's sync.
func (s *Store) repairIdentity() error {
	stored, err := s.verifyIdentity()
	if err != nil {
		return err
	}
	obsoletePaths, err := listTemporaryIdentities(s.device.StoredFS, s.options.Directory)
	if err != nil {
		return err
	}
	if expected := s.identity.current.Load(); stored.identityContent != *expected || stored.needsRewrite || len(obsoletePaths) > 0 {
		return s.writeIdentity(expected)
	}
	return device.SyncDirectory(s.device.FS, s.options.Directory)
}

// verifyIdentity returns an error unless the directory still holds the disk that was opened.
func (s *Store) verifyIdentity() (storedIdentity, error) {
	stored, err := readIdentityContent(s.device.FS, s.options.Directory)
	switch {
	case errors.Is(err, ErrUnformatted):
		err = fmt.Errorf("directory was emptied or unmounted: %w", err)
	case err == nil && stored.label != s.label:
		err = fmt.Errorf("directory=%q now holds another disk, identity=%+v", s.options.Directory, stored.Identity)
	}
	return stored, err
}
