package fetch

import (
	"errors"
	"fmt"
	"slices"

	"skerry/internal/base/erasure"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
)

// resolveSpans sets the data that has become available, and adds the reads that the rest needs.
func (g *Gatherer) resolveSpans() (isComplete bool) {
	isComplete = true
	for _, next := range g.Spans {
		for index, r := range next.Ranges {
			if next.Err == nil && next.Data[index] == nil {
				next.Data[index], next.Err = g.resolveRange(next, r)
			}
		}
		isPending := next.Err == nil && slices.ContainsFunc(next.Data, func(data []byte) bool { return data == nil })
		isComplete = isComplete && !isPending
	}
	return isComplete
}

// resolveRange returns the bytes of r, or nil while reads that can supply them are pending.
func (g *Gatherer) resolveRange(target *Span, r extent.ShardRange) ([]byte, error) {
	for _, read := range target.reads {
		if read.ShardRange == r && read.isExpected() {
			return read.Data, nil
		}
	}
	e := target.Extent
	sources := target.findSources(r)
	if sources.availableCount >= e.DataShards {
		if !g.isRepair {
			g.fetcher.degradedReads.Add(1)
		}
		shards := sources.data[:e.GetMembers(g.set.DiskCount).Count()]
		decoded, err := g.fetcher.codecs.Get(e).Reconstruct(shards, e.DataShards, r.Index)
		g.buffers = append(g.buffers, decoded)
		return decoded, err
	}
	addedCount := g.addSources(target, r, sources)
	switch {
	case g.waited >= message.QuorumTimeout:
	case addedCount > 0 || sources.hasPending:
		return nil, nil
	case g.waited < g.retryTimeout && slices.ContainsFunc(target.reads, (*shardRead).hasTransientError):
		g.isRetryPending = true
		return nil, nil
	}
	return nil, g.describeFailure(target)
}

// rangeSources summarizes the reads that cover one range.
type rangeSources struct {
	data                [erasure.MaxShards][]byte // by shard index
	availableCount      int
	requested, expected diskset.Mask
	hasPending          bool
}

func (s *Span) findSources(r extent.ShardRange) *rangeSources {
	sources := &rangeSources{}
	for _, read := range s.reads {
		if !read.Covers(r) {
			continue
		}
		sources.requested |= diskset.MaskOf(read.call.position)
		sources.hasPending = sources.hasPending || !read.call.isFinished
		if read.isExpected() {
			sources.expected |= diskset.MaskOf(read.call.position)
		}
		if read.Data != nil && sources.data[read.Index] == nil {
			sources.data[read.Index] = read.Data[r.Offset-read.Offset:][:r.Length]
			sources.availableCount++
		}
	}
	return sources
}

// addSources adds reads until enough shards of r are expected. Disks that appear hung are the last resort.
func (g *Gatherer) addSources(target *Span, r extent.ShardRange, sources *rangeSources) (addedCount int) {
	e := target.Extent
	diskCount := g.set.DiskCount
	candidates := e.GetMembers(diskCount) &^ sources.requested
	if g.isRepair {
		// The shards under repair are absent or corrupt.
		for _, repaired := range target.Ranges {
			candidates &^= diskset.MaskOf(e.FindPosition(repaired.Index, diskCount))
		}
	}
	missingCount := e.DataShards - sources.expected.Count()
	preferred := candidates & g.findPreferredDisks(e)
	if g.policy.class == transport.Small {
		spareCount := min(missingCount/sourcesPerSpare, preferred.Count()-missingCount)
		missingCount += max(0, spareCount)
	}
	for _, tier := range [...]diskset.Mask{preferred, candidates & g.readable &^ preferred, candidates &^ g.readable} {
		for step := 0; step < diskCount && addedCount < missingCount; step++ {
			position := g.sourceOrder[step]
			if tier.Has(position) {
				r.Index = e.FindShardIndex(position, diskCount)
				g.addRead(target, r, position)
				addedCount++
			}
		}
	}
	return addedCount
}

func (g *Gatherer) describeFailure(target *Span) error {
	diskErrors := []error{extent.ErrUnavailable}
	for _, read := range target.reads {
		if !read.call.isFinished {
			diskErrors = append(diskErrors, message.DescribeDiskError(read.call.position, message.ErrDiskTimeout))
		} else if read.Err != nil {
			diskErrors = append(diskErrors, message.DescribeDiskError(read.call.position, read.Err))
		}
	}
	e := target.Extent
	return fmt.Errorf("read %v: set=%d, dataShards=%d: %w", e, g.set.Index, e.DataShards, errors.Join(diskErrors...))
}
