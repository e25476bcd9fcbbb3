package volume

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/format"
)

const (
	FlashFile            = flashFile
	IdentityFile         = identityFile
	IdentityReadInterval = identityReadInterval
)

// WriteUnsupportedVersions is RaiseVersions without its validation.
func (v *Volume) WriteUnsupportedVersions(versions format.Versions) error {
	return v.writeVersions(versions)
}

// ReadUnalignedIdentity returns the identity file at path as earlier releases wrote it, with both copies in one sector.
func ReadUnalignedIdentity(fs vfs.FS, path string) ([]byte, error) {
	loaded, err := loadMetafile(fs, path)
	return encodeMetafile(loaded.version, bytes.TrimRight(loaded.body, "\x00")), err
}

// LowerDiskVersion gives a closed disk the identity file of version, which must be at least format.Version2.
func LowerDiskVersion(fs vfs.FS, directory string, version format.Version) error {
	stored, err := readIdentityContent(fs, directory)
	if err != nil {
		return err
	}
	stored.versions.Disk = version
	return replaceIdentityFile(fs, directory, identityFile, stored.encode())
}
