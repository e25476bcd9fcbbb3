package pack

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/local"
	"skerry/internal/object/codec"
	objectpack "skerry/internal/object/pack"
	"skerry/internal/storage/disk"
)

const (
	auditStateName = "pack/audit"
	// minSamplePackCount packs are compared with each other, to find those whose compaction copies the least.
	minSamplePackCount = 256
	// maxDeadRatio bounds the part of the members' bytes that is dead.
	maxDeadRatio = 0.1
	// lowSpaceRatio is the free part of a disk below which one audit follows the other.
	lowSpaceRatio = 0.05
)

// auditCycle visits each range of packs once per pass. A restart begins a pass at the stored range.
type auditCycle struct {
	nextRange           byte
	remainingRangeCount int
	completedAt         time.Time
}

func resumeAuditCycle(d *local.Disk) auditCycle {
	return auditCycle{nextRange: local.LoadState(d.Store, auditStateName, (*wire.Decoder).Byte), remainingRangeCount: rangeCount}
}

// auditedPack has the members of a pack that seem to be dead.
type auditedPack struct {
	*objectpack.Pack
	dead []codec.PackMember
}

func (a auditedPack) getStats() Stats {
	deadBytes := sumSizes(a.dead)
	return Stats{PackCount: 1, PackedBytes: sumSizes(a.Manifest) - deadBytes, DeadBytes: deadBytes}
}

func (a auditedPack) getDeadRatio() float64 {
	return float64(sumSizes(a.dead)) / float64(sumSizes(a.Manifest))
}

func (a auditedPack) isEmpty() bool { return len(a.dead) == len(a.Manifest) }

// RunCompactionStep finds the dead members of one sample of the disk's packs, and compacts those packs that need it.
func (p *Packer) RunCompactionStep(ctx context.Context) (time.Duration, error) {
	cycle := &p.audit
	if cycle.remainingRangeCount == 0 && (time.Since(cycle.completedAt) >= p.getPassInterval() || p.isRetiring() || p.isSpaceLow()) {
		cycle.remainingRangeCount = rangeCount
	}
	if cycle.remainingRangeCount == 0 {
		return p.getPollInterval(), nil
	}
	if !p.IsVoting() || !p.FindServingDisks().Has(p.Set.Position) {
		return minPassInterval, nil
	}
	firstRange := cycle.nextRange
	var sample []auditedPack
	var auditErr error
	for cycle.remainingRangeCount > 0 && len(sample) < minSamplePackCount && ctx.Err() == nil {
		audited, err := p.auditRange(ctx, cycle.nextRange)
		sample, auditErr = append(sample, audited...), cmp.Or(auditErr, err)
		cycle.nextRange++
		cycle.remainingRangeCount--
	}
	err := cmp.Or(p.compactPacks(ctx, p.selectPacks(sample)), auditErr)
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	if err != nil {
		p.Logger.Warn("the compaction of a pack failed and will be retried in the next pass", "cause", err)
	}
	if cycle.nextRange != firstRange {
		if err := p.SaveState(auditStateName, []byte{cycle.nextRange}); err != nil {
			p.Logger.Debug("the position of the audit of packs was not stored", "cause", err)
		}
	}
	if cycle.remainingRangeCount > 0 {
		return 0, nil
	}
	cycle.completedAt = time.Now()
	return p.getPollInterval(), nil
}

func (p *Packer) isSpaceLow() bool {
	stats := p.Store.Stats()
	return p.Set.IsFull() || float64(stats.FreeBytes) < lowSpaceRatio*float64(stats.CapacityBytes)
}

// auditRange returns the packs of one range for which this disk is responsible, and skips those that fail.
func (p *Packer) auditRange(ctx context.Context, firstByte byte) (audited []auditedPack, err error) {
	const remainingDigits = 2 * (recordname.DataIDSize - 1)
	prefix := recordname.PackRef{Set: p.Set.Index, DataID: [recordname.DataIDSize]byte{firstByte}}.FormatName()
	prefix = prefix[:len(prefix)-remainingDigits]
	if err := p.creating.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.creating.Release(1)
	// A retiring set can be emptied with failed disks. Disks that disagree repeat or delay work, which is safe.
	serving := p.FindServingDisks()
	var names []string
	err = p.Store.Scan(prefix, message.ComputePrefixEnd(prefix), func(name string, revisions []revisioned.Record) (string, bool) {
		isDeleted := len(revisions) == 1 && revisions[0].Flags&revisioned.Tombstone != 0
		if !isDeleted && protocol.SelectHolder(protocol.HashKey(p.Set.Index, name), serving) == p.Set.Position {
			names = append(names, strings.Clone(name))
		}
		return "", true
	})
	var total Stats
	for _, name := range names {
		pack, packErr := p.auditPack(ctx, name)
		if packErr == nil {
			audited, total = append(audited, pack), total.Add(pack.getStats())
		} else if !errors.Is(packErr, record.ErrNotFound) {
			err = cmp.Or(err, packErr)
		}
	}
	p.updateStats(func() { p.statsByRange[firstByte] = total })
	return audited, err
}

// auditPack also closes a pack with a dead member, which stores the time of that discovery.
func (p *Packer) auditPack(ctx context.Context, name string) (audited auditedPack, err error) {
	p.Pacer.RunStep(ctx, p.Set.Index, func() {
		if audited.Pack, err = p.readPack(ctx, name); err == nil {
			audited.dead = slices.DeleteFunc(slices.Clone(audited.Manifest), func(member codec.PackMember) bool { return p.seemsLive(audited.Pack, member) })
		}
	})
	if err != nil || audited.IsClosed || len(audited.dead) == 0 {
		return audited, err
	}
	// The local index may lack the latest swaps.
	if audited.dead, err = p.Packs.SelectDeadMembers(ctx, audited.Pack, audited.dead, p.newThrottle(ctx)); err != nil || len(audited.dead) == 0 {
		return audited, err
	}
	return audited, p.Packs.Close(ctx, audited.Pack)
}

// readPack takes no lock and fills no cache if the local record is marked.
func (p *Packer) readPack(ctx context.Context, name string) (*objectpack.Pack, error) {
	revisions, err := p.Store.Get(name)
	if err != nil {
		return nil, err
	}
	if len(revisions) == 1 && revisions[0].Flags&(revisioned.Marked|revisioned.Tombstone) == revisioned.Marked {
		if value, err := p.Records.ReadRevision(ctx, p.MakeKey(name), revisions[0]); err == nil {
			return objectpack.Decode(name, value)
		}
	}
	return p.Packs.Read(ctx, p.MakeKey(name))
}

// seemsLive reports whether the local records of member reference pack, or cannot be read.
func (p *Packer) seemsLive(pack *objectpack.Pack, member codec.PackMember) bool {
	if p.IsForeign(member.ObjectName) {
		return false
	}
	head, err := p.readLocalState(member.ObjectName)
	value, location := head.LocateVersion(member.VersionID)
	if err == nil && location == record.VersionMayBeInRow {
		var row record.State
		row, err = p.readLocalState(recordname.FormatVersion(member.ObjectName, value.Version.ID))
		value = row.Value
	}
	if err != nil || !value.HasExtents {
		return err != nil
	}
	stored, err := codec.DecodeObject(value)
	return err != nil || pack.IsReferencedBy(&stored)
}

func (p *Packer) readLocalState(name string) (record.State, error) {
	revisions, err := p.Store.Get(name)
	if err != nil || len(revisions) == 0 {
		return record.State{}, err
	}
	state, err := record.DecodeState(revisions[len(revisions)-1])
	if err != nil {
		return record.State{}, err
	}
	return *state, nil
}

// getMaxDeadAge is short for a pack whose shards are in the logs, where they then wait for the compaction of their segments.
func (p *Packer) getMaxDeadAge(pack auditedPack) time.Duration {
	const loggedPackDivisor = 20
	if pack.Extent.ShardSize() <= disk.MaxLoggedExtentSize {
		return p.policy.MaxDeadAge / loggedPackDivisor
	}
	return p.policy.MaxDeadAge
}

// selectPacks returns the packs of sample that are empty or have had a dead member for Policy.MaxDeadAge, and then the
// emptiest others until the dead bytes are within maxDeadRatio.
func (p *Packer) selectPacks(sample []auditedPack) (selected []auditedPack) {
	var total Stats
	for _, pack := range sample {
		total = total.Add(pack.getStats())
	}
	canRepack := p.canWritePacks()
	selectIf := func(isNeeded func(auditedPack) bool) {
		sample = slices.DeleteFunc(sample, func(pack auditedPack) bool {
			isSelected := len(pack.dead) > 0 && (canRepack || pack.isEmpty()) && isNeeded(pack)
			if isSelected {
				selected = append(selected, pack)
				total.DeadBytes -= pack.getStats().DeadBytes
			}
			return isSelected
		})
	}
	slices.SortStableFunc(sample, func(first, second auditedPack) int { return cmp.Compare(second.getDeadRatio(), first.getDeadRatio()) })
	now := p.Records.GetSetTime(p.Set.Index)
	selectIf(func(pack auditedPack) bool {
		return pack.isEmpty() || pack.IsClosed && now.Sub(pack.ModTime) >= p.getMaxDeadAge(pack)
	})
	deadRatio := maxDeadRatio
	if p.Set.IsFull() {
		deadRatio = 0 // Otherwise the deletion of a few objects would free nothing.
	}
	selectIf(func(auditedPack) bool {
		return float64(total.DeadBytes) > deadRatio*float64(total.DeadBytes+total.PackedBytes)
	})
	return selected
}
