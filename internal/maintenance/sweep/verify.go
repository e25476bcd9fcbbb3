package sweep

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"skerry/internal/extent"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/pace"
	"skerry/internal/maintenance/repair"
	"skerry/internal/storage/disk"
)

const (
	// recordCost is the cost of comparing one record, in bytes of shard verification.
	recordCost = 1 << 10
	// stepBytes is the amount of verified data after which a step ends, so that
	// the position is stored and the schedule consulted.
	stepBytes = 64 << 20
	// lateDutyFactor raises the duty cycle of a late pass. A full disk of 20 TB needs about 15% of its time for the default cycle.
	lateDutyFactor = 3
)

type stage uint8

const (
	stageDone stage = iota
	// stageLog verifies the index files, and then inline shards in physical order.
	stageLog
	// stageRecords compares one page of the index with the peers.
	stageRecords
	// stageExtents checks that the disk has the extent shards of that page.
	stageExtents
	// stageShards verifies all extent shards in physical order, after the last page.
	stageShards
)

// pass is the position of a sweep.
type pass struct {
	stage       stage
	logPosition uint64
	// The current page is [nextName, pageEnd); an empty end is unbounded.
	nextName, pageEnd string
	// endName bounds a partial sweep. That has only stageRecords and stageExtents,
	// which then verify the shards in key order.
	endName     string
	shardCursor string
	cost        uint64
	// isLate means that a scheduled pass is far behind its schedule. It is not stored.
	isLate bool
	// verifiedPacks belongs to a partial sweep, and is not stored.
	verifiedPacks *nameSet
}

type nameSet map[string]bool

func (p *pass) isPartial() bool { return p.endName != "" }

// verifier executes the steps of sweeps. It reports each damaged or unreadable item
// and moves on, so a step fails only while the disk or its set is unavailable.
type verifier struct {
	*local.Disk
	repairer                                      *repair.Repairer
	verifiedObjects, verifiedBytes, damagedShards atomic.Uint64
}

// advancePass does one step of p. After an error, the step can be repeated.
func (v *verifier) advancePass(ctx context.Context, p *pass) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	switch p.stage {
	case stageLog:
		return v.verifyLogPage(ctx, p)
	case stageRecords:
		return v.verifyRecordPage(ctx, p)
	case stageExtents:
		return v.verifyExtentPage(ctx, p)
	default:
		return v.verifyShardPage(ctx, p)
	}
}

func (v *verifier) throttleStep(step pace.Step, p *pass) {
	step.ThrottleToShare(func() float64 {
		dutyCycle := v.Pacer.DutyCycle(v.Set.Index)
		if p.isLate && v.Store.IsRotating() {
			return min(lateDutyFactor*dutyCycle, v.Pacer.Status().MaxDutyCycle)
		}
		return dutyCycle
	})
}

// verifyIndex covers the blocks that no scan reads: archived changes, superseded rows and cached blocks.
func (v *verifier) verifyIndex(ctx context.Context, p *pass) error {
	paths, err := v.Store.ListIndexTables()
	for index := 0; err == nil && index < len(paths); index++ {
		step := v.BeginStep(ctx)
		err = cmp.Or(v.Store.VerifyIndexTable(paths[index]), ctx.Err())
		v.throttleStep(step, p)
	}
	return err
}

func (v *verifier) verifyLogPage(ctx context.Context, p *pass) error {
	if p.logPosition == 0 {
		if err := v.verifyIndex(ctx, p); err != nil {
			return err
		}
	}
	defer v.throttleStep(v.BeginStep(ctx), p)
	result, err := v.Store.VerifyLog(ctx, p.logPosition, stepBytes)
	if err == nil {
		err = v.verifyInlineShards(ctx, p, local.RemoveDuplicates(result.SuspectKeys))
	}
	if err != nil {
		return err
	}
	v.countVerified(p, result.VerifiedBytes)
	p.logPosition = result.NextPosition
	if result.IsDone {
		p.stage = stageRecords
	}
	return nil
}

func (v *verifier) verifyInlineShards(ctx context.Context, p *pass, names []string) error {
	var refs []disk.ShardRef
	for _, name := range names {
		revisions, err := v.Store.Get(name)
		if err != nil {
			return err
		}
		for _, revision := range revisions {
			refs = append(refs, disk.ShardRef{Key: name, Record: revision})
		}
	}
	var unreadable []string
	v.Store.ReadShards(ctx, refs, disk.Sweep, func(index int, shard []byte, err error) {
		v.countVerified(p, int64(len(shard)))
		if err != nil {
			unreadable = append(unreadable, refs[index].Key)
		}
	})
	if ctx.Err() != nil || len(unreadable) == 0 {
		return ctx.Err()
	}
	v.damagedShards.Add(uint64(len(unreadable)))
	return v.Replicas.Repair(ctx, v.Set.Index, local.RemoveDuplicates(unreadable))
}

func (v *verifier) countVerified(p *pass, size int64) {
	p.cost += uint64(size)
	v.verifiedBytes.Add(uint64(size))
}

func (v *verifier) verifyRecordPage(ctx context.Context, p *pass) error {
	defer v.throttleStep(v.BeginStep(ctx), p)
	pageEnd, err := v.Replicas.Compare(ctx, v.Set.Index, p.nextName)
	if err != nil {
		return err
	}
	if p.isPartial() {
		pageEnd = min(cmp.Or(pageEnd, p.endName), p.endName)
	}
	var names, abandoned []string
	err = v.Store.Scan(p.nextName, pageEnd, func(name string, revisions []revisioned.Record) (string, bool) {
		name = strings.Clone(name)
		names = append(names, name)
		if repair.IsAbandoned(revisions) {
			abandoned = append(abandoned, name)
		} else if rowName, isStray := v.FindStrayRow(name, revisions); isStray {
			abandoned = append(abandoned, rowName)
		}
		return "", true
	})
	if err == nil && p.isPartial() {
		err = v.verifyInlineShards(ctx, p, names)
	}
	if err != nil {
		return err
	}
	v.repairer.RecoverRecords(ctx, abandoned)
	v.verifiedObjects.Add(uint64(len(names)))
	p.stage = stageExtents
	p.pageEnd = pageEnd
	p.cost += recordCost * uint64(len(names))
	return ctx.Err()
}

// listRecordsWithExtents returns those of the current page in log order, in which their extent maps are
// neighbours on the peers too.
func (v *verifier) listRecordsWithExtents(p *pass) ([]string, error) {
	positions := map[string]uint64{}
	err := v.Store.Scan(p.nextName, p.pageEnd, func(name string, revisions []revisioned.Record) (string, bool) {
		if local.HasExtents(revisions) {
			positions[strings.Clone(name)] = revisions[0].Location.Position
		}
		return "", true
	})
	return slices.SortedFunc(maps.Keys(positions), func(a, b string) int { return cmp.Compare(positions[a], positions[b]) }), err
}

func (v *verifier) verifyExtentPage(ctx context.Context, p *pass) error {
	names, err := v.listRecordsWithExtents(p)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(names, local.ExtentMapBatchSize) {
		step := v.BeginStep(ctx)
		extentMaps := v.ReadExtentMaps(ctx, batch)
		v.throttleStep(step, p)
		for index, name := range batch {
			if err := v.verifyExtents(ctx, p, name, extentMaps[index]); err != nil {
				return err
			}
			if err := v.verifyPacks(ctx, p, extentMaps[index].PackNames); err != nil {
				return err
			}
		}
	}
	p.nextName = p.pageEnd
	switch {
	case p.pageEnd != p.endName:
		p.stage = stageRecords
	case p.isPartial():
		p.stage = stageDone
	default:
		p.stage = stageShards
	}
	return nil
}

// verifyPacks lets a partial sweep cover its packed objects. A full one reaches the records of the packs by itself.
func (v *verifier) verifyPacks(ctx context.Context, p *pass, names []string) error {
	// The members of a pack are mostly neighbours, so forgetting the packs repeats little.
	const maxVerifiedPackCount = 1 << 16
	if !p.isPartial() || len(names) == 0 {
		return nil
	}
	if p.verifiedPacks == nil || len(*p.verifiedPacks) >= maxVerifiedPackCount {
		p.verifiedPacks = &nameSet{}
	}
	for _, name := range names {
		if (*p.verifiedPacks)[name] {
			continue
		}
		if err := v.verifyExtents(ctx, p, name, v.ReadExtentMaps(ctx, []string{name})[0]); err != nil {
			return err
		}
		(*p.verifiedPacks)[name] = true
	}
	return nil
}

// verifyExtents reports the shards of one record that are damaged or cannot be checked.
func (v *verifier) verifyExtents(ctx context.Context, p *pass, name string, extentMap local.ExtentMap) error {
	failed := repairqueue.Selection{IncludesAll: extentMap.Err != nil}
	for _, e := range extentMap.Extents {
		err := v.checkShard(ctx, p, e)
		if extent.IsDamage(err) {
			v.damagedShards.Add(1)
		}
		if err != nil {
			failed.IDs = append(failed.IDs, e.ID)
		}
	}
	if ctx.Err() != nil || !failed.IncludesAll && len(failed.IDs) == 0 && extentMap.SizeErr == nil {
		return ctx.Err()
	}
	return v.repairer.ReportExtents(ctx, name, failed)
}

func (v *verifier) checkShard(ctx context.Context, p *pass, e extent.Extent) error {
	if !p.isPartial() {
		return v.Shards().CheckShard(e)
	}
	size, err := v.Shards().VerifyShard(ctx, e, func(ctx context.Context, worked time.Duration) {
		v.Pacer.Throttle(ctx, v.Set.Index, worked)
	})
	v.countVerified(p, size)
	return err
}

func (v *verifier) verifyShardPage(ctx context.Context, p *pass) error {
	defer v.throttleStep(v.BeginStep(ctx), p)
	result, err := v.Shards().VerifyShards(ctx, p.shardCursor, stepBytes)
	if err != nil {
		return err
	}
	for _, shard := range result.Damaged {
		for _, name := range v.ListReferrers(shard) {
			if err := v.repairer.ReportExtents(ctx, name, repairqueue.SelectOne(shard.ID)); err != nil {
				return err
			}
		}
	}
	v.damagedShards.Add(uint64(len(result.Damaged)))
	v.countVerified(p, result.VerifiedBytes)
	p.shardCursor = result.NextCursor
	if p.shardCursor == "" {
		p.stage = stageDone
	}
	return nil
}
