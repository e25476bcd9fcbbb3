package access

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
)

// ReencryptTable rewrites every copy of the key table, so that each of this server's cluster
// secrets suffices to read it. The previous secret may be removed once all servers have the current
// one and this call has then succeeded.
func (s *KeyStore) ReencryptTable(ctx context.Context) error {
	// A majority is not enough: the remaining copy would become unreadable for good.
	return s.store.updateAllCopies(ctx, 0, func(current tableCopy, err error) (table, error) {
		return current.cloneKeys(), err
	})
}

// DiscardUnreadableTable deletes all stored keys, if they are encrypted under a cluster secret that
// this server lacks. It must be repeated after an error.
func (s *KeyStore) DiscardUnreadableTable(ctx context.Context) error {
	var unreadableCount atomic.Int32
	err := s.store.updateAllCopies(ctx, 0, func(_ tableCopy, err error) (table, error) {
		if !errors.Is(err, ErrWrongSecret) {
			return nil, err
		}
		unreadableCount.Add(1)
		return table{}, nil
	})
	if err != nil {
		return err
	}
	if unreadableCount.Load() == 0 {
		return fmt.Errorf("%w: the stored access keys are readable, so none was discarded", ErrInvalidKey)
	}
	s.logger.Warn("unreadable access keys discarded")
	return nil
}

func (s *store) updateAllCopies(ctx context.Context, minLayoutEpoch uint64, update copyUpdate) error {
	requireAll := func(copyCount int) int { return copyCount }
	_, err := s.gatherFromLayout(ctx, ctx, requireAll, func(ctx context.Context, set int) (table, error) {
		return nil, s.updateCopy(ctx, set, minLayoutEpoch, update)
	})
	return err
}
