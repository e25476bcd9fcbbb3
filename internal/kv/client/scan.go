package client

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
)

// setScan is the progress of a Scan in one set.
type setScan struct {
	set     *quorum.Set
	layout  *topology.Topology
	request replica.ScanRequest // StartAt is the first name not yet covered
	isDone  bool
	entries []record.ScanEntry // of the latest page
}

// scanSets is one attempt of Scan.
func (c *Client) scanSets(ctx context.Context, layout *topology.Topology, sets []int, request record.ScanRequest) (entries []record.ScanEntry, truncated bool, err error) {
	var scans []*setScan
	for _, set := range sets {
		scans = append(scans, &setScan{set: c.sets.Get(set), layout: layout, request: replica.ScanRequest{
			Prefix: request.Prefix, StartAt: request.StartAt, Delimiter: request.Delimiter, IsListing: true,
		}})
	}
	// Names hash evenly over the sets, so a little more than a set's share is nearly
	// always enough. A common prefix can occur in every set, so pages grow.
	neededCount := request.Limit + 1
	for pageSize := neededCount*5/4/max(len(scans), 1) + 8; len(scans) > 0; pageSize = min(4*pageSize, neededCount) {
		var group errgroup.Group
		for _, scan := range scans {
			scan.request.LiveKeyLimit = min(pageSize, neededCount)
			group.Go(func() error { return c.scanPage(ctx, scan, request.Strict) })
		}
		if err := group.Wait(); err != nil {
			return nil, false, err
		}
		for _, scan := range scans {
			entries = append(entries, scan.entries...)
		}
		slices.SortFunc(entries, func(a, b record.ScanEntry) int { return strings.Compare(a.Key.Name, b.Key.Name) })
		// Several sets can report a common prefix, and two a key that is moving.
		entries = slices.CompactFunc(entries, func(a, b record.ScanEntry) bool { return a.Key.Name == b.Key.Name })
		entries = entries[:min(len(entries), neededCount)]
		scans = slices.DeleteFunc(scans, func(scan *setScan) bool {
			return scan.isDone || len(entries) == neededCount && scan.request.StartAt > entries[request.Limit].Key.Name
		})
	}
	return entries[:min(len(entries), request.Limit)], len(entries) > request.Limit, nil
}

type scanRound struct {
	round   quorum.Round
	request []byte
	merger  replica.ScanMerger
	awaited quorum.Mask // disks that must reply, besides the minimum count
}

func (r *scanRound) AppendRequest(b []byte, _, _ int) (head, tail []byte) { return b, r.request }
func (r *scanRound) ReadReply(position int, d *wire.Decoder)              { r.merger.Add(position, d) }
func (r *scanRound) IsComplete(accepted quorum.Mask) bool                 { return r.awaited&^accepted == 0 }

func (c *Client) planScan(method transport.Method, diskCount int) quorum.Plan {
	const hedgeCount = 2
	return quorum.Plan{Class: transport.Small, Method: method, Initial: diskCount, Minimum: diskCount, Latency: &c.scanLatency, HedgeCount: hedgeCount}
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

// scanDisks merges one page from enough voting disks.
func (c *Client) scanDisks(ctx context.Context, scan *setScan, isStrict bool) (merger *replica.ScanMerger, counted quorum.Mask, err error) {
	diskCount := scan.set.ValidationQuorum()
	if isStrict {
		diskCount = max(scan.set.WriteQuorum(), 2*scan.set.ParityCount+1)
	}
	err = c.retryRound(ctx, scan.set, func(isFirst bool) error {
		r := &scanRound{request: scan.request.Append(nil)}
		if isStrict && isFirst {
			// Also find an unacknowledged write on few disks, which cannot be resolved once its scope stays closed.
			r.awaited = scan.set.ResponsivePositions()
		}
		result := r.round.Run(scan.set, c.planScan(replica.MethodScan, diskCount), r)
		merger = &r.merger
		counted = result.Accepted
		return result.Err
	})
	return merger, counted, err
}

func (c *Client) scanPage(ctx context.Context, scan *setScan, isStrict bool) error {
	merger, counted, err := c.scanDisks(ctx, scan, isStrict)
	if err != nil {
		return err
	}
	keys := merger.SortKeys()
	if err := c.completeVersions(ctx, scan.set, keys, counted); err != nil {
		return err
	}
	values, err := c.resolveKeys(ctx, scan, keys, isStrict)
	if err != nil {
		return err
	}
	scan.entries = nil
	scan.request.StartAt = merger.NextKey
	scan.isDone = merger.NextKey == ""
	listedPrefix := ""
	for index, key := range keys {
		commonPrefix, hasCommonPrefix := scan.request.FindCommonPrefix(key.Key)
		isLive := !values[index].Version.IsZero()
		switch {
		case hasCommonPrefix && commonPrefix == listedPrefix:
		case isLive && hasCommonPrefix:
			listedPrefix = commonPrefix
			scan.entries = append(scan.entries, record.ScanEntry{Key: record.Key{Set: scan.set.Index, Name: commonPrefix}, IsPrefix: true})
		case isLive:
			scan.entries = append(scan.entries, record.ScanEntry{Key: record.Key{Set: scan.set.Index, Name: key.Key}, Value: values[index]})
		case key.PrecedesSkip: // a disk with an outdated version skipped keys that matter
			scan.request.StartAt = key.Key + "\x00"
			scan.isDone = false
			return nil
		}
	}
	scan.request.StartAt = max(scan.request.StartAt, replica.ComputePrefixEnd(listedPrefix))
	return nil
}
