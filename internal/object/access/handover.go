package access

import (
	"context"
	"errors"

	"skerry/internal/cluster/topology"
)

// While the key table moves to other sets, the layout names both lists, and every operation needs a
// quorum of each. A server may not know that layout yet. So the handover writes the layout's epoch
// into a majority of the old copies, in the same step in which it reads them. Any quorum of a server
// with an older layout includes one of those copies: either the server used it first, and the
// handover carries its update along, or the server finds the epoch, waits for that layout and starts again.

// CopyTableToNextSets makes layout.NextKeyTableSets hold every acknowledged update, present and future.
func (s *KeyStore) CopyTableToNextSets(ctx context.Context, layout *topology.Topology) error {
	sets := layout.KeyTableSets
	keys, err := s.store.gatherCopies(ctx, ctx, sets, computeWriteQuorum(len(sets)), func(ctx context.Context, set int) (fenced table, err error) {
		err = s.store.updateCopy(ctx, set, layout.Epoch, func(current tableCopy, err error) (table, error) {
			fenced = current.cloneKeys()
			return fenced, err
		})
		return fenced, err
	})
	if err != nil {
		return err
	}
	return s.store.writeTable(ctx, keys)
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
