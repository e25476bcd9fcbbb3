package client

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
)

// minPageSizeForSpare separates listings from the far more frequent probes of whether a prefix exists. A
// listing waits for the slowest of many servers, so it asks one spare disk of each set and ignores the last reply.
const minPageSizeForSpare = 4

type scanRound struct {
	round   quorum.Round
	result  quorum.Result
	request []byte
	merger  message.ScanMerger
	// awaited, if set, returns the disks that must reply besides the minimum count.
	awaited func() diskset.Mask
}

func (r *scanRound) AppendRequest(b []byte, _, _ int) (head, tail []byte) { return b, r.request }
func (r *scanRound) ReadReply(position int, d *wire.Decoder)              { r.merger.Add(position, d) }

func (r *scanRound) IsComplete(accepted diskset.Mask) bool {
	return r.awaited == nil || r.awaited()&^accepted == 0
}

// setPage takes the result of a round that has succeeded.
func (s *setScan) setPage(r *scanRound) {
	s.counted = r.result.Accepted
	s.nextKey = r.merger.NextKey
	s.isScopeOpen = s.counted&^r.merger.OpenScopes == 0
	s.keys = r.merger.ListKeys()
	for _, key := range s.keys {
		key.Candidates = key.Filter(s.counted)
	}
}

func (c *Client) planScan(ctx context.Context, method rpc.Method, diskCount int) quorum.Plan {
	const hedgeCount = 2
	return quorum.Plan{
		Class: transport.Small, Method: method, Owner: fair.GetOwner(ctx),
		Initial: diskCount, Minimum: diskCount, Latency: &c.scanLatency, HedgeCount: hedgeCount,
	}
}

// fetchPages sets the next page of each scan.
func (c *Client) fetchPages(ctx context.Context, scans []*setScan, pageSize int, isStrict bool) error {
	for _, scan := range scans {
		scan.request.LiveKeyLimit = pageSize
		if scan.set.ResponsivePositions().Count() < scan.set.ValidationQuorum() {
			fair.ReleasePermit(ctx) // The round may wait for its whole timeout.
		}
	}
	if len(scans) > 1 && !isStrict {
		// No scan waits for the spare's reply, so under overload those of the slowest server would accumulate outside the budget.
		scans = c.fetchPagesInBatch(ctx, scans, pageSize >= minPageSizeForSpare && !c.hasWaitingScans())
	}
	var group errgroup.Group
	for _, scan := range scans {
		group.Go(func() error { return c.fetchPage(ctx, scan, isStrict) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// fetchPagesInBatch makes one attempt, with one message per server.
func (c *Client) fetchPagesInBatch(ctx context.Context, scans []*setScan, asksSpare bool) (failed []*setScan) {
	plan := c.planScan(ctx, rpc.ScanRecords, scans[0].set.ValidationQuorum())
	plan.MemoryMethod = rpc.ScanFromMemory
	if asksSpare {
		plan.Initial++
	}
	var batch quorum.Batch
	var pending sync.WaitGroup
	rounds := make([]*scanRound, len(scans))
	for index, scan := range scans {
		r := &scanRound{request: scan.request.Append(nil)}
		rounds[index] = r
		pending.Add(1)
		batch.Start(&r.round, scan.set, plan, r, func(result quorum.Result) {
			r.result = result
			pending.Done()
		})
	}
	batch.Send(scans[0].set.Transport, plan.Class, rpc.ScanBatch, rpc.ScanBatchFromMemory)
	pending.Wait()
	for index, scan := range scans {
		if rounds[index].result.Err == nil {
			scan.setPage(rounds[index])
		} else {
			failed = append(failed, scan)
		}
	}
	return failed
}

// fetchPage merges one page from enough voting disks.
func (c *Client) fetchPage(ctx context.Context, scan *setScan, isStrict bool) error {
	diskCount := scan.set.ValidationQuorum()
	if isStrict {
		diskCount = max(scan.set.WriteQuorum(), 2*scan.set.ParityCount+1)
	}
	return c.retryRound(ctx, scan.set, func(isFirst bool) error {
		r := &scanRound{request: scan.request.Append(nil)}
		if isStrict && isFirst {
			// Also find an unacknowledged write on few disks, which cannot be resolved once its scope stays closed.
			r.awaited = scan.set.ResponsivePositions
		}
		plan := c.planScan(ctx, rpc.ScanRecords, diskCount)
		if !isStrict {
			plan.MemoryMethod = rpc.ScanFromMemory
		}
		r.result = r.round.Run(scan.set, plan, r)
		if r.result.Err == nil {
			scan.setPage(r)
		}
		return r.result.Err
	})
}

// retryRound repeats runRound for as long as a request to a holder would be repeated.
func (c *Client) retryRound(ctx context.Context, set *quorum.Set, runRound func(isFirst bool) error) error {
	retries := c.newRoute(record.Key{Set: set.Index})
	for {
		cause := runRound(retries.failureCount == 0)
		if cause == nil {
			return ctx.Err()
		}
		if err := retries.prepareRetry(ctx, cause); err != nil {
			return err
		}
	}
}
