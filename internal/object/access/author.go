package access

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"strings"
)

// GetAuthorID returns the ID under which a stored document names key as its author.
func (s *KeyStore) GetAuthorID(key *Key) string {
	if key.IsRoot {
		return s.computeRootAuthorID(key)
	}
	return key.ID
}

// computeRootAuthorID covers the secret, because an operator may use the ID of a root key again.
func (s *KeyStore) computeRootAuthorID(root *Key) string {
	mac := hmac.New(sha256.New, s.store.keyring.idSigner)
	mac.Write([]byte(getRevocationID(root)))
	return fmt.Sprintf("%s%x", rootIDPrefix, mac.Sum(nil)[:8])
}

// CheckAuthor returns the error of LookupKey for the key that has authorID. A root key that the configuration lacks is unknown.
func (s *KeyStore) CheckAuthor(ctx context.Context, authorID string) error {
	id := authorID
	if strings.HasPrefix(authorID, rootIDPrefix) {
		for _, root := range s.roots {
			if s.computeRootAuthorID(root) == authorID {
				id = root.ID
			}
		}
	}
	_, err := s.LookupKey(ctx, id)
	return err
}
