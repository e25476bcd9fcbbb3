package access

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/kv"
	"skerry/internal/kv/record"
)

const (
	// TableRecordName names the record that holds a copy of the key table.
	TableRecordName = "K"
	// maxCopyCount copies, in the first sets, tolerate one set without quorum.
	maxCopyCount = 3
	copyTimeout  = 10 * time.Second
)

// store keeps the key table in several sets. An update needs a majority of the
// copies, and a read merges enough copies to intersect every majority.
type store struct {
	records *kv.Service
	keyring keyring
	// decoded has, for each set, the copy that was read last, to avoid decrypting it again.
	decoded []atomic.Pointer[tableCopy]
	// lifetime and tasks cover operations on copies, which may outlast their caller.
	lifetime context.Context
	tasks    sync.WaitGroup
}

// tableCopy is the immutable content of one copy. An absent copy has the empty revision.
type tableCopy struct {
	keys     table
	revision string
}

func (c tableCopy) cloneKeys() table {
	clone := table{}
	clone.merge(c.keys)
	return clone
}

func (s *store) getWriteQuorum() int { return len(s.decoded)/2 + 1 }

// readTable returns a new table that includes every acknowledged update.
func (s *store) readTable(ctx context.Context) (table, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return s.gatherCopies(ctx, ctx, len(s.decoded)-s.getWriteQuorum()+1, func(ctx context.Context, set int) (table, error) {
		current, err := s.readCopy(ctx, set)
		return current.keys, err
	})
}

// writeTable merges update, which must not change afterwards, into all copies, and waits for a majority.
func (s *store) writeTable(ctx context.Context, update table) error {
	_, err := s.gatherCopies(ctx, s.lifetime, s.getWriteQuorum(), func(ctx context.Context, set int) (table, error) {
		return nil, s.mergeIntoCopy(ctx, set, update)
	})
	return err
}

// gatherCopies runs operation on every copy under operationContext, and merges the first quorum results.
func (s *store) gatherCopies(ctx, operationContext context.Context, quorum int, operation func(ctx context.Context, set int) (table, error)) (table, error) {
	type result struct {
		keys table
		err  error
	}
	results := make(chan result, len(s.decoded))
	for set := range s.decoded {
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
			if len(failures) > len(s.decoded)-quorum {
				return nil, fmt.Errorf("%w: %d of %d copies failed: %w", ErrUnavailable, len(failures), len(s.decoded), errors.Join(failures...))
			}
		}
	}
	return merged, nil
}

func (s *store) readCopy(ctx context.Context, set int) (tableCopy, error) {
	value, err := s.records.Get(ctx, record.Key{Set: set, Name: TableRecordName}, true)
	if errors.Is(err, record.ErrNotFound) {
		return tableCopy{}, nil
	}
	if err != nil {
		return tableCopy{}, err
	}
	if cached := s.decoded[set].Load(); cached != nil && cached.revision == value.ETag {
		return *cached, nil
	}
	keys, err := s.keyring.decryptTable(value.Data)
	if err != nil {
		return tableCopy{revision: value.ETag}, err
	}
	current := tableCopy{keys: keys, revision: value.ETag}
	s.decoded[set].Store(&current)
	return current, nil
}

func (s *store) mergeIntoCopy(ctx context.Context, set int, update table) error {
	return s.updateCopy(ctx, set, func(current tableCopy, err error) (table, error) {
		merged := current.cloneKeys()
		if err != nil || !merged.merge(update) {
			return nil, err
		}
		return merged, nil
	})
}

// copyUpdate maps the result of readCopy to the copy's new content, or to nil to leave it unchanged.
type copyUpdate func(current tableCopy, err error) (table, error)

// updateCopy repeats its compare-and-swap only after another writer's has succeeded.
func (s *store) updateCopy(ctx context.Context, set int, update copyUpdate) error {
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
		_, err = s.records.Write(ctx, record.Key{Set: set, Name: TableRecordName}, write)
		if !errors.Is(err, record.ErrPreconditionFailed) {
			return err
		}
	}
}
