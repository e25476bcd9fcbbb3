package access

import (
	"context"
	"crypto/sha256"
	"fmt"
)

// getRevocationID returns the entry of the key table that revokes root. It covers the
// secret, because an operator may use the ID of a root key again.
func getRevocationID(root *Key) string {
	return fmt.Sprintf("root:%x", sha256.Sum256([]byte(root.ID+":"+string(root.Secret))))
}

// addPreviousRoot adds the previous root key, or its revocation, to a table that will not be stored.
// Lookups thus treat it like a stored key.
func (s *KeyStore) addPreviousRoot(keys table) {
	if s.previousRoot == nil {
		return
	}
	keys[s.previousRoot.ID] = s.previousRoot
	if _, isRevoked := keys[getRevocationID(s.previousRoot)]; isRevoked {
		keys[s.previousRoot.ID] = nil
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
