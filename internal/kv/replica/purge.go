package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/storage/disk"
)

const (
	// purgeLockKey has no record. Its write lock admits one purge at a time.
	purgeLockKey = "!purge"
	// maxPurgeBytes bounds the keys of one purge, which travel in one message.
	maxPurgeBytes = 8 << 20
)

// Purge removes committed tombstones that isOld accepts from every disk of set.
// Package protocol describes its two phases.
func (s *Service) Purge(ctx context.Context, set int, isOld func(disk.Record) bool) (purgedCount int, err error) {
	r, err := s.findVotingReplica(set)
	if err != nil {
		return 0, err
	}
	tombstones, err := r.findTombstones(isOld)
	if err != nil || len(tombstones) == 0 {
		return 0, err
	}
	return r.runPurge(ctx, tombstones, 0)
}

// runPurge also requires, unless droppedEpoch is 0, that each disk has dropped the slots that had left by that layout epoch.
func (r *replica) runPurge(ctx context.Context, tombstones []disk.Change, droppedEpoch uint64) (purgedCount int, err error) {
	all := r.set.AllPositions()
	token := r.set.View.AllocateToken(r.set.Transport.Self())
	askAll := func(method transport.Method, class transport.Class, request []byte) (*quorum.Replies, error) {
		return r.set.Gather(ctx, quorum.GatherPlan{
			Class: class, Method: method, Targets: all, BuildRequest: func(int) []byte { return request },
			IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted == all },
		})
	}
	defer r.set.Notify(all, rpc.ReleaseLock, wire.AppendString(r.set.AppendPrefix(nil), purgeLockKey), false)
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
	var confirmed []disk.Change
	for index, tombstone := range tombstones {
		isEverywhere := true
		for _, isHeld := range prepared.Bodies[:r.set.DiskCount] {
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

func (r *replica) findTombstones(isOld func(disk.Record) bool) (tombstones []disk.Change, err error) {
	size := 0
	err = r.store.Scan("", "", func(key string, records []disk.Record) (string, bool) {
		if protocol.IsPurgeable(records) && isOld(records[0]) && r.mayPurge(key) {
			r.set.View.ObserveToken(records[0].Version.Token)
			tombstones = append(tombstones, disk.Change{Key: strings.Clone(key), Version: records[0].Version})
			size += len(key) + message.RecordOverheadBytes
		}
		return "", size < maxPurgeBytes
	})
	return tombstones, err
}

// handlePreparePurge replies with one byte per tombstone: 1 if this disk durably holds it marked.
func (r *replica) handlePreparePurge(c call, body []byte) error {
	d := wire.NewDecoder(body)
	token := d.Uvarint()
	epoch := d.Uvarint()
	droppedEpoch := d.Uvarint()
	tombstones := message.ReadChanges(d)
	table, err := r.getTable(c, d, true)
	if err != nil {
		return err
	}
	r.serve(c, func() (isHeld []byte, err error) {
		if droppedEpoch != 0 {
			if err := r.checkDropped(droppedEpoch); err != nil {
				return nil, err
			}
		}
		for _, tombstone := range tombstones {
			// The sender's mark proves the commit, and this disk's own mark may have been lost.
			markErr := r.store.Mark(tombstone.Key, tombstone.Version)
			records, err := r.store.Get(tombstone.Key)
			if err = errors.Join(err, markErr); err != nil {
				return nil, err
			}
			holdsTombstone := protocol.ConfirmsTombstone(records, tombstone.Version)
			isHeld = wire.AppendBool(isHeld, holdsTombstone && r.mayPurge(tombstone.Key))
			if !holdsTombstone {
				r.scheduleRepair(tombstone.Key)
			}
		}
		err = table.AcceptWrite(purgeLockKey, c.sender, disk.Version{Token: token}, func() error {
			return r.updateMembership(func() error {
				if r.checkCurrent() != nil || epoch <= r.purgeEpoch.Load() {
					return errcode.Fenced
				}
				r.purgeEpoch.Store(epoch)
				return nil
			})
		})
		if err != nil {
			return nil, err
		}
		// Once the index has the tombstones and the epoch, no damaged log entry can revert the epoch.
		return isHeld, r.store.Checkpoint()
	})
	return nil
}

func (r *replica) handleCompletePurge(c call, body []byte) error {
	d := wire.NewDecoder(body)
	epoch, tombstones := d.Uvarint(), message.ReadChanges(d)
	if _, err := r.getTable(c, d, false); err != nil {
		return err
	}
	r.set.View.Merge(quorum.SetState{PurgeFloor: epoch})
	r.serve(c, func() ([]byte, error) {
		if err := r.updateMembership(r.checkCurrent); err != nil {
			return nil, err
		}
		for _, tombstone := range tombstones {
			if err := r.removeVersions(context.Background(), tombstone); err != nil {
				return nil, err
			}
		}
		return nil, r.store.Sync(context.Background())
	})
	return nil
}

// removeVersions removes the versions of a key up to newest. The disk must have joined.
func (r *replica) removeVersions(ctx context.Context, newest disk.Change) error {
	table := r.table.Load()
	err := r.changeCopy(ctx, table, newest.Key, newest.Version, func() error { return r.store.Remove(newest.Key, newest.Version) })
	if err == nil {
		table.Unload(newest.Key, newest.Version)
	}
	return err
}
