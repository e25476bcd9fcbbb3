package volume

import (
	"errors"
	"fmt"
	"os"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"skerry/internal/storage/device"
)

// identityReadInterval bounds how long a drive that no longer answers goes unnoticed while it is idle, and
// damage to the identity file of a rotating disk. One seek in that time is under 0.1% of such a disk.
const identityReadInterval = 10 * time.Second

// verifiedFile describes a file at the time when its content was last found correct.
type verifiedFile struct {
	modTime  time.Time
	readTime time.Time
}

// CheckMounts returns an error if the disk or its flash was emptied, unmounted or replaced. It needs no seek.
func (v *Volume) CheckMounts() error {
	_, err := v.Device.StoredFS.Stat(v.ResolvePath(lockFile)) // v.pinned first checks both devices.
	if errors.Is(err, os.ErrNotExist) {
		return v.stopAfterUnmount(errors.New("the lock file was deleted"))
	}
	return err
}

func (v *Volume) stopAfterUnmount(cause error) error {
	if _, err := v.options.FS.Stat(v.ResolvePath(identityFile)); errors.Is(err, os.ErrNotExist) {
		cause = fmt.Errorf("directory was emptied or unmounted: %w", ErrUnformatted)
	}
	return v.Device.Stop(cause)
}

// openAndStat fails on a filesystem that the kernel has shut down after the removal of its drive. Stat does not.
func openAndStat(fs vfs.FS, filePath string) (vfs.FileInfo, error) {
	file, err := fs.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

func (v *Volume) checkFlash() error {
	if v.flash.Directory() == "" {
		return nil
	}
	_, err := openAndStat(v.Device.StoredFS, path.Join(v.flash.Directory(), catalogEndName))
	return device.IgnoreNotExist(err)
}

// checkIdentity detects a removed drive, and an identity file that was deleted or damaged. A read costs a rotating disk
// a seek whenever the page was evicted, so such a disk trusts an unchanged modification time.
func (v *Volume) checkIdentity() error {
	info, statErr := openAndStat(v.Device.StoredFS, v.ResolvePath(identityFile))
	isUnchanged := statErr == nil && info.ModTime().Equal(v.verifiedIdentity.modTime)
	if v.IsRotating() && isUnchanged && time.Since(v.verifiedIdentity.readTime) < identityReadInterval {
		return nil
	}
	stored, err := v.verifyIdentity()
	// The page cache answers that read also without the drive.
	if err == nil && time.Since(v.lastProbeTime) >= identityReadInterval {
		err = v.Device.Probe()
		v.lastProbeTime = time.Now()
	}
	if errors.Is(err, syscall.EIO) || err == nil && stored.needsRewrite {
		return v.replaceDamagedIdentity()
	}
	if err == nil && statErr == nil {
		v.verifiedIdentity = verifiedFile{modTime: info.ModTime(), readTime: time.Now()}
	}
	return err
}

// replaceDamagedIdentity moves the identity file to other sectors, and verifies it there.
func (v *Volume) replaceDamagedIdentity() error {
	v.identity.writePermit <- struct{}{}
	defer func() { <-v.identity.writePermit }()
	if err := v.writeIdentity(v.identity.current.Load()); err != nil {
		return err
	}
	_, err := v.verifyIdentity()
	return err
}
