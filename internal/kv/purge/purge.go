package purge

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/voter"
)

const (
	// purgeLockKey has no record. Its write lock admits one purge at a time.
	purgeLockKey = "!purge"
	// maxPurgeBytes bounds the keys of one purge, which travel in one message.
	maxPurgeBytes = 8 << 20
	// Each purge invalidates the set's locks and forces a checkpoint on every disk, so purges are few and large.
	// A disk spreads each phase over time, because all disks of the set work on it at once.
	maxPurgeCount     = 1 << 16
	tombstonesPerStep = 64
	// pauseFactor limits a phase to a tenth of the time, and maxPause to a quarter of its timeout.
	pauseFactor = 9
	maxPause    = 16 * time.Millisecond
)

// Purge removes committed tombstones that isOld accepts from every disk of the set, with one scan of the index.
// Package protocol describes its two phases.
func (p *Purger) Purge(ctx context.Context, isOld func(revisioned.Record) bool) (purgedCount int, err error) {
	for startAt, hasMore := "", true; hasMore; hasMore = startAt != "" {
		var tombstones []revisioned.Change
		tombstones, startAt, err = p.findTombstones(ctx, startAt, isOld)
		if err != nil || len(tombstones) == 0 {
			return purgedCount, err
		}
		batchCount, err := p.runPurge(ctx, tombstones, 0)
		purgedCount += batchCount
		if err != nil {
			return purgedCount, err
		}
	}
	return purgedCount, nil
}

// runPurge also requires, unless droppedEpoch is 0, that each disk has dropped the slots that had left by that layout epoch.
func (p *Purger) runPurge(ctx context.Context, tombstones []revisioned.Change, droppedEpoch uint64) (purgedCount int, err error) {
	all := p.set.AllPositions()
	token := p.set.View.AllocateToken(p.set.Transport.Self())
	askAll := func(method rpc.Method, class transport.Class, request []byte) (*quorum.Replies, error) {
		return p.set.Gather(ctx, quorum.GatherPlan{
			Class: class, Method: method, Targets: all, BuildRequest: func(int) []byte { return request },
			IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted == all },
		})
	}
	defer p.set.Notify(all, rpc.ReleaseLock, wire.AppendString(p.set.AppendPrefix(nil), purgeLockKey), false)
	grant := message.GrantRequest{Key: purgeLockKey, Token: token, StartTime: uint64(time.Now().UnixNano())}
	granted, err := askAll(rpc.GrantLock, transport.Control, grant.Append(nil))
	if err != nil {
		return 0, fmt.Errorf("take the purge lock: %w", err)
	}
	epoch := protocol.ChoosePurgeEpoch(granted.Epochs[:], tombstones)
	if droppedEpoch != 0 {
		epoch = max(epoch, token) // An old disk image may have the epoch of a failed purge that no disk remembers.
	}
	preparation := wire.AppendUvarint(nil, token)
	preparation = wire.AppendUvarint(preparation, epoch)
	preparation = wire.AppendUvarint(preparation, droppedEpoch)
	prepared, err := askAll(rpc.PreparePurge, transport.Heal, message.AppendChanges(preparation, tombstones))
	if err != nil {
		return 0, fmt.Errorf("prepare purge epoch=%d: %w", epoch, err)
	}
	var confirmed []revisioned.Change
	for index, tombstone := range tombstones {
		isEverywhere := true
		for _, isHeld := range prepared.Bodies[:p.set.DiskCount] {
			isEverywhere = isEverywhere && index < len(isHeld) && isHeld[index] == 1
		}
		if isEverywhere {
			confirmed = append(confirmed, tombstone)
		}
	}
	if len(confirmed) == 0 && droppedEpoch == 0 {
		return 0, nil
	}
	if _, err := askAll(rpc.CompletePurge, transport.Heal, message.AppendChanges(wire.AppendUvarint(nil, epoch), confirmed)); err != nil {
		return 0, fmt.Errorf("complete purge epoch=%d: %w", epoch, err)
	}
	return len(confirmed), nil
}

// findTombstones scans from startAt until it has the tombstones of one purge. nextKey is "" at the end of the index.
func (p *Purger) findTombstones(ctx context.Context, startAt string, isOld func(revisioned.Record) bool) (tombstones []revisioned.Change, nextKey string, err error) {
	size := 0
	for {
		startAt, err = p.scanPage(ctx, startAt, func(key string, records []revisioned.Record) {
			if protocol.IsPurgeable(records) && isOld(records[0]) && p.mayPurge(key) {
				p.set.View.ObserveToken(records[0].Revision.Token)
				tombstones = append(tombstones, revisioned.Change{Key: strings.Clone(key), Revision: records[0].Revision})
				size += len(key) + message.RecordOverheadBytes
			}
		})
		isFull := size >= maxPurgeBytes || len(tombstones) >= maxPurgeCount
		if err != nil || startAt == "" || isFull {
			return tombstones, startAt, err
		}
	}
}

// visitInSteps calls visit for each tombstone, and pauses in proportion to the time that this takes.
func visitInSteps(ctx context.Context, tombstones []revisioned.Change, visit func(revisioned.Change) error) error {
	for step := range slices.Chunk(tombstones, tombstonesPerStep) {
		startTime := time.Now()
		for _, tombstone := range step {
			if err := visit(tombstone); err != nil {
				return err
			}
		}
		if !clock.Sleep(ctx, min(pauseFactor*time.Since(startTime), maxPause)) {
			return ctx.Err()
		}
	}
	return nil
}

// confirmTombstone applies protocol.ConfirmsTombstone.
func (p *Purger) confirmTombstone(tombstone revisioned.Change) (bool, error) {
	records, err := p.store.Get(tombstone.Key)
	if err != nil || protocol.ConfirmsTombstone(records, tombstone.Revision) {
		return err == nil, err
	}
	// The sender's mark proves the commit, and this disk's own mark may have been lost.
	if err := p.store.Mark(tombstone.Key, tombstone.Revision); err != nil {
		return false, err
	}
	records, err = p.store.Get(tombstone.Key)
	return protocol.ConfirmsTombstone(records, tombstone.Revision), err
}

// handlePreparePurge replies with one byte per tombstone: 1 if this disk durably holds it marked.
func (p *Purger) handlePreparePurge(c voter.Call, body []byte) error {
	d := wire.NewDecoder(body)
	token := d.Uvarint()
	epoch := d.Uvarint()
	droppedEpoch := d.Uvarint()
	tombstones := message.ReadChanges(d)
	if err := p.voter.CheckRequest(c, d, true); err != nil {
		return err
	}
	p.voter.Serve(c, func() (isHeld []byte, err error) {
		if droppedEpoch != 0 {
			if err := p.checkDropped(droppedEpoch); err != nil {
				return nil, err
			}
		}
		err = visitInSteps(c.Request.Context(), tombstones, func(tombstone revisioned.Change) error {
			holdsTombstone, err := p.confirmTombstone(tombstone)
			if err != nil {
				return err
			}
			isHeld = wire.AppendBool(isHeld, holdsTombstone && p.mayPurge(tombstone.Key))
			if !holdsTombstone {
				p.voter.ScheduleRepair(tombstone.Key)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		if err := p.voter.PreparePurgeEpoch(purgeLockKey, c.Sender, token, epoch); err != nil {
			return nil, err
		}
		// Once the index has the tombstones and the epoch, no damaged log entry can revert the epoch.
		return isHeld, p.store.Checkpoint()
	})
	return nil
}

func (p *Purger) handleCompletePurge(c voter.Call, body []byte) error {
	d := wire.NewDecoder(body)
	epoch, tombstones := d.Uvarint(), message.ReadChanges(d)
	if err := p.voter.CheckRequest(c, d, false); err != nil {
		return err
	}
	p.set.View.Merge(diskset.SetState{PurgeFloor: epoch})
	p.voter.Serve(c, func() ([]byte, error) {
		if err := p.voter.SavePurgeFloor(); err != nil {
			return nil, err
		}
		ctx := c.Request.Context()
		if err := visitInSteps(ctx, tombstones, func(tombstone revisioned.Change) error { return p.voter.RemoveRevisions(ctx, tombstone) }); err != nil {
			return nil, err
		}
		return nil, p.store.Sync(context.Background())
	})
	return nil
}

func (p *Purger) mayPurge(key string) bool {
	role, move, err := p.voter.FindRole(key)
	return err == nil && protocol.MayPurgeSlot(role, move)
}
