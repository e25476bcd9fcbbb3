package heal

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/extent"
	"skerry/internal/storage/disk"
)

const (
	logPageSize = 1024
	// recordCost is the cost of comparing one record, in bytes of shard verification.
	recordCost = 1 << 10
	// extentStepBytes is the work after which the extent stage ends a step at the
	// next record, so that the position is stored and the schedule consulted.
	extentStepBytes = 16 << 20
)

type sweepStage uint8

const (
	stageDone sweepStage = iota
	// stageLog verifies inline shards in physical order.
	stageLog
	// stageRecords compares one page of the index with the peers.
	stageRecords
	// stageExtents verifies the extent shards of that page.
	stageExtents
)

// sweepPass is the position of a sweep.
type sweepPass struct {
	stage       sweepStage
	logPosition uint64
	// The current page is [nextName, pageEnd); an empty end is unbounded.
	nextName, pageEnd string
	// endName bounds a partial sweep. That skips stageLog, and verifies inline
	// shards in stageRecords.
	endName string
	cost    uint64
}

func (p sweepPass) encode() []byte {
	b := wire.AppendUvarint([]byte{byte(p.stage)}, p.logPosition)
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, p.nextName), p.pageEnd), p.endName)
	return wire.AppendUvarint(b, p.cost)
}

func decodePass(d *wire.Decoder) sweepPass {
	return sweepPass{sweepStage(d.Int(int(stageExtents))), d.Uvarint(), d.Text(), d.Text(), d.Text(), d.Uvarint()}
}

// verifier executes the steps of sweeps.
type verifier struct {
	*repairer
	verifiedObjects, verifiedBytes, damagedShards atomic.Uint64
}

// advancePass does one step of pass. After an error, the step can be repeated.
func (v *verifier) advancePass(ctx context.Context, pass *sweepPass) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case pass.stage == stageLog:
		return v.verifyLogPage(ctx, pass)
	case pass.stage == stageRecords:
		return v.verifyRecordPage(ctx, pass)
	default:
		return v.verifyExtentPage(ctx, pass)
	}
}

// verifyIndex covers the blocks that no scan reads: archived changes, superseded rows and cached blocks.
func (v *verifier) verifyIndex(ctx context.Context) error {
	paths, err := v.store.ListIndexTables()
	for index := 0; err == nil && index < len(paths); index++ {
		startTime := time.Now()
		err = cmp.Or(v.store.VerifyIndexTable(paths[index]), ctx.Err())
		v.throttleSince(ctx, startTime)
	}
	return err
}

func (v *verifier) verifyLogPage(ctx context.Context, pass *sweepPass) error {
	if pass.logPosition == 0 {
		if err := v.verifyIndex(ctx); err != nil {
			return err
		}
	}
	defer v.throttleSince(ctx, time.Now())
	names, nextPosition, isDone, err := v.store.ScanLog(pass.logPosition, logPageSize)
	if err == nil {
		err = v.verifyInlineShards(ctx, pass, removeDuplicates(names))
	}
	if err != nil {
		return err
	}
	if pass.logPosition = nextPosition; isDone {
		pass.stage = stageRecords
	}
	return nil
}

func (v *verifier) verifyInlineShards(ctx context.Context, pass *sweepPass, names []string) error {
	var refs []disk.ShardRef
	for _, name := range names {
		versions, err := v.store.Get(name)
		if err != nil {
			return err
		}
		for _, version := range versions {
			refs = append(refs, disk.ShardRef{Key: name, Record: version})
		}
	}
	var unreadable []string
	v.store.ReadShards(ctx, refs, disk.Scrub, func(index int, shard []byte, err error) {
		v.countVerified(pass, int64(len(shard)))
		if err != nil {
			unreadable = append(unreadable, refs[index].Key)
		}
	})
	if len(unreadable) == 0 {
		return nil
	}
	v.damagedShards.Add(uint64(len(unreadable)))
	return v.Replicas.Repair(ctx, v.set, removeDuplicates(unreadable))
}

func (v *verifier) countVerified(pass *sweepPass, size int64) {
	pass.cost += uint64(size)
	v.verifiedBytes.Add(uint64(size))
}

func (v *verifier) verifyRecordPage(ctx context.Context, pass *sweepPass) error {
	defer v.throttleSince(ctx, time.Now())
	pageEnd, err := v.Replicas.Compare(ctx, v.set, pass.nextName)
	if err != nil {
		return err
	}
	isPartial := pass.endName != ""
	if isPartial {
		pageEnd = min(cmp.Or(pageEnd, pass.endName), pass.endName)
	}
	var names, abandoned []string
	err = v.store.Scan(pass.nextName, pageEnd, func(name string, versions []disk.Record) (string, bool) {
		name = strings.Clone(name)
		if names = append(names, name); isAbandoned(versions) {
			abandoned = append(abandoned, name)
		}
		return "", true
	})
	if err == nil && (isPartial || v.store.Stats().LogIncomplete) {
		err = v.verifyInlineShards(ctx, pass, names)
	}
	if err != nil {
		return err
	}
	for _, name := range abandoned {
		// An unresolved version reduces no redundancy, so it does not stop the pass.
		if err := v.resolveUnmarked(ctx, name); err != nil {
			v.Logger.Debug("unmarked version is left for the next sweep", "name", name, "cause", err)
			break
		}
	}
	v.verifiedObjects.Add(uint64(len(names)))
	pass.stage, pass.pageEnd, pass.cost = stageExtents, pageEnd, pass.cost+recordCost*uint64(len(names))
	return ctx.Err()
}

func (v *verifier) verifyExtentPage(ctx context.Context, pass *sweepPass) error {
	var names []string
	err := v.store.Scan(pass.nextName, pass.pageEnd, func(name string, versions []disk.Record) (string, bool) {
		if hasExtents(versions) {
			names = append(names, strings.Clone(name))
		}
		return "", true
	})
	if err != nil {
		return err
	}
	costLimit := pass.cost + extentStepBytes
	for _, name := range names {
		if pass.nextName = name; pass.cost >= costLimit {
			return nil
		}
		if err := v.verifyExtents(ctx, pass, name); err != nil {
			return err
		}
	}
	if pass.stage, pass.nextName = stageRecords, pass.pageEnd; pass.pageEnd == pass.endName {
		pass.stage = stageDone
	}
	return nil
}

// verifyExtents queues the damaged shards of one record for repair.
func (v *verifier) verifyExtents(ctx context.Context, pass *sweepPass, name string) error {
	isQueued := true
	extents, err := v.listExtents(ctx, name)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		isQueued = v.queue.addSuspects(name, suspects{includesAll: true})
	}
	for _, e := range extents {
		size, err := v.Extents.VerifyShard(ctx, v.set, e, v.Pacer.Throttle)
		if v.countVerified(pass, size); extent.IsDamage(err) {
			v.damagedShards.Add(1)
			isQueued = v.queue.addSuspects(name, suspects{ids: []disk.ExtentID{e.ID}}) && isQueued
		} else if err != nil {
			return err
		}
	}
	if !isQueued {
		return fmt.Errorf("record %q is damaged, and the repair queue holds maxQueuedRecords=%d", name, maxQueuedRecords)
	}
	return nil
}
