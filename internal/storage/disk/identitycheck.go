package disk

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
func (s *Store) checkIdentity() error {
	info, statErr := s.device.FS.Stat(s.resolvePath(identityFile))
	isUnchanged := statErr == nil && info.ModTime().Equal(s.verifiedIdentity.modTime)
	if s.IsRotating() && isUnchanged && time.Since(s.verifiedIdentity.readTime) < identityReadInterval {
		return nil
	}
	stored, err := s.verifyIdentity()
	if errors.Is(err, syscall.EIO) || err == nil && stored.needsRewrite {
		return s.replaceDamagedIdentity()
	}
	if err == nil && statErr == nil {
		s.verifiedIdentity = verifiedFile{modTime: info.ModTime(), readTime: time.Now()}
	}
	return err
}

// replaceDamagedIdentity moves the identity file to other sectors, and verifies it there.
func (s *Store) replaceDamagedIdentity() error {
	s.identity.mutex.Lock()
	defer s.identity.mutex.Unlock()
	if err := s.writeIdentity(s.identity.current.Load()); err != nil {
		return err
	}
	_, err := s.verifyIdentity()
	return err
}
