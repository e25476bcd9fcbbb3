package access

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"
)

const (
	// rootIDPrefix starts the revocation ID and the author ID of a root key.
	rootIDPrefix = "root:"
	loadTimeout  = 1500 * time.Millisecond
)

// getRevocationID returns the entry of the key table that revokes root. It covers the
// secret, because an operator may use the ID of a root key again.
func getRevocationID(root *Key) string {
	return fmt.Sprintf("%s%x", rootIDPrefix, sha256.Sum256([]byte(root.ID+":"+string(root.Secret))))
}

// addRootKeys adds each root key, or its revocation, to a table that will not be stored. The
// current one is revoked if this server has missed a rotation.
func (s *KeyStore) addRootKeys(keys table) {
	for id, root := range s.roots {
		keys[id] = root
		if _, isRevoked := keys[getRevocationID(root)]; isRevoked {
			keys[id] = nil
		}
	}
}

// isRevocable reports whether key can be revoked while this server runs, so that its lookup needs a recent key table.
// A rotation does not wait for a removed server that is unreachable.
func (s *KeyStore) isRevocable(key *Key) bool {
	return !key.IsRoot || key == s.previousRoot || s.isServerRemoved != nil && s.isServerRemoved()
}

// WaitUntilLoaded waits for one read of the key table, which shows whether the root key was revoked
// before this server started. After a failure or loadTimeout, the reads continue in the background.
func (s *KeyStore) WaitUntilLoaded(ctx context.Context) {
	s.isLoadRequired.Store(true)
	current := s.snapshot.Load()
	s.requestRefresh()
	select {
	case <-current.superseded:
	case <-time.After(loadTimeout):
	case <-ctx.Done():
	}
}

// RevokePreviousRootKey makes every server reject the previous root key, if there is one, within
// MaxRevocationDelay, also after a restart with a configuration that still has it. It is idempotent.
func (s *KeyStore) RevokePreviousRootKey(ctx context.Context) error {
	if s.previousRoot == nil {
		return nil
	}
	if err := s.store.writeTable(ctx, table{getRevocationID(s.previousRoot): nil}); err != nil {
		return err
	}
	s.logger.Info("previous root key revoked", "id", s.previousRoot.ID)
	s.requestRefresh()
	return nil
}
