package purge

import (
	"context"
	"slices"
	"strings"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

// DropObserver is called after the removal of each key.
type DropObserver func(key string, newest revisioned.Record)

// DropForeignRecords removes from the disk the records of the slots that have left its
// set in the current layout. It returns at once if this incarnation of the disk has already done so.
func (p *Purger) DropForeignRecords(ctx context.Context, observeDrop DropObserver) error {
	layout := p.layout.Current()
	if p.hasDroppedAll(layout) {
		return nil
	}
	return p.dropForeignRecords(ctx, layout, observeDrop)
}

// DropBeforeAdopting prepares a disk to adopt a purgeEpoch that it did not confirm itself. That purge may be
// a ConfirmDrop, and this disk an image from before its drop, which the adopted epoch would let survive.
func (p *Purger) DropBeforeAdopting(ctx context.Context, purgeEpoch uint64) error {
	layout, err := voter.WaitForLayout(p.layout, p.set)
	if err != nil || layout.Epoch == topology.InitialEpoch || purgeEpoch <= p.voter.GetEpochs().PurgeEpoch {
		return err
	}
	return p.dropForeignRecords(ctx, layout, func(string, revisioned.Record) {})
}

func (p *Purger) dropForeignRecords(ctx context.Context, layout *topology.Topology, observeDrop DropObserver) (err error) {
	// After a restart with an older layout, the disk must not report the removed keys as absent.
	if err := p.voter.SyncLayoutEpoch(ctx, layout.Epoch); err != nil {
		return err
	}
	p.voter.WaitForWrites() // Later ones see the layout, so the scan misses no record.
	for startAt, hasMore := "", true; hasMore; hasMore = startAt != "" {
		if startAt, err = p.dropPage(ctx, layout, startAt, observeDrop); err != nil {
			return err
		}
	}
	p.droppedLayout.Store(layout)
	return nil
}

// hasDroppedAll reports whether the disk has dropped the slots of each move from its set that is dropping in layout.
func (p *Purger) hasDroppedAll(layout *topology.Topology) bool {
	dropped := p.droppedLayout.Load()
	for _, move := range layout.Moves {
		if move.Source != p.set.Index || move.Phase != topology.MoveDropping {
			continue
		}
		isSamePhase := func(other topology.Move) bool { return other.Number == move.Number && other.Phase == move.Phase }
		if dropped == nil || !slices.ContainsFunc(dropped.Moves, isSamePhase) {
			return false
		}
	}
	return true
}

// dropPage returns the start of the next page, or "" after the last.
func (p *Purger) dropPage(ctx context.Context, layout *topology.Topology, startAt string, observeDrop DropObserver) (nextKey string, err error) {
	var foreign []disk.ShardRef
	nextKey, err = p.scanPage(ctx, startAt, func(key string, records []revisioned.Record) {
		if p.mayDrop(layout, key) {
			newest := records[len(records)-1]
			newest.Header = slices.Clone(newest.Header)
			foreign = append(foreign, disk.ShardRef{Key: strings.Clone(key), Record: newest})
		}
	})
	if err != nil {
		return "", err
	}
	for _, newest := range foreign {
		if err := p.voter.RemoveRevisions(ctx, revisioned.Change{Key: newest.Key, Revision: newest.Record.Revision}); err != nil {
			return "", err
		}
		observeDrop(newest.Key, newest.Record)
	}
	return nextKey, nil
}

// mayDrop must follow the read of the revisions to drop, since the slot can return during a delayed pass.
func (p *Purger) mayDrop(layout *topology.Topology, key string) bool {
	role, _ := record.Key{Set: p.set.Index, Name: key}.FindRole(layout)
	if role == protocol.Foreign {
		role, _ = record.Key{Set: p.set.Index, Name: key}.FindRole(p.layout.Current())
	}
	return role == protocol.Foreign
}

// ConfirmDrop returns once all disks of the set have dropped the slots that had left it by epoch.
//
// It is a purge without tombstones. Caches, messages and disk images that precede it are refused
// afterwards, so none of them can restore a dropped record when its slot returns to the set.
func (p *Purger) ConfirmDrop(ctx context.Context, epoch uint64) error {
	_, err := p.runPurge(ctx, nil, epoch)
	return err
}

func (p *Purger) checkDropped(epoch uint64) error {
	layout, err := p.layout.WaitForEpoch(context.Background(), epoch, voter.LayoutTimeout)
	if err != nil || !p.hasDroppedAll(layout) {
		return errcode.DropPending
	}
	return nil
}
