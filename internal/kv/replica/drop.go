package replica

import (
	"context"
	"errors"
	"slices"
	"strings"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

// DropObserver is called after the removal of each key.
type DropObserver func(key string, newest disk.Record)

// DropForeignRecords removes from this server's disk of set the records of the slots that have left
// it in the current layout. It returns at once if this incarnation of the disk has already done so.
func (s *Service) DropForeignRecords(ctx context.Context, set int, observeDrop DropObserver) error {
	r, err := s.findVotingReplica(set)
	if err != nil {
		return err
	}
	layout := s.sets.Layout.Current()
	if r.hasDroppedAll(layout) {
		return nil
	}
	return r.dropForeignRecords(ctx, layout, observeDrop)
}

// dropBeforeAdopting prepares a disk to adopt a purgeEpoch that it did not confirm itself. That purge may be
// a ConfirmDrop, and this disk an image from before its drop, which the adopted epoch would let survive.
func (r *replica) dropBeforeAdopting(ctx context.Context, purgeEpoch uint64) error {
	layout, err := r.service.WaitForLayout(r.set)
	if err != nil || layout.Epoch == topology.InitialEpoch || purgeEpoch <= r.purgeEpoch.Load() {
		return err
	}
	return r.dropForeignRecords(ctx, layout, func(string, disk.Record) {})
}

func (r *replica) dropForeignRecords(ctx context.Context, layout *topology.Topology, observeDrop DropObserver) (err error) {
	// After a restart with an older layout, the disk must not report the removed keys as absent.
	if err := r.syncLayoutEpoch(ctx, layout.Epoch); err != nil {
		return err
	}
	r.table.Load().WaitForWrites() // Later ones see the layout, so the scan misses no record.
	for startAt, hasMore := "", true; hasMore; hasMore = startAt != "" {
		if startAt, err = r.dropPage(ctx, layout, startAt, observeDrop); err != nil {
			return err
		}
	}
	r.droppedLayout.Store(layout)
	return nil
}

// hasDroppedAll reports whether the disk has dropped the slots of each move from its set that is dropping in layout.
func (r *replica) hasDroppedAll(layout *topology.Topology) bool {
	dropped := r.droppedLayout.Load()
	for _, move := range layout.Moves {
		if move.Source != r.set.Index || move.Phase != topology.MoveDropping {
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
func (r *replica) dropPage(ctx context.Context, layout *topology.Topology, startAt string, observeDrop DropObserver) (nextKey string, err error) {
	var foreign []disk.ShardRef
	remainingCount := ComparisonsPerCopy * r.service.options.Pacer.AdmitRecords(ctx, r.set.Index, message.MaxScanKeyCount/ComparisonsPerCopy)
	err = r.store.Scan(startAt, "", func(key string, records []disk.Record) (string, bool) {
		if remainingCount == 0 {
			nextKey = strings.Clone(key)
			return "", false
		}
		remainingCount--
		if r.mayDrop(layout, key) {
			newest := records[len(records)-1]
			newest.Header = slices.Clone(newest.Header)
			foreign = append(foreign, disk.ShardRef{Key: strings.Clone(key), Record: newest})
		}
		return "", true
	})
	if err = errors.Join(err, ctx.Err()); err != nil {
		return "", err
	}
	for _, newest := range foreign {
		if err := r.removeVersions(ctx, disk.Change{Key: newest.Key, Version: newest.Record.Version}); err != nil {
			return "", err
		}
		observeDrop(newest.Key, newest.Record)
	}
	return nextKey, nil
}

// mayDrop must follow the read of the versions to drop, since the slot can return during a delayed pass.
func (r *replica) mayDrop(layout *topology.Topology, key string) bool {
	role, _ := record.Key{Set: r.set.Index, Name: key}.FindRole(layout)
	if role == protocol.Foreign {
		role, _ = record.Key{Set: r.set.Index, Name: key}.FindRole(r.service.sets.Layout.Current())
	}
	return role == protocol.Foreign
}

// ConfirmDrop returns once all disks of set have dropped the slots that had left it by epoch.
//
// It is a purge without tombstones. Caches, messages and disk images that precede it are refused
// afterwards, so none of them can restore a dropped record when its slot returns to the set.
func (s *Service) ConfirmDrop(ctx context.Context, set int, epoch uint64) error {
	r, err := s.findVotingReplica(set)
	if err != nil {
		return err
	}
	_, err = r.runPurge(ctx, nil, epoch)
	return err
}

func (r *replica) checkDropped(epoch uint64) error {
	layout, err := r.service.sets.Layout.WaitForEpoch(context.Background(), epoch, layoutTimeout)
	if err != nil || !r.hasDroppedAll(layout) {
		return errcode.DropPending
	}
	return nil
}
