package access

import (
	"context"
	"errors"
	"fmt"

	"skerry/internal/cluster/topology"
)

// While the key table moves to other sets, the layout names both lists, and every operation needs a
// quorum of each. A server may not know that layout yet. So the handover writes the layout's epoch
// into a majority of the old copies, in the same step in which it reads them. Any quorum of a server
// with an older layout includes one of those copies: either the server used it first, and the
// handover carries its update along, or the server finds the epoch, waits for that layout and starts again.

// CopyTableToNextSets makes layout.NextKeyTableSets hold every acknowledged update, present and future.
func (s *KeyStore) CopyTableToNextSets(ctx context.Context, layout *topology.Topology) error {
	readFencedCopies := func(ctx context.Context) (table, error) { return s.store.readFencedCopies(ctx, layout) }
	if _, err := readFencedCopies(ctx); err != nil {
		return err
	}
	return s.store.mergeIntoCopies(ctx, readFencedCopies)
}

// readFencedCopies merges a majority of the old copies of a handover, each of which has the epoch of layout.
func (s *store) readFencedCopies(ctx context.Context, layout *topology.Topology) (table, error) {
	if !s.layout.Current().HasSameKeyTableSets(layout) {
		// The old copies miss later revocations, which the new ones may have purged.
		return nil, fmt.Errorf("the handover of layout epoch=%d has ended", layout.Epoch)
	}
	sets := layout.KeyTableSets
	return s.gatherCopies(ctx, ctx, sets, computeWriteQuorum(len(sets)), func(ctx context.Context, set int) (fenced table, err error) {
		err = s.updateCopy(ctx, set, layout.Epoch, func(current tableCopy, err error) (table, error) {
			if fenced = current.cloneKeys(); current.layoutEpoch >= layout.Epoch {
				return nil, err
			}
			return fenced, err
		})
		return fenced, err
	})
}

// gatherFromLayout is gatherCopies for each list of sets in the current layout.
func (s *store) gatherFromLayout(ctx, operationContext context.Context, computeQuorum func(copyCount int) int, operation copyOperation) (table, error) {
	for {
		layout := s.layout.Current()
		keys, err := s.gatherCopies(ctx, operationContext, layout.KeyTableSets, computeQuorum(len(layout.KeyTableSets)), operation)
		if next := layout.NextKeyTableSets; err == nil && next != nil {
			var nextKeys table
			nextKeys, err = s.gatherCopies(ctx, operationContext, next, computeQuorum(len(next)), operation)
			keys.merge(nextKeys)
		}
		// readCopy has waited for the layout of each epoch that it found.
		if s.layout.Current().HasSameKeyTableSets(layout) {
			return keys, err
		}
		if ctx.Err() != nil {
			return nil, errors.Join(err, ctx.Err())
		}
	}
}
