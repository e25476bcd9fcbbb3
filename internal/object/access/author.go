package access

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"strings"
)

// GetAuthorID returns the ID under which a stored document names caller as its author.
func (s *KeyStore) GetAuthorID(caller Caller) string {
	if caller.Key != nil && caller.Key.IsRoot {
		return s.computeRootAuthorID(caller.Key)
	}
	return caller.GetOwnerID()
}

// computeRootAuthorID covers the secret, because an operator may use the ID of a root key again.
func (s *KeyStore) computeRootAuthorID(root *Key) string {
	mac := hmac.New(sha256.New, s.store.keyring.idSigner)
	mac.Write([]byte(getRevocationID(root)))
	return fmt.Sprintf("%s%x", rootIDPrefix, mac.Sum(nil)[:8])
}

// FindAuthor is LookupKey for the key or role that has authorID. A role's Session has no other field.
func (s *KeyStore) FindAuthor(ctx context.Context, authorID string) (Caller, error) {
	if strings.HasPrefix(authorID, roleIDPrefix) {
		role, err := s.lookUpRoleID(ctx, authorID)
		return Caller{Session: &Session{Role: role}}, err
	}
	key, err := s.LookupKey(ctx, s.findAuthorKeyID(authorID))
	return Caller{Key: key}, err
}

// findAuthorKeyID returns an unknown ID for a root key that the configuration lacks.
func (s *KeyStore) findAuthorKeyID(authorID string) string {
	if strings.HasPrefix(authorID, rootIDPrefix) {
		for _, root := range s.roots {
			if s.computeRootAuthorID(root) == authorID {
				return root.ID
			}
		}
	}
	return authorID
}
