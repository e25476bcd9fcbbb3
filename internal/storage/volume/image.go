package volume

import (
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/base/wire"
	"skerry/internal/storage/device"
)

// An image is a file-by-file copy of a closed disk. It becomes a disk when it gets an identity
// file, which has the source's content and another disk ID.

// getDiskID hides the salt, because the ID is not secret.
func (l label) getDiskID() uint64 {
	if l.imageID != 0 {
		return l.imageID
	}
	digest := sha256.Sum256(wire.AppendUint64(nil, l.salt))
	return binary.LittleEndian.Uint64(digest[:])
}

// ID distinguishes the disk from every other that has held its position, and from its images.
func (v *Volume) ID() uint64 { return v.label.getDiskID() }

// IsCopy reports whether the disk was activated from an image.
func (v *Volume) IsCopy() bool { return v.label.imageID != 0 }

// ReadID returns the Volume.ID of the disk in directory.
func ReadID(fs vfs.FS, directory string) (uint64, error) {
	content, err := readIdentityContent(fs, directory)
	return content.getDiskID(), err
}

// ListImageDirectories returns the directories that have the files of an image, relative to the disk.
func ListImageDirectories() []string { return listSubdirectories(vfs.Default, "") }

// IsImageFile reports whether a file in one of those directories belongs in an image. Open creates the others.
// The image of a disk with flash has the files of both devices, and is bound to no flash.
func IsImageFile(name string) bool {
	return !slices.Contains([]string{lockFile, ballastFile, flashFile}, name) && !strings.HasPrefix(name, temporaryIdentityPrefix)
}

// IsExtentFile reports whether a file of an image holds the shards of large objects.
func IsExtentFile(name string) bool { return strings.HasPrefix(name, ExtentDirectory+"/") }

// PrepareImage creates the directories of an image. directory must hold nothing but an unfinished image.
func PrepareImage(fs vfs.FS, directory string) error {
	if err := checkUnformatted(fs, directory); err != nil {
		return err
	}
	return CreateDirectories(fs, listSubdirectories(fs, directory)...)
}

// DiscardImage deletes an unfinished image, so that CheckEmpty accepts directory. It refuses any other content.
func DiscardImage(fs vfs.FS, directory string) error {
	if err := checkUnformatted(fs, directory); err != nil {
		return err
	}
	// A staged identity has the data keys.
	if err := eraseFile(fs, fs.PathJoin(directory, identityFile+TemporarySuffix)); device.IgnoreNotExist(err) != nil {
		return err
	}
	return removeSubdirectories(fs, directory)
}

// LockImage excludes other processes from a prepared image.
func LockImage(fs vfs.FS, directory string) (io.Closer, error) {
	return fs.Lock(fs.PathJoin(directory, lockFile))
}

// NewImageIdentity returns the identity file and the disk ID for an image of the disk in directory.
func NewImageIdentity(fs vfs.FS, directory string) (encoded []byte, id uint64, err error) {
	content, err := readIdentityContent(fs, directory)
	if err != nil {
		return nil, 0, err
	}
	content.imageID = rand.Uint64() | 1
	content.media = ""
	return content.encode(), content.imageID, nil
}

// StageImageIdentity durably stores the result of NewImageIdentity under a name that no server opens.
func StageImageIdentity(fs vfs.FS, directory string, encoded []byte) error {
	return replaceIdentityFile(fs, directory, identityFile+TemporarySuffix, encoded)
}

// ReadStagedID returns the disk ID that StageImageIdentity stored.
func ReadStagedID(fs vfs.FS, directory string) (uint64, error) {
	content, err := readIdentityFile(fs, fs.PathJoin(directory, identityFile+TemporarySuffix))
	return content.getDiskID(), err
}

// ActivateImage turns an image with a staged identity into a disk.
func ActivateImage(fs vfs.FS, directory string) error {
	path := fs.PathJoin(directory, identityFile)
	if err := fs.Rename(path+TemporarySuffix, path); err != nil {
		return err
	}
	return device.SyncDirectory(fs, directory)
}
