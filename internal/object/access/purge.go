package access

import (
	"context"
	"fmt"
	"maps"
	"strings"
)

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
