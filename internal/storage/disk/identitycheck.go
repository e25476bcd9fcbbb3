package disk

import "time"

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
	info, err := s.device.FS.Stat(s.resolvePath(identityFile))
	if err != nil {
		return s.verifyIdentity() // classifies the failure
	}
	isUnchanged := info.ModTime().Equal(s.verifiedIdentity.modTime)
	if s.IsRotating() && isUnchanged && time.Since(s.verifiedIdentity.readTime) < identityReadInterval {
		return nil
	}
	if err := s.verifyIdentity(); err != nil {
		return err
	}
	s.verifiedIdentity = verifiedFile{modTime: info.ModTime(), readTime: time.Now()}
	return nil
}
