package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/base/erasure"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

const (
	// A small range that is decoded waits for the slowest of its sources. One spare read for
	// each sourcesPerSpare of them removes most of that tail.
	sourcesPerSpare = 6
	// readRetryInterval separates the attempts to read from servers that are not connected.
	readRetryInterval = 200 * time.Millisecond
)

// span is a list of shard ranges within one stripe. They share their sources when they are decoded.
type span struct {
	extent Extent
	ranges []shardRange

	// A gatherer sets err, or else an element of data for each range.
	data  [][]byte
	err   error
	reads []*shardRead
}

// shardRead is the request for one range of one shard.
type shardRead struct {
	shardRange
	extent *Extent
	call   *diskCall
	data   []byte
	err    error
}

// isExpected reports whether the data has arrived, or is likely to arrive in time.
func (r *shardRead) isExpected() bool { return r.data != nil || !r.call.isFinished && !r.call.isLate }

func (r *shardRead) isMissing() bool { return errors.Is(r.err, disk.ErrNotFound) }

// diskCall is one message with reads for one disk, which serves adjacent ones with one seek.
type diskCall struct {
	position           int
	reads              []*shardRead
	startedAt          time.Time
	isFinished, isLate bool
}

type callResult struct {
	call  *diskCall
	reply []byte
	err   error
}

// gatherer obtains the ranges of spans. It reads each range from its own shard, and decodes it from
// other shards when that read fails or is late. With the healing policy it always decodes. Only the
// goroutine that calls run modifies it.
type gatherer struct {
	service *Service
	set     *quorum.Set
	policy  *readPolicy
	spans   []*span
	// retryTimeout is how long a span that lacks sources waits for connections or for busy disks.
	retryTimeout time.Duration

	// buffers holds the memory of the spans' data.
	buffers [][]byte
	// sourceOrder lists the positions by preference. It is the same for all spans, so that their reads share calls.
	sourceOrder [quorum.MaxDiskCount]int
	readable    quorum.Mask
	unsent      [quorum.MaxDiskCount]*diskCall
	calls       []*diskCall
	results     chan callResult
	// waited advances with timer ticks, so that a pause of this process is not blamed on the disks.
	waited, nextRetry time.Duration
	isRetryPending    bool
}

// run returns when each span has its data or an error. It fails only if ctx ends.
func (g *gatherer) run(ctx context.Context) error {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel() // removes the reads that nobody awaits from the disks' queues
	g.orderSources()
	g.readable = g.set.ReadablePositions()
	g.results = make(chan callResult, len(g.spans[0].ranges))
	for _, next := range g.spans {
		next.data = make([][]byte, len(next.ranges))
		g.addDirectReads(next)
	}
	hedgeDelay := g.policy.computeHedgeDelay(g.service.hasRotatingDisks(g.set.Index))
	timer := time.NewTimer(min(hedgeDelay, pollInterval))
	defer timer.Stop()
	for ctx.Err() == nil && !g.resolveSpans() {
		g.sendCalls(callContext)
		select {
		case result := <-g.results:
			g.finishCall(result)
		case <-timer.C:
			g.waited += min(hedgeDelay, pollInterval)
			if len(g.results) == 0 {
				g.readable = g.set.ReadablePositions()
				g.markLateCalls(hedgeDelay)
				g.retryTransientFailures()
			}
			timer.Reset(min(hedgeDelay, pollInterval))
		case <-ctx.Done():
		}
	}
	if ctx.Err() == nil && !g.isHealing() {
		g.recordRaces()
	}
	return ctx.Err()
}

// releaseBuffers invalidates the data of all spans.
func (g *gatherer) releaseBuffers() {
	for _, data := range g.buffers {
		buffer.Put(data)
	}
	g.buffers = nil
}

func (g *gatherer) isHealing() bool { return g.policy.class == transport.Heal }

// orderSources starts at a random position, to spread the load. A rebuild advances at the rate of its
// busiest source, so it prefers the disks on which it has the fewest calls outstanding.
//
// Another disk that is being rebuilt has the fewest, because it refuses at once. It comes last: each
// refusal makes it repair that shard out of order, at the cost of a seek on every source.
func (g *gatherer) orderSources() {
	order := g.sourceOrder[:g.set.DiskCount]
	first := rand.IntN(len(order))
	for step := range order {
		order[step] = (first + step) % len(order)
	}
	if !g.isHealing() {
		return
	}
	var callCounts [quorum.MaxDiskCount]int32
	for position := range callCounts {
		callCounts[position] = g.service.getLocalDisk(g.set.Index).healCallCounts[position].Load()
		if g.set.Health[position].LacksShards() {
			callCounts[position] = math.MaxInt32
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(callCounts[a], callCounts[b]) })
}

func (g *gatherer) countHealCall(position int, delta int32) {
	if g.isHealing() {
		g.service.getLocalDisk(g.set.Index).healCallCounts[position].Add(delta)
	}
}

func (g *gatherer) addDirectReads(target *span) {
	if g.isHealing() {
		return
	}
	for _, r := range target.ranges {
		position := target.extent.findPosition(r.index, g.set.DiskCount)
		if g.readable.Has(position) {
			g.addRead(target, r, position)
		} else if g.set.Health[position].IsSlow() && g.service.isResponsive(g.set.Index, position) {
			// This read races with the decoding, to detect the disk's recovery.
			g.addRead(target, r, position).call.isLate = true
		}
	}
}

func (g *gatherer) addRead(target *span, r shardRange, position int) *shardRead {
	if g.unsent[position] == nil {
		g.unsent[position] = &diskCall{position: position}
	}
	read := &shardRead{shardRange: r, extent: &target.extent, call: g.unsent[position]}
	read.call.reads = append(read.call.reads, read)
	target.reads = append(target.reads, read)
	return read
}

func (g *gatherer) sendCalls(ctx context.Context) {
	for _, call := range g.unsent {
		if call == nil {
			continue
		}
		g.unsent[call.position] = nil
		g.calls = append(g.calls, call)
		call.startedAt = time.Now()
		request := appendReadRequest(g.service.newRequest(g.set.Index), call.reads)
		g.countHealCall(call.position, 1)
		g.service.workers.Go(func() {
			reply, err := g.service.callDisk(ctx, g.set.Index, call.position, g.policy.class, rpc.ReadShard, request)
			g.countHealCall(call.position, -1)
			select {
			case g.results <- callResult{call: call, reply: reply, err: err}:
			case <-ctx.Done():
				buffer.Put(reply)
			}
		})
	}
}

func (g *gatherer) finishCall(result callResult) {
	call := result.call
	call.isFinished = true
	isRotating, err := false, result.err
	if err == nil {
		g.buffers = append(g.buffers, result.reply)
		isRotating, err = decodeReadReply(result.reply, call.reads)
	}
	if err != nil {
		for _, read := range call.reads {
			read.data = nil
			read.err = err
		}
		return
	}
	if g.isHealing() && slices.ContainsFunc(call.reads, (*shardRead).isMissing) {
		g.set.Health[call.position].RecordMissingShard()
	}
	g.service.recordRotation(g.set.Index, call.position, isRotating)
	g.policy.latency.AddSample(time.Since(call.startedAt))
	g.set.Hedges.CreditRequests(1)
}

func (g *gatherer) recordRaces() {
	for _, call := range g.calls {
		if call.isFinished {
			g.set.Health[call.position].RecordTimelyRead()
		} else if call.isLate {
			g.set.Health[call.position].RecordLostRace()
		}
	}
}

// markLateCalls hedges the calls to disks that are no longer readable, and others as far as the set admits.
func (g *gatherer) markLateCalls(hedgeDelay time.Duration) {
	// The other ranges of a span are already sources.
	hedgeCost := max(1, g.spans[0].extent.DataShards+1-len(g.spans[0].ranges))
	for _, call := range g.calls {
		if call.isFinished || call.isLate {
			continue
		}
		age := min(time.Since(call.startedAt), g.waited)
		isStalled := age >= stallTimeout+2*hedgeDelay
		if isStalled && !g.isHealing() && !g.set.IsOverloaded() {
			g.set.Health[call.position].RecordStall()
		}
		call.isLate = !g.readable.Has(call.position) || age >= hedgeDelay && g.set.AdmitHedge(hedgeCost, isStalled)
		if call.isLate {
			g.service.counters.hedgedReads.Add(1)
		}
	}
}

func (r *shardRead) hasTransientError() bool {
	return errors.Is(r.err, transport.ErrNotSent) || errors.Is(r.err, transport.ErrDisconnected) || errors.Is(r.err, disk.ErrBusy)
}

// retryTransientFailures makes the disks of those reads eligible as sources again.
func (g *gatherer) retryTransientFailures() {
	if !g.isRetryPending || g.waited < g.nextRetry {
		return
	}
	g.isRetryPending = false
	g.nextRetry = g.waited + readRetryInterval
	for _, next := range g.spans {
		next.reads = slices.DeleteFunc(next.reads, (*shardRead).hasTransientError)
	}
}

// resolveSpans sets the data that has become available, and adds the reads that the rest needs.
func (g *gatherer) resolveSpans() (isComplete bool) {
	isComplete = true
	for _, next := range g.spans {
		for index, r := range next.ranges {
			if next.err == nil && next.data[index] == nil {
				next.data[index], next.err = g.resolveRange(next, r)
			}
		}
		isPending := next.err == nil && slices.ContainsFunc(next.data, func(data []byte) bool { return data == nil })
		isComplete = isComplete && !isPending
	}
	return isComplete
}

// resolveRange returns the bytes of r, or nil while reads that can supply them are pending.
func (g *gatherer) resolveRange(target *span, r shardRange) ([]byte, error) {
	for _, read := range target.reads {
		if read.shardRange == r && read.isExpected() {
			return read.data, nil
		}
	}
	e := target.extent
	sources := target.findSources(r)
	if sources.availableCount >= e.DataShards {
		if !g.isHealing() {
			g.service.counters.degradedReads.Add(1)
		}
		shards := sources.data[:e.getMembers(g.set.DiskCount).Count()]
		decoded, err := g.service.getCodec(e).Reconstruct(shards, e.DataShards, r.index)
		g.buffers = append(g.buffers, decoded)
		return decoded, err
	}
	addedCount := g.addSources(target, r, sources)
	switch {
	case g.waited >= quorumTimeout:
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
	requested, expected quorum.Mask
	hasPending          bool
}

func (s *span) findSources(r shardRange) *rangeSources {
	sources := &rangeSources{}
	for _, read := range s.reads {
		if !read.covers(r) {
			continue
		}
		sources.requested |= quorum.MaskOf(read.call.position)
		sources.hasPending = sources.hasPending || !read.call.isFinished
		if read.isExpected() {
			sources.expected |= quorum.MaskOf(read.call.position)
		}
		if read.data != nil && sources.data[read.index] == nil {
			sources.data[read.index] = read.data[r.offset-read.offset:][:r.length]
			sources.availableCount++
		}
	}
	return sources
}

// addSources adds reads until enough shards of r are expected. Disks that appear stalled are the last resort.
func (g *gatherer) addSources(target *span, r shardRange, sources *rangeSources) (addedCount int) {
	e := target.extent
	diskCount := g.set.DiskCount
	candidates := e.getMembers(diskCount) &^ sources.requested
	if g.isHealing() {
		candidates &^= quorum.MaskOf(g.set.Position)
	}
	missingCount := e.DataShards - sources.expected.Count()
	if g.policy.class == transport.Small {
		spareCount := min(missingCount/sourcesPerSpare, (candidates&g.readable).Count()-missingCount)
		missingCount += max(0, spareCount)
	}
	for _, tier := range [...]quorum.Mask{candidates & g.readable, candidates &^ g.readable} {
		for step := 0; step < diskCount && addedCount < missingCount; step++ {
			position := g.sourceOrder[step]
			if tier.Has(position) {
				r.index = e.findShardIndex(position, diskCount)
				g.addRead(target, r, position)
				addedCount++
			}
		}
	}
	return addedCount
}

func (g *gatherer) describeFailure(target *span) error {
	diskErrors := []error{ErrUnavailable}
	for _, read := range target.reads {
		if !read.call.isFinished {
			diskErrors = append(diskErrors, describeDiskError(read.call.position, errStalled))
		} else if read.err != nil {
			diskErrors = append(diskErrors, describeDiskError(read.call.position, read.err))
		}
	}
	e := target.extent
	return fmt.Errorf("read %v: set=%d, dataShards=%d: %w", e, g.set.Index, e.DataShards, errors.Join(diskErrors...))
}
