package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
	"skerry/internal/storage/disk"
)

const unmarkedReadConcurrency = 16

// setScan is the progress of a Scan in one set.
type setScan struct {
	set     *quorum.Set
	request replica.ScanRequest // StartAt is the first name not yet covered
	isDone  bool
	entries []record.ScanEntry // of the latest page
}

// Scan returns up to Limit entries in name order, and whether more follow. It
// reflects every write that was acknowledged before the call.
func (c *Client) Scan(ctx context.Context, request record.ScanRequest) (entries []record.ScanEntry, truncated bool, err error) {
	var scans []*setScan
	for _, set := range c.sets {
		if request.Sets == nil || slices.Contains(request.Sets, set.Index) {
			scans = append(scans, &setScan{set: set, request: replica.ScanRequest{
				Prefix: request.Prefix, StartAt: request.StartAt, Delimiter: request.Delimiter, MustVote: true,
			}})
		}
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
		entries = slices.CompactFunc(entries, func(a, b record.ScanEntry) bool { return a.IsPrefix && a.Key.Name == b.Key.Name })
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

// scanDisks merges one page from enough voting disks.
func (c *Client) scanDisks(ctx context.Context, scan *setScan, isStrict bool) (*replica.ScanMerger, quorum.Mask, error) {
	diskCount := scan.set.ValidationQuorum()
	if isStrict {
		diskCount = max(scan.set.WriteQuorum(), 2*scan.set.ParityCount+1)
	}
	plan := quorum.Plan{Class: transport.Small, Method: replica.MethodScan, Initial: diskCount, Minimum: diskCount, Latency: &c.scanLatency, HedgeCount: 2}
	for retries := c.newRoute(record.Key{Set: scan.set.Index}); ; {
		r := &scanRound{request: scan.request.Append(nil)}
		if isStrict && retries.failureCount == 0 {
			// Also find an unacknowledged write on few disks, which cannot be settled once its scope stays closed.
			r.awaited = scan.set.ResponsivePositions()
		}
		result := r.round.Run(scan.set, plan, r)
		if result.Err == nil {
			return &r.merger, result.Accepted, ctx.Err()
		}
		if err := retries.prepareRetry(ctx, result.Err); err != nil {
			return nil, 0, err
		}
	}
}

func (c *Client) scanPage(ctx context.Context, scan *setScan, isStrict bool) error {
	merger, counted, err := c.scanDisks(ctx, scan, isStrict)
	if err != nil {
		return err
	}
	keys := merger.SortKeys()
	values, err := c.resolveKeys(ctx, scan.set.Index, keys, counted, isStrict)
	if err != nil {
		return err
	}
	scan.entries, scan.request.StartAt, scan.isDone = nil, merger.NextKey, merger.NextKey == ""
	listedPrefix := ""
	for index, key := range keys {
		commonPrefix, hasCommonPrefix := scan.request.FindCommonPrefix(key.Key)
		switch isLive := !values[index].Version.IsZero(); {
		case hasCommonPrefix && commonPrefix == listedPrefix:
		case isLive && hasCommonPrefix:
			listedPrefix = commonPrefix
			scan.entries = append(scan.entries, record.ScanEntry{Key: record.Key{Set: scan.set.Index, Name: commonPrefix}, IsPrefix: true})
		case isLive:
			scan.entries = append(scan.entries, record.ScanEntry{Key: record.Key{Set: scan.set.Index, Name: key.Key}, Value: values[index]})
		case key.PrecedesSkip: // a disk with an outdated version skipped keys that matter
			scan.request.StartAt, scan.isDone = key.Key+"\x00", false
			return nil
		}
	}
	scan.request.StartAt = max(scan.request.StartAt, replica.ComputePrefixEnd(listedPrefix))
	return nil
}

// resolveKeys returns each key's value, or the zero Value if it is absent.
// A key whose newest version is unmarked goes through its holder.
func (c *Client) resolveKeys(ctx context.Context, set int, keys []*replica.ScannedKey, counted quorum.Mask, isStrict bool) ([]record.Value, error) {
	values := make([]record.Value, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(unmarkedReadConcurrency)
	var parseErr error
	for index, key := range keys {
		switch versions := key.Filter(counted); {
		case len(versions) == 0:
		case !versions[0].IsMarked():
			group.Go(func() (err error) {
				values[index], err = c.resolveUnmarked(ctx, record.Key{Set: set, Name: key.Key}, versions[0].Record, isStrict)
				return err
			})
		case versions[0].Flags&disk.Tombstone == 0 && parseErr == nil:
			values[index], parseErr = record.ParseValue(versions[0].Record)
		}
	}
	return values, errors.Join(group.Wait(), parseErr)
}

func (c *Client) resolveUnmarked(ctx context.Context, key record.Key, newest disk.Record, isStrict bool) (value record.Value, err error) {
	if !isStrict {
		value, err = c.Get(ctx, key, false)
	} else if value, err = c.Rewrite(ctx, key); errors.Is(err, record.ErrScopeClosed) {
		return record.ParseValue(newest) // only the rewrite of a live version is refused
	}
	if errors.Is(err, record.ErrNotFound) {
		return record.Value{}, nil
	}
	return value, err
}
