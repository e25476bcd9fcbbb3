package volume

import (
	"errors"
	"syscall"
	"time"
)

// identityReadInterval bounds how long damage to the identity file of a rotating disk goes unnoticed.
const identityReadInterval = 10 * time.Minute

// verifiedFile describes a file at the time when its content was last found correct.
type verifiedFile struct {
	modTime  time.Time
	readTime time.Time
}

// checkIdentity detects a directory that was emptied, unmounted or replaced. A read costs a rotating disk
// a seek whenever the page was evicted, so such a disk trusts an unchanged modification time.
func (v *Volume) checkIdentity() error {
	info, statErr := v.Device.FS.Stat(v.ResolvePath(identityFile))
	isUnchanged := statErr == nil && info.ModTime().Equal(v.verifiedIdentity.modTime)
	if v.IsRotating() && isUnchanged && time.Since(v.verifiedIdentity.readTime) < identityReadInterval {
		return nil
	}
	stored, err := v.verifyIdentity()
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
	v.identity.mutex.Lock()
	defer v.identity.mutex.Unlock()
	if err := v.writeIdentity(v.identity.current.Load()); err != nil {
		return err
	}
	_, err := v.verifyIdentity()
	return err
}
