package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"skerry/internal/base/fair"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
)

// errSetIncomplete reports a compaction that has to wait.
var errSetIncomplete = errors.New("the compaction of packs needs every disk of a set that is not being retired")

// compaction moves the live members of several packs to new ones.
type compaction struct {
	*Packer
	queue []codec.PackMember
	// drained has the packs whose live members were queued, oldest first.
	drained []drainedPack
	// queuedCount includes the members that have left the queue.
	queuedCount int
	removalErr  error
}

type drainedPack struct {
	auditedPack
	// endCount is queuedCount after the pack's last member.
	endCount int
}

// compactPacks replaces packs. If a new pack fails, those that have not been replaced stay.
func (p *Packer) compactPacks(ctx context.Context, packs []auditedPack) error {
	c := &compaction{Packer: p}
	for index, pack := range packs {
		// The members of a slot that is moving are unpacked in its destination.
		live := slices.DeleteFunc(slices.Clone(pack.Manifest), func(member codec.PackMember) bool {
			return slices.Contains(pack.dead, member) || !p.servesAllOf(member.ObjectName)
		})
		c.queue = append(c.queue, live...)
		c.queuedCount += len(live)
		c.drained = append(c.drained, drainedPack{auditedPack: pack, endCount: c.queuedCount})
		if err := c.advance(ctx, index == len(packs)-1); err != nil {
			return err
		}
	}
	return c.removalErr
}

// advance repacks the queue, and removes the packs that have no member in it. After the last pack, the removal unpacks the few that remain.
func (c *compaction) advance(ctx context.Context, isLast bool) (err error) {
	if c.queue, _, err = c.packMembers(ctx, c.queue, isLast); err != nil {
		return err
	}
	for len(c.drained) > 0 && (isLast || c.drained[0].endCount <= c.queuedCount-len(c.queue)) {
		c.removalErr = cmp.Or(c.removalErr, c.removePack(ctx, c.drained[0].auditedPack))
		c.drained = c.drained[1:]
	}
	return ctx.Err()
}

func (p *Packer) removePack(ctx context.Context, pack auditedPack) error {
	if err := p.Packs.Remove(ctx, pack.Pack, p.newThrottle(ctx)); err != nil {
		return fmt.Errorf("remove pack %x of set=%d: %w", pack.DataID, pack.Set, err)
	}
	p.updateStats(func() {
		p.counters.RemovedCount++
		// The latest audit of the range may have counted fewer dead bytes, or not this pack.
		removed, stats := pack.getStats(), &p.statsByRange[pack.DataID[0]]
		deadBytes := min(stats.DeadBytes, removed.DeadBytes)
		stats.PackCount = max(0, stats.PackCount-1)
		stats.PackedBytes = max(0, stats.PackedBytes-(removed.PackedBytes+removed.DeadBytes-deadBytes))
		stats.DeadBytes -= deadBytes
	})
	return nil
}

// CompactNow replaces each pack of this disk that has the bytes of an object which was deleted before the call. Unless bucket is empty,
// only its keys with keyPrefix count. Garbage collection then removes the extents. reportProgress, unless it is nil, gets counts of packs.
func (p *Packer) CompactNow(ctx context.Context, bucket, keyPrefix string, reportProgress func(doneCount, totalCount int64)) error {
	if p.Packs.CheckFormatVersion() != nil {
		return nil // No pack exists yet.
	}
	ctx = fair.WithOwner(ctx, fair.Move)
	var namePrefix string
	if bucket != "" {
		namePrefix = recordname.FormatObject(bucket, keyPrefix)
	}
	keys, err := p.listOwnPacks(ctx)
	var doneCount int64
	for sample := range slices.Chunk(keys, minSamplePackCount) {
		var selected []auditedPack
		for _, key := range sample {
			pack, packErr := p.findDeadMembers(ctx, key, namePrefix)
			if packErr == nil && len(pack.dead) > 0 {
				selected = append(selected, pack)
			} else if !errors.Is(packErr, record.ErrNotFound) {
				err = cmp.Or(err, packErr)
			}
		}
		if !p.canWritePacks() && slices.ContainsFunc(selected, func(pack auditedPack) bool { return !pack.isEmpty() }) {
			return fmt.Errorf("set=%d: %w", p.Set.Index, errSetIncomplete)
		}
		if err = cmp.Or(p.compactPacks(ctx, selected), err); ctx.Err() != nil {
			return ctx.Err()
		}
		if doneCount += int64(len(sample)); reportProgress != nil {
			reportProgress(doneCount, int64(len(keys)))
		}
	}
	return err
}

// listOwnPacks also finds a pack that is being created, and that the local index may lack.
func (p *Packer) listOwnPacks(ctx context.Context) (keys []record.Key, err error) {
	if err := p.creating.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.creating.Release(1)
	for key, err := range p.Packs.List(ctx, p.Set.Index) {
		if err != nil {
			return nil, err
		}
		if p.isPreferredHolder(key.Name) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// findDeadMembers uses linearizable reads. It returns no dead member unless the name of one has namePrefix.
func (p *Packer) findDeadMembers(ctx context.Context, key record.Key, namePrefix string) (audited auditedPack, err error) {
	p.Pacer.RunStep(ctx, p.Set.Index, func() { audited.Pack, err = p.Packs.Read(ctx, key) })
	if err != nil {
		return audited, err
	}
	var matching, others []codec.PackMember
	for _, member := range audited.Manifest {
		if strings.HasPrefix(member.ObjectName, namePrefix) {
			matching = append(matching, member)
		} else {
			others = append(others, member)
		}
	}
	if audited.dead, err = p.Packs.SelectDeadMembers(ctx, audited.Pack, matching, p.newThrottle(ctx)); err != nil || len(audited.dead) == 0 {
		return audited, err
	}
	others, err = p.Packs.SelectDeadMembers(ctx, audited.Pack, others, p.newThrottle(ctx))
	audited.dead = append(audited.dead, others...)
	return audited, err
}
