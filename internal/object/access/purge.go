package access

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"
)

const (
	// maxExpiredKeyCount keeps recently expired keys listed, without slowing each change of the table.
	maxExpiredKeyCount = 100
	// maxRevokedIDCount starts a purge that the table's size does not require yet. It is given optionalPurgeTimeout.
	maxRevokedIDCount    = 4096
	optionalPurgeTimeout = time.Second
)

// makeRoom removes expired keys and revoked IDs until keys, the stored table with a new key, fits.
func (s *KeyStore) makeRoom(ctx context.Context, keys table) error {
	if expired := s.selectExpiredKeys(keys); len(expired) >= maxExpiredKeyCount || len(expired) > 0 && keys.checkSize() != nil {
		if err := s.store.writeTable(ctx, expired); err != nil {
			return err
		}
		keys.merge(expired)
		s.logger.Info("expired access keys removed", "count", len(expired))
	}
	err := keys.checkSize()
	if errors.Is(err, errTooManyRevokedIDs) {
		return s.store.purgeRevokedIDs(ctx, keys)
	}
	if err == nil && len(keys)-len(keys.selectValidKeys()) >= maxRevokedIDCount {
		ctx, cancel := context.WithTimeout(ctx, optionalPurgeTimeout)
		defer cancel()
		_ = s.store.purgeRevokedIDs(ctx, keys) // The next creation tries again.
	}
	return err
}

// selectExpiredKeys returns their revocations. Those are permanent, so one wrong clock must not decide.
func (s *KeyStore) selectExpiredKeys(keys table) table {
	expired := table{}
	now, err := s.store.records.MajorityTime(s.store.layout.Current().KeyTableSets[0])
	for id, key := range keys {
		if err == nil && key != nil && !key.Expires.IsZero() && !now.Before(key.Expires) {
			expired[id] = nil
		}
	}
	return expired
}

// MeasureFullness returns the share of the size limit that the unexpired keys take.
func (s *KeyStore) MeasureFullness(ctx context.Context) (float64, error) {
	keys, err := s.store.readTable(ctx)
	if err != nil {
		return 0, err
	}
	keys.merge(s.selectExpiredKeys(keys))
	encoded, err := keys.selectValidKeys().encode()
	return float64(len(encoded)) / maxValidKeyBytes, err
}

// purgeRevokedIDs removes the IDs that keys lists as revoked from every copy. Once all copies have a revocation,
// none has the key, and mergeIntoCopies writes nothing that was read earlier. A previous release would.
func (s *store) purgeRevokedIDs(ctx context.Context, keys table) error {
	revoked := maps.Clone(keys)
	// A root key stays in configuration files, so its revocation is needed permanently.
	maps.DeleteFunc(revoked, func(id string, key *Key) bool { return key != nil || strings.HasPrefix(id, rootIDPrefix) })
	err := s.updateAllCopies(ctx, 0, func(current tableCopy, err error) (table, error) { return current.computeMerge(revoked), err })
	if err == nil {
		// The epoch ends any earlier handover on a server that reads a purged copy.
		err = s.updateAllCopies(ctx, s.layout.Current().Epoch, func(current tableCopy, err error) (table, error) {
			remaining := current.cloneKeys()
			for id := range revoked {
				delete(remaining, id)
			}
			return remaining, err
		})
	}
	if err != nil {
		return fmt.Errorf("the key table is full, and removing the IDs of revoked keys needs all its copies: %w", err)
	}
	return nil
}
