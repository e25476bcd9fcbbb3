// Package volume manages the directory of one disk: its identity, keys and format versions, its free
// space, and its binding to a directory on flash. It does not interpret the log, the index or the containers.
//
// The functions of the package work on a closed disk, and a Volume is an open one.
package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
	"skerry/internal/storage/encryption"
	"skerry/internal/storage/flash"
	"skerry/internal/storage/hookfs"
	"skerry/internal/storage/media"
	"skerry/internal/storage/pinnedfs"
)

// Options configures a Volume. disk.Options describes the fields that it shares.
type Options struct {
	FS                vfs.FS
	Directory         string
	FlashDirectory    string
	FlashSpace        *Space
	AcceptsFlashLoss  bool
	Media             media.Type
	MasterKeys        [][]byte
	RequireEncryption bool
	// HandleCapacity bounds the files that Device keeps open for reads.
	HandleCapacity int
	Logger         *slog.Logger
}

// Volume is the directory of an open disk. After Lock, Recover and BindFlash it is safe for concurrent use,
// except that only one goroutine may call CheckDirectory and ManageSpace.
type Volume struct {
	Device *device.Device
	Logger *slog.Logger
	// Space is that of the disk. FlashSpace has no limit if the disk uses no flash.
	Space, FlashSpace *Space

	options Options
	// encryption lies below Device.FS, flash below encryption, and pinned below flash.
	encryption *encryption.FS
	flash      *flash.FS
	pinned     *pinnedfs.FS
	fence      *fence // below pinned; nil without flash
	label      label
	identity   identityState
	// plaintextFlashDirectories does not change after BindFlash.
	plaintextFlashDirectories []string
	// flashCharges has the charges to FlashSpace since this disk measured it.
	flashCharges spaceCharges
	// displacedBytes is the part of the log on flash whose space on the disk another program has taken.
	displacedBytes atomic.Int64
	// filesystemFreeBytes is the free space of the disk at the latest measurement, without any backlog.
	filesystemFreeBytes atomic.Int64
	// isBallastAllocated is set if the ballast file needs no allocation. Only ManageSpace uses it.
	isBallastAllocated bool
	// verifiedIdentity and lastProbeTime are used only by CheckDirectory.
	verifiedIdentity verifiedFile
	lastProbeTime    time.Time
}

// New does no I/O.
func New(options Options) *Volume {
	v := &Volume{Logger: options.Logger, Space: NewSpace(), FlashSpace: cmp.Or(options.FlashSpace, NewSpace()), options: options}
	v.identity.writePermit = make(chan struct{}, 1)
	fs := options.FS
	if options.FlashDirectory != "" {
		v.fence = &fence{pathPrefix: path.Clean(options.Directory) + "/"}
		fs = hookfs.Wrap(fs, v.fence.guardCall)
	}
	v.pinned = pinnedfs.Wrap(fs, v.stopAfterUnmount)
	v.flash = flash.NewFS(v.pinned, options.Directory)
	v.encryption = encryption.NewFS(v.flash)
	v.Device = device.New(v.encryption, v.flash, options.FS.PathJoin(options.Directory, identityFile), options.HandleCapacity)
	return v
}

// Lock reads the identity, and excludes other processes from the directory until the result is closed.
func (v *Volume) Lock() (io.Closer, error) {
	fs := v.Device.FS
	if err := v.loadIdentity(); err != nil {
		return nil, err
	}
	if err := CreateDirectories(fs, listSubdirectories(fs, v.options.Directory)...); err != nil {
		return nil, err
	}
	lock, err := fs.Lock(v.ResolvePath(lockFile))
	if err != nil {
		return nil, fmt.Errorf("lock directory=%q: %w", v.options.Directory, err)
	}
	if err := v.pinned.PinPath(v.ResolvePath(lockFile)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// Recover measures the free space, brings the identity file up to date, and selects the medium. It must
// precede the creation of any encrypted file.
func (v *Volume) Recover() error {
	for _, interruptedProbe := range []string{mediaProbeFile, spaceProbeFile} {
		if err := v.Device.StoredFS.Remove(v.ResolvePath(interruptedProbe)); device.IgnoreNotExist(err) != nil {
			return err
		}
	}
	if err := v.ManageSpace(LogBacklog{}); err != nil {
		return err
	}
	if err := v.repairIdentity(); err != nil {
		return err
	}
	return v.applyMedia()
}

// CheckDirectory returns an error if the directory was emptied, unmounted or replaced.
func (v *Volume) CheckDirectory() error {
	if err := v.checkIdentity(); err != nil {
		return err
	}
	for _, relativePath := range []string{lockFile, IndexDirectory} {
		if _, err := v.Device.FS.Stat(v.ResolvePath(relativePath)); err != nil {
			return err
		}
	}
	if err := v.checkFlash(); err != nil {
		return err
	}
	v.Device.Handles.Expire()
	return nil
}

// Identity returns the identity that Format stored.
func (v *Volume) Identity() Identity { return v.label.Identity }

// Salt returns the seed of the log's checksums.
func (v *Volume) Salt() uint64 { return v.label.salt }

// ResolvePath returns the path for Device.FS of a file of the disk.
func (v *Volume) ResolvePath(relativePath string) string {
	return v.Device.FS.PathJoin(v.options.Directory, relativePath)
}

// FindStoredPath returns the path under which Device.FS shows the ciphertext of the file at path.
func (v *Volume) FindStoredPath(path string) (string, error) {
	return v.encryption.FindStoredPath(path)
}

// ListLargeDirectory bypasses the watchdog, because a healthy disk needs minutes to list millions of
// files. The periodic health check still detects a hung disk. Close does not wait for the listing.
func (v *Volume) ListLargeDirectory(directory string) ([]string, error) {
	var names []string
	result := make(chan error, 1)
	go func() {
		var err error
		names, err = v.encryption.List(directory)
		result <- err
	}()
	select {
	case err := <-result:
		return names, err
	case <-v.Device.Stopped:
		return nil, v.Device.GetError()
	}
}
