package extent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/erasure"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
)

// gatherer obtains shard ranges of one extent. It reads each range from its own
// shard, and decodes it from other shards when that read fails or is late.
type gatherer struct {
	service *Service
	set     int
	extent  Extent
	policy  *readPolicy
	reads   []*shardRead
	results chan readResult
}

// shardRead is one request to a disk. Only the gatherer's goroutine modifies it.
type shardRead struct {
	shardRange
	startedAt      time.Time
	finished, late bool
	returned       bool // data belongs to the gatherer's caller
	data           []byte
	err            error
}

type readResult struct {
	read *shardRead
	data []byte
	err  error
}

// gatherRanges returns the bytes of each range, in buffers from buffer.Get. With
// the healing policy it always decodes, because the ranges' own shard is suspect.
func (s *Service) gatherRanges(ctx context.Context, set int, e Extent, policy *readPolicy, ranges []shardRange) ([][]byte, error) {
	readContext, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	g := &gatherer{service: s, set: set, extent: e, policy: policy, results: make(chan readResult, len(ranges))}
	defer g.releaseBuffers()
	for _, r := range ranges {
		if !g.isHealing() && s.isReadable(set, g.findPosition(r)) {
			g.startRead(readContext, r)
		} else if !g.isHealing() && s.sets[set].Health[g.findPosition(r)].IsSlow() && s.isResponsive(set, g.findPosition(r)) {
			g.startRead(readContext, r) // races with the decoding, to detect the disk's recovery
			g.reads[len(g.reads)-1].late = true
		}
	}
	hedgeDelay := policy.computeHedgeDelay()
	timer := time.NewTimer(min(hedgeDelay, pollInterval))
	defer timer.Stop()
	output := make([][]byte, len(ranges))
	for {
		complete, err := g.resolveRanges(readContext, ranges, output)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err != nil {
			return nil, err
		}
		if complete {
			g.recordRaces()
			return output, nil
		}
		if readContext.Err() != nil {
			return nil, g.describeFailure()
		}
		select {
		case result := <-g.results:
			result.read.finished, result.read.data, result.read.err = true, result.data, result.err
		case <-timer.C:
			if len(g.results) == 0 {
				g.markLateReads(hedgeDelay)
			}
			timer.Reset(min(hedgeDelay, pollInterval))
		case <-readContext.Done():
		}
	}
}

func (g *gatherer) isHealing() bool { return g.policy.class == transport.Heal }

func (g *gatherer) findPosition(r shardRange) int {
	return g.extent.findPosition(r.index, g.service.geometry.DiskCount)
}

func (g *gatherer) recordRaces() {
	for _, read := range g.reads {
		health := &g.service.sets[g.set].Health[g.findPosition(read.shardRange)]
		if read.finished {
			health.RecordTimelyRead()
		} else if read.late {
			health.RecordLostRace()
		}
	}
}

func (g *gatherer) releaseBuffers() {
	for _, read := range g.reads {
		if !read.returned {
			buffer.Put(read.data)
		}
	}
}

func (g *gatherer) startRead(ctx context.Context, r shardRange) {
	read := &shardRead{shardRange: r, startedAt: time.Now()}
	g.reads = append(g.reads, read)
	request := wire.AppendInt(wire.AppendInt(g.service.newExtentRequest(g.set, g.extent), r.offset), r.length)
	g.service.workers.Go(func() {
		data, err := g.service.callDisk(ctx, g.set, g.findPosition(r), g.policy.class, methodRead, request)
		if err == nil && len(data) != r.length {
			data, err = nil, fmt.Errorf("reply has size=%d, expected %d: %w", len(data), r.length, wire.ErrMalformed)
		}
		if err == nil {
			g.policy.latency.AddSample(time.Since(read.startedAt))
			g.service.sets[g.set].Hedges.CreditRequests(1)
		}
		select {
		case g.results <- readResult{read: read, data: data, err: err}:
		case <-ctx.Done():
			buffer.Put(data)
		}
	})
}

// markLateReads hedges within the budget, and regardless of it for a stalled disk.
func (g *gatherer) markLateReads(hedgeDelay time.Duration) {
	s := g.service
	for _, read := range g.reads {
		if read.finished || read.late {
			continue
		}
		age, position := time.Since(read.startedAt), g.findPosition(read.shardRange)
		stalled := age >= stallTimeout+2*hedgeDelay
		if stalled && !g.isHealing() {
			s.sets[g.set].Health[position].RecordStall()
		}
		read.late = stalled || !s.isReadable(g.set, position) ||
			age >= hedgeDelay && s.sets[g.set].Hedges.TrySpend(g.extent.DataShards)
		if read.late {
			s.counters.hedgedReads.Add(1)
		}
	}
}

// resolveRanges fills the elements of output that have become available.
func (g *gatherer) resolveRanges(ctx context.Context, ranges []shardRange, output [][]byte) (complete bool, err error) {
	complete = true
	for index, r := range ranges {
		if output[index] == nil {
			if output[index], err = g.resolveRange(ctx, r); err != nil {
				return false, err
			}
		}
		complete = complete && output[index] != nil
	}
	return complete, nil
}

// resolveRange returns the bytes of r, or nil while reads that can supply them are pending.
func (g *gatherer) resolveRange(ctx context.Context, r shardRange) ([]byte, error) {
	for _, read := range g.reads {
		if read.shardRange == r && (read.data != nil || !read.finished && !read.late) {
			read.returned = read.data != nil
			return read.data, nil
		}
	}
	sources := g.surveySources(r)
	if sources.availableCount >= g.extent.DataShards {
		if !g.isHealing() {
			g.service.counters.degradedReads.Add(1)
		}
		return g.service.codec.Reconstruct(sources.data[:g.service.geometry.DiskCount], g.extent.DataShards, r.index)
	}
	if startedCount := g.addSources(ctx, r, sources); startedCount == 0 && !sources.hasPending {
		return nil, g.describeFailure()
	}
	return nil, nil
}

// sourceSurvey summarizes the reads that cover one range, by shard index.
type sourceSurvey struct {
	data                [erasure.MaxShards][]byte
	requested, expected [erasure.MaxShards]bool // expected: available, or pending and not late
	availableCount      int
	expectedCount       int
	hasPending          bool
}

func (g *gatherer) surveySources(r shardRange) *sourceSurvey {
	survey := &sourceSurvey{}
	survey.requested[r.index] = g.isHealing()
	for _, read := range g.reads {
		if !read.covers(r) {
			continue
		}
		survey.requested[read.index] = true
		survey.hasPending = survey.hasPending || !read.finished
		if read.data != nil && survey.data[read.index] == nil {
			survey.data[read.index] = read.data[r.offset-read.offset:][:r.length]
			survey.availableCount++
		}
		if (read.data != nil || !read.finished && !read.late) && !survey.expected[read.index] {
			survey.expected[read.index] = true
			survey.expectedCount++
		}
	}
	return survey
}

// addSources starts reads until enough shards of r are expected. A random first
// shard spreads the load. Disks that appear stalled are the last resort.
func (g *gatherer) addSources(ctx context.Context, r shardRange, survey *sourceSurvey) (startedCount int) {
	diskCount := g.service.geometry.DiskCount
	firstIndex := rand.IntN(diskCount)
	for _, requireReadable := range [...]bool{true, false} {
		for step := 0; step < diskCount && survey.expectedCount+startedCount < g.extent.DataShards; step++ {
			r.index = (firstIndex + step) % diskCount
			if survey.requested[r.index] || requireReadable && !g.service.isReadable(g.set, g.findPosition(r)) {
				continue
			}
			survey.requested[r.index] = true
			g.startRead(ctx, r)
			startedCount++
		}
	}
	return startedCount
}

func (g *gatherer) describeFailure() error {
	diskErrors := []error{ErrUnavailable}
	for _, read := range g.reads {
		if !read.finished {
			diskErrors = append(diskErrors, describeDiskError(g.findPosition(read.shardRange), errStalled))
		} else if read.err != nil {
			diskErrors = append(diskErrors, describeDiskError(g.findPosition(read.shardRange), read.err))
		}
	}
	return fmt.Errorf("read %v: set=%d, dataShards=%d: %w", g.extent, g.set, g.extent.DataShards, errors.Join(diskErrors...))
}
