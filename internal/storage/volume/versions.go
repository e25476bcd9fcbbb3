package volume

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/device"
)

// identityState mirrors the identity file of an open Volume.
type identityState struct {
	// writePermit serializes rewrites of the identity file. It is held during I/O and waits for space, with no other lock.
	// A goroutine that waited for a mutex instead would stop virtual time.
	writePermit chan struct{}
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
// at any time while the Volume is open, never decreases, and costs one atomic load.
func (v *Volume) FormatVersion() format.Version { return v.Versions().Disk }

// Versions returns the format versions that the identity file records.
func (v *Volume) Versions() format.Versions { return v.identity.current.Load().versions }

// RaiseVersions durably raises the versions in the identity file to at least minimum. A failure of
// the I/O takes the disk offline, so no disk stays in service below minimum.
func (v *Volume) RaiseVersions(minimum format.Versions) error {
	if err := v.Versions().Merge(minimum).Validate(); err != nil {
		return err
	}
	// The goroutine lets the caller return when the watchdog finds the disk hung.
	result := make(chan error, 1)
	go func() {
		v.identity.writePermit <- struct{}{}
		defer func() { <-v.identity.writePermit }()
		result <- v.Device.RunCritical("raise format version", func() error { return v.writeVersions(minimum) })
	}()
	select {
	case err := <-result:
		return err
	case <-v.Device.Failed:
		return v.Device.GetError()
	}
}

func (v *Volume) writeVersions(minimum format.Versions) error {
	raised := v.Versions().Merge(minimum)
	if raised == v.Versions() {
		return nil
	}
	// Without this check, the write could restore the identity of a disk that was just emptied.
	if _, err := v.verifyIdentity(); err != nil {
		return err
	}
	content := *v.identity.current.Load()
	content.versions = raised
	return v.writeIdentity(&content)
}

func (v *Volume) writeIdentity(content *identityContent) error {
	if err := replaceIdentityFile(v.Device.StoredFS, v.options.Directory, identityFile, content.encode()); err != nil {
		return err
	}
	v.identity.current.Store(content)
	return nil
}

func (v *Volume) loadIdentity() error {
	stored, err := readIdentityContent(v.Device.FS, v.options.Directory)
	if err != nil {
		return err
	}
	// repairIdentity stores this version before any other file is written.
	stored.versions.Disk = max(stored.versions.Disk, format.OldestWritable)
	if err := v.enableEncryption(&stored.identityContent); err != nil {
		return err
	}
	v.label = stored.label
	v.identity.current.Store(&stored.identityContent)
	return nil
}

// repairIdentity rewrites the identity file unless it is intact, up to date, and the only version on the disk. It
// also makes the file durable: the previous process may have ended between its rename and the directory's sync.
func (v *Volume) repairIdentity() error {
	stored, err := v.verifyIdentity()
	if err != nil {
		return err
	}
	obsoletePaths, err := listTemporaryIdentities(v.Device.StoredFS, v.options.Directory)
	if err != nil {
		return err
	}
	expected := v.identity.current.Load()
	if stored.versions.Disk < format.OldestWritable {
		return raiseIdentityFile(v.Device.StoredFS, v.options.Directory, stored, expected.encode())
	}
	if stored.identityContent != *expected || stored.needsRewrite || len(obsoletePaths) > 0 {
		return v.writeIdentity(expected)
	}
	return device.SyncDirectory(v.Device.FS, v.options.Directory)
}

// verifyIdentity returns an error unless the directory still holds the disk that was opened.
func (v *Volume) verifyIdentity() (storedIdentity, error) {
	stored, err := readIdentityContent(v.Device.FS, v.options.Directory)
	switch {
	case errors.Is(err, ErrUnformatted):
		err = fmt.Errorf("directory was emptied or unmounted: %w", err)
	case err == nil && stored.label != v.label:
		err = fmt.Errorf("directory=%q now holds another disk, identity=%+v", v.options.Directory, stored.Identity)
	}
	return stored, err
}
