package access

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// GetRefreshCount returns the number of table reads that lookups have caused.
func (s *KeyStore) GetRefreshCount() uint64 { return s.attemptCount.Load() }

// FillWithRevokedIDs leaves no space for another key.
func (s *KeyStore) FillWithRevokedIDs(ctx context.Context) error {
	const paddedIDLength = 10_000
	revoked := table{}
	for index := range maxTableBytes/paddedIDLength + 1 {
		revoked[fmt.Sprintf("%0*d", paddedIDLength, index)] = nil
	}
	return s.store.writeTable(ctx, revoked)
}

// PurgeRevokedIDs is the step of CreateKey for a full table.
func (s *KeyStore) PurgeRevokedIDs(ctx context.Context) error {
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return err
	}
	return s.store.purgeRevokedIDs(ctx, keys)
}

// RewriteTable is a write that calls afterRead between its read of the table and each compare-and-swap.
func (s *KeyStore) RewriteTable(ctx context.Context, afterRead func()) error {
	return s.store.mergeIntoCopies(ctx, func(ctx context.Context) (table, error) {
		defer afterRead()
		keys, err := s.store.readTable(ctx)
		if err == nil {
			keys["rewritten"] = nil
		}
		return keys, err
	})
}

// AddKeys stores count keys with descriptions of descriptionBytes.
func (s *KeyStore) AddKeys(ctx context.Context, count, descriptionBytes int, expires time.Time) error {
	added := table{}
	for range count {
		key := &Key{ID: s.store.keyring.generateID(keyIDPrefix), Role: ReadOnly, Description: strings.Repeat("x", descriptionBytes), Expires: expires}
		added[key.ID] = key
	}
	return s.store.writeTable(ctx, added)
}

// CountTableEntries includes the revoked IDs.
func (s *KeyStore) CountTableEntries(ctx context.Context) (int, error) {
	keys, err := s.store.readTable(ctx)
	return len(keys), err
}

// IssueForeignCredentials returns those of a cluster with another ID key.
func IssueForeignCredentials() (*Credentials, error) {
	return sealSession(&Session{Role: &IAMRole{ID: keyring{idSigner: idSigner("foreign")}.generateID(roleIDPrefix)}})
}
