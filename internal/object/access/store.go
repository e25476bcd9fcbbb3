package access

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/growing"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/recordname"
	"skerry/internal/kv"
	"skerry/internal/kv/record"
)

const copyTimeout = 10 * time.Second

// store keeps the key table in several sets. An update needs a majority of the
// copies, and a read merges enough copies to intersect every majority.
type store struct {
	records *kv.Store
	layout  *topology.Tracker
	keyring keyring
	// decoded has, for each set, the copy that was read last, to avoid decrypting it again.
	decoded growing.Array[atomic.Pointer[tableCopy]]
	// lifetime and tasks cover operations on copies, which may outlast their caller.
	lifetime context.Context
	tasks    sync.WaitGroup
}

// tableCopy is the immutable content of one copy. An absent copy has the empty revision.
type tableCopy struct {
	keys     table
	revision string
	// layoutEpoch is that of the latest handover that has read this copy, or 0.
	layoutEpoch uint64
}

func (c tableCopy) cloneKeys() table {
	clone := table{}
	clone.merge(c.keys)
	return clone
}

// computeMerge returns the copy's keys merged with update, or nil if that changes nothing.
func (c tableCopy) computeMerge(update table) table {
	if merged := c.cloneKeys(); merged.merge(update) {
		return merged
	}
	return nil
}

func computeWriteQuorum(copyCount int) int { return copyCount/2 + 1 }

func computeReadQuorum(copyCount int) int { return copyCount - computeWriteQuorum(copyCount) + 1 }

// readTable returns a new table that includes every acknowledged update.
func (s *store) readTable(ctx context.Context) (table, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return s.gatherFromLayout(ctx, ctx, computeReadQuorum, func(ctx context.Context, set int) (table, error) {
		current, err := s.readCopy(ctx, set)
		return current.keys, err
	})
}

// writeTable merges update, which must not change afterwards, and the other copies into each copy, and waits for a majority.
func (s *store) writeTable(ctx context.Context, update table) error {
	// Once writeTable has returned, a key of update may be revoked and purged. The last copy then gets it only from the others.
	var hasReturned atomic.Bool
	defer hasReturned.Store(true)
	return s.mergeIntoCopies(ctx, func(ctx context.Context) (table, error) {
		isPending := !hasReturned.Load()
		keys, err := s.readTable(ctx)
		if err == nil && isPending {
			keys.merge(update)
		}
		return keys, err
	})
}

// mergeIntoCopies merges the result of readSource into all copies, and waits for a majority. It calls readSource
// between the read of a copy and its compare-and-swap, so the result is newer than any purge of that copy.
func (s *store) mergeIntoCopies(ctx context.Context, readSource func(context.Context) (table, error)) error {
	_, err := s.gatherFromLayout(ctx, s.lifetime, computeWriteQuorum, func(ctx context.Context, set int) (table, error) {
		return nil, s.updateCopy(ctx, set, 0, func(current tableCopy, err error) (table, error) {
			if err != nil {
				return nil, err
			}
			source, err := readSource(ctx)
			return current.computeMerge(source), err
		})
	})
	return err
}

// copyOperation reads or updates the copy in one set.
type copyOperation func(ctx context.Context, set int) (table, error)

// gatherCopies runs operation on the copies in sets under operationContext, and merges the first quorum results.
func (s *store) gatherCopies(ctx, operationContext context.Context, sets []int, quorum int, operation copyOperation) (table, error) {
	type result struct {
		keys table
		err  error
	}
	results := make(chan result, len(sets))
	for _, set := range sets {
		s.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(operationContext, copyTimeout)
			defer cancel()
			keys, err := operation(ctx, set)
			results <- result{keys: keys, err: err}
		})
	}
	merged := table{}
	var failures []error
	for successCount := 0; successCount < quorum; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case next := <-results:
			if next.err == nil {
				merged.merge(next.keys)
				successCount++
				continue
			}
			failures = append(failures, next.err)
			if len(failures) > len(sets)-quorum {
				return nil, fmt.Errorf("%w: %d of %d copies failed: %w", ErrUnavailable, len(failures), len(sets), errors.Join(failures...))
			}
		}
	}
	return merged, nil
}

func (s *store) readCopy(ctx context.Context, set int) (tableCopy, error) {
	value, err := s.records.Get(ctx, record.Key{Set: set, Name: recordname.KeyTable}, true)
	if errors.Is(err, record.ErrNotFound) {
		return tableCopy{}, nil
	}
	if err != nil {
		return tableCopy{}, err
	}
	if cached := s.decoded.At(set).Load(); cached != nil && cached.revision == value.ETag {
		return *cached, nil
	}
	current := tableCopy{revision: value.ETag}
	if len(value.Meta) > 0 {
		current.layoutEpoch = wire.NewDecoder(value.Meta).Uvarint()
	}
	if _, err := s.layout.WaitForEpoch(ctx, current.layoutEpoch, copyTimeout); err != nil {
		return tableCopy{}, err
	}
	current.keys, err = s.keyring.decryptTable(value.Data)
	if err != nil {
		return current, err
	}
	s.decoded.At(set).Store(&current)
	return current, nil
}

// copyUpdate maps the result of readCopy to the copy's new content, or to nil to leave it unchanged.
type copyUpdate func(current tableCopy, err error) (table, error)

// updateCopy repeats its compare-and-swap only after another writer's has succeeded. It raises
// the copy's layout epoch to minLayoutEpoch.
func (s *store) updateCopy(ctx context.Context, set int, minLayoutEpoch uint64, update copyUpdate) error {
	for {
		current, err := s.readCopy(ctx, set)
		updated, err := update(current, err)
		if err != nil || updated == nil {
			return err
		}
		encrypted, err := s.keyring.encryptTable(updated)
		if err != nil {
			return err
		}
		write := record.Write{ETag: rand.Text(), Data: encrypted, Condition: record.Condition{IfMatch: current.revision}}
		if current.revision == "" {
			write.Condition.IfNoneMatch = "*"
		}
		if epoch := max(current.layoutEpoch, minLayoutEpoch); epoch > 0 {
			write.Meta = wire.AppendUvarint(nil, epoch)
		}
		_, err = s.records.Write(ctx, record.Key{Set: set, Name: recordname.KeyTable}, write)
		if !errors.Is(err, record.ErrPreconditionFailed) {
			return err
		}
	}
}
