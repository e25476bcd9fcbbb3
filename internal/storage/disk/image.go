package disk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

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
func (s *Store) ID() uint64 { return s.label.getDiskID() }

// ReadID returns the Store.ID of the disk in directory.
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
func IsExtentFile(name string) bool { return strings.HasPrefix(name, extentDirectory+"/") }

// PrepareImage creates the directories of an image. directory must hold nothing but an unfinished image.
func PrepareImage(fs vfs.FS, directory string) error {
	if err := checkUnformatted(fs, directory); err != nil {
		return err
	}
	return createDirectories(fs, listSubdirectories(fs, directory)...)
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
	return replaceIdentityFile(fs, directory, identityFile+temporarySuffix, encoded)
}

// ReadStagedID returns the disk ID that StageImageIdentity stored.
func ReadStagedID(fs vfs.FS, directory string) (uint64, error) {
	content, err := readIdentityFile(fs, fs.PathJoin(directory, identityFile+temporarySuffix))
	return content.getDiskID(), err
}

// ActivateImage turns an image with a staged identity into a disk.
func ActivateImage(fs vfs.FS, directory string) error {
	path := fs.PathJoin(directory, identityFile)
	if err := fs.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return device.SyncDirectory(fs, directory)
}

// RunImageRead runs read, which accesses the disk's files directly, as maintenance I/O.
func (s *Store) RunImageRead(ctx context.Context, read func() error) error {
	return s.device.RunQueued(ctx, Maintenance, read)
}

// DeferReclamation keeps old containers unchanged for duration, unless the disk is almost full.
// Otherwise each deletion would make a copy in progress repeat a whole container.
func (s *Store) DeferReclamation(duration time.Duration) {
	s.containers.reclaimAfter.Store(new(time.Now().Add(duration)))
}

func (s *Store) isReclamationDeferred() bool {
	const minFreeFraction = 0.1
	deadline := s.containers.reclaimAfter.Load()
	hasSpace := float64(s.space.free.Load()) > minFreeFraction*float64(s.space.capacity.Load())
	return deadline != nil && time.Now().Before(*deadline) && hasSpace
}
