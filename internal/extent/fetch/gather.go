package fetch

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"skerry/internal/base/buffer"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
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

// Span is a list of shard ranges within one stripe. They share their sources when they are decoded.
type Span struct {
	Extent extent.Extent
	Ranges []extent.ShardRange

	// A Gatherer sets Err, or else an element of Data for each range.
	Data  [][]byte
	Err   error
	reads []*shardRead
}

// shardRead is the request for one range of one shard.
type shardRead struct {
	message.RangeRead
	call *diskCall
}

// isExpected reports whether the data has arrived, or is likely to arrive in time.
func (r *shardRead) isExpected() bool { return r.Data != nil || !r.call.isFinished && !r.call.isLate }

func isMissing(r *message.RangeRead) bool { return errors.Is(r.Err, disk.ErrNotFound) }

// diskCall is one message with reads for one disk, which serves adjacent ones with one seek.
type diskCall struct {
	position           int
	reads              []*message.RangeRead
	startedAt          time.Time
	latency            time.Duration
	isFinished, isLate bool
}

type callResult struct {
	call  *diskCall
	reply []byte
	err   error
}

// Gatherer obtains the ranges of spans. It reads each range from its own shard, and decodes it from
// other shards when that read fails or is late. For a repair it always decodes. Only the
// goroutine that calls Run modifies it.
type Gatherer struct {
	fetcher  *Fetcher
	set      *quorum.Set
	policy   *readPolicy
	isRepair bool
	// Spans is set before Run, and is not empty.
	Spans []*Span
	// retryTimeout is how long a span that lacks sources waits for connections or for busy disks.
	retryTimeout time.Duration

	// buffers holds the memory of the spans' data.
	buffers [][]byte
	// sourceOrder lists the positions by preference. It is the same for all spans, so that their reads share calls.
	sourceOrder    [diskset.MaxDiskCount]int
	readable, fast diskset.Mask
	unsent         [diskset.MaxDiskCount]*diskCall
	calls          []*diskCall
	results        chan callResult
	// waited advances with timer ticks, so that a pause of this process is not blamed on the disks.
	waited, nextRetry time.Duration
	isRetryPending    bool
}

// Run returns when each span has its data or an error. It fails only if ctx ends, or with errcode.Overloaded.
func (g *Gatherer) Run(ctx context.Context) error {
	callContext, cancel := context.WithCancel(ctx)
	defer cancel() // removes the reads that nobody awaits from the disks' queues
	g.orderSources()
	g.updateDisks()
	g.results = make(chan callResult, len(g.Spans[0].Ranges))
	for _, next := range g.Spans {
		next.Data = make([][]byte, len(next.Ranges))
		g.addDirectReads(next)
	}
	hedgeDelay := g.policy.computeHedgeDelay(g.fetcher.HasRotatingDisks(g.set.Index))
	timer := time.NewTimer(min(hedgeDelay, message.PollInterval))
	defer timer.Stop()
	for ctx.Err() == nil && !g.resolveSpans() {
		g.sendCalls(callContext)
		select {
		case result := <-g.results:
			g.finishCall(result)
			if err := g.checkRefusal(result.call); err != nil {
				return err
			}
		case <-timer.C:
			g.waited += min(hedgeDelay, message.PollInterval)
			if len(g.results) == 0 {
				g.updateDisks()
				g.markLateCalls(hedgeDelay)
				g.retryTransientFailures()
			}
			timer.Reset(min(hedgeDelay, message.PollInterval))
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// ReleaseBuffers invalidates the data of all spans.
func (g *Gatherer) ReleaseBuffers() {
	for _, data := range g.buffers {
		buffer.Put(data)
	}
	g.buffers = nil
}

// orderSources starts at a random position, to spread the load. A repair has its own order.
func (g *Gatherer) orderSources() {
	if g.isRepair {
		return
	}
	first := rand.IntN(g.set.DiskCount)
	for step := range g.set.DiskCount {
		g.sourceOrder[step] = (first + step) % g.set.DiskCount
	}
}

// ReportSources describes the reads of Run. A read that was abandoned counts with its age.
func (g *Gatherer) ReportSources() (report message.SourceReport) {
	for _, call := range g.calls {
		latency := call.latency
		if !call.isFinished {
			latency = time.Since(call.startedAt)
		}
		report.Latencies[call.position] = max(report.Latencies[call.position], latency)
		if slices.ContainsFunc(call.reads, isMissing) {
			report.Incomplete |= diskset.MaskOf(call.position)
		}
	}
	return report
}

// updateDisks reads the expected delays. A small read also avoids the disks for which it would be hedged anyway.
func (g *Gatherer) updateDisks() {
	g.readable = g.set.ReadablePositions()
	g.fast = g.readable
	if g.policy.class == transport.Small {
		g.fast &= g.set.FindFastPositions(quorum.RangeRead, g.policy.getMinHedgeDelay(g.fetcher.HasRotatingDisks(g.set.Index)))
	}
}

// findPreferredDisks returns the fast disks, if enough of them have shards of e.
func (g *Gatherer) findPreferredDisks(e extent.Extent) diskset.Mask {
	if (g.fast & e.GetMembers(g.set.DiskCount)).Count() <= e.DataShards {
		return g.readable
	}
	return g.fast
}

func (g *Gatherer) addDirectReads(target *Span) {
	if g.isRepair {
		return
	}
	preferred := g.findPreferredDisks(target.Extent)
	for _, r := range target.Ranges {
		position := target.Extent.FindPosition(r.Index, g.set.DiskCount)
		if preferred.Has(position) {
			g.addRead(target, r, position)
		}
	}
}

func (g *Gatherer) addRead(target *Span, r extent.ShardRange, position int) *shardRead {
	if g.unsent[position] == nil {
		g.unsent[position] = &diskCall{position: position}
	}
	read := &shardRead{RangeRead: message.RangeRead{ShardRange: r, Extent: target.Extent}, call: g.unsent[position]}
	read.call.reads = append(read.call.reads, &read.RangeRead)
	target.reads = append(target.reads, read)
	return read
}

func (g *Gatherer) sendCalls(ctx context.Context) {
	for _, call := range g.unsent {
		if call == nil {
			continue
		}
		g.unsent[call.position] = nil
		g.calls = append(g.calls, call)
		call.startedAt = time.Now()
		request := message.AppendReadRequest(g.fetcher.caller.NewRequest(g.set.Index), call.reads)
		g.fetcher.workers.Go(func() {
			reply, err := g.fetcher.caller.CallDisk(ctx, g.set.Index, call.position, g.policy.class, rpc.ReadShard, request)
			select {
			case g.results <- callResult{call: call, reply: reply, err: err}:
			case <-ctx.Done():
				buffer.Put(reply)
			}
		})
	}
}

func (g *Gatherer) finishCall(result callResult) {
	call := result.call
	call.isFinished = true
	call.latency = time.Since(call.startedAt)
	isRotating, err := false, result.err
	if err == nil {
		g.buffers = append(g.buffers, result.reply)
		isRotating, err = message.DecodeReadReply(result.reply, call.reads)
	}
	if err != nil {
		for _, read := range call.reads {
			read.Data = nil
			read.Err = err
		}
		return
	}
	g.fetcher.RecordRotation(g.set.Index, call.position, isRotating)
	g.policy.latency.AddSample(call.latency)
	g.set.Hedges.Credit(quorum.SeekCost)
}

// checkRefusal keeps a small read that a busy disk has refused from becoming a read of many others.
func (g *Gatherer) checkRefusal(call *diskCall) error {
	isRefused := g.policy.class == transport.Small && errors.Is(call.reads[0].Err, errcode.Overloaded)
	if isRefused && !call.isLate && !g.set.AdmitHedge(g.computeHedgeCost(), false) {
		return errcode.Overloaded
	}
	return nil
}

// computeHedgeCost omits the other ranges of a span, which are already sources.
func (g *Gatherer) computeHedgeCost() int {
	return max(1, g.Spans[0].Extent.DataShards+1-len(g.Spans[0].Ranges)) * quorum.SeekCost
}

// markLateCalls hedges the calls to disks that are no longer readable, and others as far as the set admits.
func (g *Gatherer) markLateCalls(hedgeDelay time.Duration) {
	for _, call := range g.calls {
		if call.isFinished || call.isLate {
			continue
		}
		age := min(time.Since(call.startedAt), g.waited)
		isLagging := age >= message.LagTimeout+2*hedgeDelay
		call.isLate = !g.readable.Has(call.position) || age >= hedgeDelay && g.set.AdmitHedge(g.computeHedgeCost(), isLagging)
		if call.isLate {
			g.fetcher.hedgedReads.Add(1)
		}
	}
}

func (r *shardRead) hasTransientError() bool {
	return errors.Is(r.Err, transport.ErrNotSent) || errors.Is(r.Err, transport.ErrDisconnected) || errors.Is(r.Err, disk.ErrBusy)
}

// retryTransientFailures makes the disks of those reads eligible as sources again.
func (g *Gatherer) retryTransientFailures() {
	if !g.isRetryPending || g.waited < g.nextRetry {
		return
	}
	g.isRetryPending = false
	g.nextRetry = g.waited + readRetryInterval
	for _, next := range g.Spans {
		next.reads = slices.DeleteFunc(next.reads, (*shardRead).hasTransientError)
	}
}
