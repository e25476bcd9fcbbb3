package rebalance

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"skerry/internal/base/worker"
	"skerry/internal/kv/record"
	"skerry/internal/object/reference"
	"skerry/internal/storage/disk"
)

// chunkSize records have their bodies read together, from the same few disks.
const chunkSize = 128

// movedRecord is a record on its way to the destination.
type movedRecord struct {
	name            string
	body            record.KnownData
	needsRelocation bool
	err             error
}

// moveRecords imports records and then copies their extents. It fails only if none should be moved now.
func (p *importPass) moveRecords(ctx context.Context, names []string) error {
	limits := p.selectLimits()
	records := make([]*movedRecord, len(names))
	for index, name := range names {
		records[index] = &movedRecord{name: name}
	}
	chunks := slices.Collect(slices.Chunk(records, chunkSize))
	worker.RunConcurrently(chunks, limits.chunkConcurrency, func(_ int, chunk []*movedRecord) { p.importChunk(ctx, chunk) })
	if err := cmp.Or(p.relocateRecords(ctx, records, limits), ctx.Err()); err != nil {
		return err
	}
	for _, moved := range records {
		if moved.err != nil {
			p.skipped.addFailure(moved.name, moved.err)
		}
	}
	return nil
}

func (p *importPass) importChunk(ctx context.Context, chunk []*movedRecord) {
	p.admitImports(ctx, len(chunk))
	p.fetchBodies(ctx, chunk)
	for len(chunk) > 0 {
		batch := chunk[:min(len(chunk), p.selectBatchSize())]
		chunk = chunk[len(batch):]
		step := p.BeginStep(ctx)
		worker.RunConcurrently(batch, len(batch), func(_ int, moved *movedRecord) {
			moved.needsRelocation, moved.err = p.References.ImportRecord(ctx, moved.name, moved.body)
			moved.body = record.KnownData{}
		})
		if slices.ContainsFunc(batch, func(moved *movedRecord) bool { return moved.err == nil }) {
			p.progress.recordActivity()
			p.throttleImports(ctx, len(batch), step)
		}
	}
}

// fetchBodies spares the holders of the destination a seek for each import. They read any body that it lacks.
func (p *importPass) fetchBodies(ctx context.Context, chunk []*movedRecord) {
	var fetched []*movedRecord
	var revisions []disk.ShardRef
	for _, moved := range chunk {
		if stored, _ := p.Store.Get(moved.name); len(stored) > 0 && stored[len(stored)-1].ShardSize > 0 {
			fetched = append(fetched, moved)
			revisions = append(revisions, disk.ShardRef{Key: moved.name, Record: stored[len(stored)-1]})
		}
	}
	for index, body := range p.Replicas.FetchBodies(ctx, p.Set.Index, revisions) {
		if value, err := record.ParseValue(revisions[index].Record); err == nil && len(body) >= value.GetStoredSize() {
			fetched[index].body = record.KnownData{Revision: value.Revision, Data: body[:value.GetStoredSize()]}
		}
	}
}

// relocateRecords checks the sets before each record, because large objects make a page last for hours.
func (p *importPass) relocateRecords(ctx context.Context, records []*movedRecord, limits passLimits) error {
	var streamBytes *semaphore.Weighted
	if limits.streamBytes > 0 {
		streamBytes = semaphore.NewWeighted(limits.streamBytes)
	}
	var relocations errgroup.Group
	relocations.SetLimit(limits.relocationConcurrency)
	for _, moved := range records {
		if moved.err != nil || !moved.needsRelocation {
			continue
		}
		relocations.Go(func() error {
			if err := p.checkReport(p.Replicas.Sets().Layout.Current(), p.move.Destination, p.destinationReport.Load()); err != nil {
				return err
			}
			return p.relocateRecord(ctx, moved, p.newCopyThrottle(ctx, limits), streamBytes)
		})
	}
	return relocations.Wait()
}

// relocateRecord fails only if the destination runs out of space, for which one object can suffice.
func (p *importPass) relocateRecord(ctx context.Context, moved *movedRecord, throttleCopy reference.AdmitCopy, streamBytes *semaphore.Weighted) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	admitCopy := func(ctx context.Context, size int64) {
		throttleCopy(ctx, size)
		if err := checkSpace(p.move.Destination, p.destinationReport.Load()); err != nil {
			cancel(err)
		}
	}
	if moved.err = p.References.RelocateRecord(ctx, moved.name, admitCopy, streamBytes); moved.err != nil {
		return context.Cause(ctx)
	}
	throttleCopy(ctx, 0) // for the last piece
	return nil
}
