package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
	"skerry/internal/storage/tablestore"
	"skerry/internal/storage/volume"
)

// Format is FormatEncrypted without a master key.
func Format(fs vfs.FS, directory string, identity Identity, version format.Version) error {
	return FormatEncrypted(fs, directory, identity, version, nil)
}

// FormatEncrypted creates an empty store in directory. volume.Format describes the arguments.
func FormatEncrypted(fs vfs.FS, directory string, identity Identity, version format.Version, masterKey []byte) error {
	return volume.Format(fs, directory, identity, version, masterKey, func() error { return tablestore.CreateCatalog(fs, directory) })
}

// Identity returns the identity that Format stored.
func (s *Store) Identity() Identity { return s.Volume.Identity() }

// ID distinguishes the disk from every other that has held its position, and from its images.
func (s *Store) ID() uint64 { return s.Volume.ID() }

// FormatVersion returns the newest version whose encodings may be written to this disk.
func (s *Store) FormatVersion() format.Version { return s.Volume.FormatVersion() }
