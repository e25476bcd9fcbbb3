package object

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"skerry/internal/base/growing"
	"skerry/internal/base/worker"
	"skerry/internal/kv/client"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// StepRunner calls step, which writes keyCount keys of set, when the load of the cluster allows it. It may refuse a step of several keys.
type StepRunner func(ctx context.Context, set, keyCount int, step func(context.Context) error) error

// smallBundleSize is what the admission of a server accepts for hard disks.
const smallBundleSize = 64

// batchDeletion is one call of DeleteObjects. Its slices have an element for each entry.
type batchDeletion struct {
	store    *Store
	bucket   string
	runStep  StepRunner
	entries  []DeleteEntry
	writes   []*client.ClientWrite
	results  []error
	removals *removalGroups
	outages  growing.Array[growing.Array[atomic.Pointer[error]]] // by the sets that a key needs, which differ while it moves
}

// DeleteObjects deletes entries concurrently, in steps of runStep, and returns the result of each.
func (s *Store) DeleteObjects(ctx context.Context, bucket string, entries []DeleteEntry, runStep StepRunner) (results []error, err error) {
	if len(entries) > codec.MaxPageEntries {
		return nil, fmt.Errorf("%w: %d keys, maximum %d", s3error.ErrInvalidRequest, len(entries), codec.MaxPageEntries)
	}
	ctx = s.records.BeginRequest(ctx) // The entries that wait for their turn are as old as the request.
	if _, err := s.buckets.GetBucket(ctx, bucket); err != nil {
		return nil, err
	}
	d := &batchDeletion{store: s, bucket: bucket, runStep: runStep, entries: entries, results: make([]error, len(entries)), removals: groupRemovals(bucket, entries)}
	indexesBySet := map[int][]int{}
	for index, entry := range entries {
		write := s.records.BeginWrite(ctx, s.buckets.NewWriteRules(bucket, entry.Key))
		d.writes = append(d.writes, write)
		if !d.removals.isFollower(index) {
			indexesBySet[write.Key.Set] = append(indexesBySet[write.Key.Set], index)
		}
	}
	worker.RunConcurrently(slices.Sorted(maps.Keys(indexesBySet)), recordio.MaxConcurrency, func(_, set int) {
		worker.RunConcurrently(d.deleteBundle(ctx, set, indexesBySet[set]), recordio.MaxConcurrency, func(_, index int) {
			d.results[index] = runStep(ctx, set, 1, func(ctx context.Context) error { return d.deleteSingleEntry(ctx, index) })
		})
	})
	d.removals.shareResults(d.results)
	return d.results, nil
}

// deleteBundle makes one attempt for the plain deletions among indexes, which are in set. It returns the indexes that have no result yet.
func (d *batchDeletion) deleteBundle(ctx context.Context, set int, indexes []int) (remaining []int) {
	versioning := d.store.buckets.PeekVersioning(d.bucket)
	if versioning.Mode != protocol.VersioningOff {
		return indexes // A delete marker needs its key's lock.
	}
	var bundled []int
	var writes []*client.ClientWrite
	for _, index := range indexes {
		if entry := d.entries[index]; entry == (DeleteEntry{Key: entry.Key}) && codec.ValidateObjectName(d.bucket, entry.Key) == nil {
			bundled, writes = append(bundled, index), append(writes, d.writes[index])
		} else {
			remaining = append(remaining, index)
		}
	}
	var results []client.BundleResult
	if len(bundled) == 0 || d.runStep(ctx, set, len(bundled), func(ctx context.Context) (err error) {
		results, err = d.store.outbox.WriteBundle(ctx, d.bucket, writes, record.Write{Delete: true, Versioning: versioning})
		return err
	}) != nil {
		return append(remaining, d.deleteSmallBundles(ctx, set, bundled)...)
	}
	for position, result := range results {
		switch index := bundled[position]; result.Outcome {
		case protocol.NotApplied:
			remaining = append(remaining, index)
		case protocol.Unknown:
			d.results[index] = result.Err
			d.recordOutage(index, result.Err)
		case protocol.Applied:
		}
	}
	return remaining
}

// deleteSmallBundles is deleteBundle for indexes that were refused as one step.
func (d *batchDeletion) deleteSmallBundles(ctx context.Context, set int, indexes []int) (remaining []int) {
	if len(indexes) <= smallBundleSize {
		return indexes
	}
	for chunk := range slices.Chunk(indexes, smallBundleSize) {
		if d.findOutage(chunk[0]).Load() == nil {
			chunk = d.deleteBundle(ctx, set, chunk)
		}
		remaining = append(remaining, chunk...)
	}
	return remaining
}

func (d *batchDeletion) deleteSingleEntry(ctx context.Context, index int) (err error) {
	// Each further key of an unavailable set would wait for its own timeout.
	if cause := d.findOutage(index).Load(); cause != nil {
		return *cause
	}
	if entry := &d.entries[index]; entry.VersionID == "" {
		err = d.store.deleteEntry(ctx, d.writes[index], d.bucket, entry)
	} else {
		err = d.store.removeEntries(ctx, d.writes[index], d.bucket, d.removals.listMembers(index))
	}
	d.recordOutage(index, err)
	return err
}

func (d *batchDeletion) findOutage(index int) *atomic.Pointer[error] {
	sets := codec.ListKeySets(d.store.layout.Current(), d.bucket, d.entries[index].Key)
	return d.outages.At(sets[0]).At(sets[len(sets)-1])
}

func (d *batchDeletion) recordOutage(index int, err error) {
	if errors.Is(err, record.ErrUnavailable) && !errors.Is(err, record.ErrTooLate) {
		d.findOutage(index).Store(&err)
	}
}
