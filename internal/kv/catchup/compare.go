package catchup

import (
	"context"
	"errors"
	"slices"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/storage/disk"
)

// comparePageSize keeps one page's burst of work on the peers to a few milliseconds.
const comparePageSize = 1024

// comparison is a resumable pass that repairs every key of the set, in key order. On a blank
// disk it begins with a copy in log order, after which it finds little to repair.
type comparison struct {
	isActive bool
	gaps     diskset.Mask // cursor gaps that precede the pass, which it closes
	nextKey  string

	isInLogOrder bool
	logPeer      int
	logPosition  uint64
}

func (c *comparison) append(b []byte) []byte {
	b = wire.AppendString(c.gaps.Append(wire.AppendBool(b, c.isActive)), c.nextKey)
	return wire.AppendUvarint(wire.AppendInt(wire.AppendBool(b, c.isInLogOrder), c.logPeer), c.logPosition)
}

func readComparison(d *wire.Decoder) comparison {
	return comparison{
		isActive: d.Bool(), gaps: diskset.ReadMask(d), nextKey: d.Text(),
		isInLogOrder: d.Bool(), logPeer: d.Int(diskset.MaxDiskCount - 1), logPosition: d.Uvarint(),
	}
}

func (f *Follower) startComparison() {
	if !f.comparison.isActive {
		f.comparison = comparison{isActive: true, gaps: f.gaps, isInLogOrder: f.isBlank, logPeer: f.set.Position}
		f.comparedBeforePass = f.counters.comparedCount.Load()
	}
}

func (f *Follower) advanceComparison(ctx context.Context) error {
	if f.comparison.isInLogOrder {
		return f.copyInLogOrder(ctx)
	}
	keyLimit := f.copier.AdmitScan(ctx)
	nextKey, keyCount, err := f.copier.comparePage(ctx, f.comparison.nextKey, keyLimit)
	if err != nil {
		return err
	}
	f.counters.comparedCount.Add(uint64(keyCount))
	f.comparison.nextKey = nextKey
	if nextKey == "" {
		f.gaps &^= f.comparison.gaps
		f.comparison = comparison{}
		f.nextPoll = time.Time{}
	}
	return nil
}

// comparePage repairs the local disk for one page of keys, and returns the start of the next or "".
func (c *Copier) comparePage(ctx context.Context, startAt string, keyLimit int) (nextKey string, keyCount int, err error) {
	keys, found, nextKey, err := c.scanPage(ctx, startAt, keyLimit)
	if err != nil {
		return "", 0, err
	}
	keyCount = len(keys)
	keys = slices.DeleteFunc(keys, func(k *message.ScannedKey) bool {
		return len(k.Candidates) == 1 && k.Candidates[0].ShardDisks.Has(c.set.Position)
	})
	return nextKey, keyCount, c.repairScanned(ctx, keys, found, copyMissing)
}

// scanPage returns the revisions that the sources, this disk included, have of one page of keys.
func (c *Copier) scanPage(ctx context.Context, startAt string, keyLimit int) (keys []*message.ScannedKey, found sources, nextKey string, err error) {
	request := message.ScanRequest{StartAt: startAt, LiveKeyLimit: keyLimit}
	encoded := request.Append(nil)
	replies, found, err := c.gatherSources(ctx, rpc.ScanRecords, func(int) []byte { return encoded })
	if err != nil {
		return nil, found, "", err
	}
	self := c.set.Position
	replies.Bodies[self], err = c.voter.AnswerScan(&request)
	if err != nil {
		return nil, found, "", err
	}
	var merger message.ScanMerger
	for position := range found.present.Positions() {
		d := wire.NewDecoder(replies.Bodies[position])
		merger.Add(position, d)
		if d.Err() != nil {
			return nil, found, "", d.Err()
		}
	}
	return merger.ListKeys(), found, merger.NextKey, nil
}

// Compare repairs the disk for one page of keys from start.
// It returns the start of the next page, or "" after the last.
func (c *Copier) Compare(ctx context.Context, start string) (next string, err error) {
	next, keyCount, err := c.comparePage(ctx, start, comparePageSize)
	if errors.Is(err, disk.ErrFull) && keyCount > 0 {
		return next, nil // The Follower copies missed revisions when space returns.
	}
	return next, err
}
