package pack

import (
	"context"
	"slices"
	"strings"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/local"
	"skerry/internal/object/codec"
)

const (
	scanStateName = "pack/position"
	// scanPageSize bounds the records of one index scan.
	scanPageSize = 4096
)

// objectScan is a pass over the local index. It packs in the order of names, because a directory tends to be deleted as a whole.
type objectScan struct {
	*local.Traversal
	// queue is lost in a restart, and then waits for the next pass.
	queue        []codec.PackMember
	pendingBytes int64
	// earliestTime keeps the scan from adding to the load of a restart.
	earliestTime time.Time
	// completedAt and layoutEpoch describe the previous pass.
	completedAt time.Time
	layoutEpoch uint64
}

// RunPackingStep packs the settled objects of one page of the index. One that fails is left to the next pass.
func (p *Packer) RunPackingStep(ctx context.Context) (time.Duration, error) {
	s, epoch := &p.scan, p.Replicas.Sets().Layout.Current().Epoch
	if delay := time.Until(s.earliestTime); delay > 0 {
		return delay, nil
	}
	// A move unpacks its objects, which multiplies their space until the next pass.
	isDue := !s.IsBetweenPasses() || time.Since(s.completedAt) >= p.getPassInterval() || epoch != s.layoutEpoch
	if !isDue || !p.canWritePacks() {
		return p.getPollInterval(), nil
	}
	if s.IsBetweenPasses() {
		s.layoutEpoch = epoch
	}
	err := s.VisitPage(ctx, func(startName string) (string, error) {
		return p.Store.ScanPage(startName, scanPageSize, func(name string, revisions []revisioned.Record) bool {
			p.considerRecord(name, revisions[len(revisions)-1])
			return true
		})
	})
	if err != nil {
		return 0, err
	}
	var swappedBytes int64
	s.queue, swappedBytes, err = p.packMembers(ctx, s.queue, s.IsBetweenPasses())
	s.pendingBytes -= swappedBytes
	if err != nil && ctx.Err() == nil {
		p.Logger.Warn("packing failed and will be retried in the next pass", "cause", err)
	}
	if !s.IsBetweenPasses() {
		p.updateStats(func() { p.counters.PendingBytes = max(p.counters.PendingBytes-swappedBytes, s.pendingBytes) })
		return 0, nil
	}
	p.updateStats(func() { p.counters.PendingBytes = s.pendingBytes })
	s.queue, s.pendingBytes, s.completedAt = nil, 0, time.Now()
	return p.getPollInterval(), nil
}

// canWritePacks requires every disk, because a pack has no spare shard.
func (p *Packer) canWritePacks() bool {
	return p.IsSetComplete() && !p.isRetiring() && p.Packs.CheckFormatVersion() == nil
}

func (p *Packer) isRetiring() bool {
	return p.Replicas.Sets().Layout.Current().Sets[p.Set.Index].State == topology.Retiring
}

// considerRecord queues the version in an object's record or in a row, if this disk should pack it now.
func (p *Packer) considerRecord(name string, newest revisioned.Record) {
	kind := recordname.GetKind(name)
	if newest.Flags&revisioned.HasExtents == 0 || kind != recordname.KindObject && kind != recordname.KindVersion {
		return
	}
	objectName := recordname.FindHead(name)
	if !p.isPreferredHolder(objectName) {
		return
	}
	value, err := record.ParseValue(newest)
	if err != nil || value.Head != nil && value.Head.IsCurrentInRow {
		return
	}
	stored, err := codec.DecodeObject(value)
	if err != nil || !p.canShrink(&stored) || !p.servesAllOf(objectName) {
		return
	}
	member := codec.NewPackMember(strings.Clone(objectName), &stored)
	if slices.Contains(p.scan.queue, member) {
		return // A failed commit has left a row of the current version.
	}
	p.scan.pendingBytes += member.Size
	// A wrong clock only changes when the work is done.
	if time.Since(stored.ModTime) >= p.policy.MinAge {
		p.scan.queue = append(p.scan.queue, member)
	}
}

// canShrink reports whether stored, which was read without its Data, would take less space in a pack.
func (p *Packer) canShrink(stored *codec.ObjectRecord) bool {
	if !stored.HasExtentMap || stored.Size < minMemberBytes || stored.Size > maxMemberBytes {
		return false
	}
	if len(stored.Content) == 0 {
		return true // Faults have split it into so many extents that its extent map is in Data.
	}
	extents, _ := stored.ListExtents()
	return slices.ContainsFunc(extents, func(e extent.Extent) bool { return e.HasExtraParity(p.Set.Geometry) })
}
