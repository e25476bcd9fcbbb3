package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// comparePageSize keeps one page's burst of work on the peers to a few milliseconds.
const comparePageSize = 1024

// comparison is a resumable pass that repairs every key of the set, in key order. It may
// begin with a copy in log order, after which it finds little to repair.
type comparison struct {
	isActive bool
	gaps     diskset.Mask // cursor gaps that precede the pass, which it closes
	nextKey  string

	isInLogOrder bool
	logPeer      int
	logPosition  uint64
}

// keyOrderPass is the part of a comparison that is not stored.
type keyOrderPass struct {
	startTime time.Time
	// nextPage is digested while the peers scan the page before it.
	nextPage *localPage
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
		f.comparison = comparison{isActive: true, gaps: f.gaps, isInLogOrder: f.isBlank || f.listLocatedGaps() != 0, logPeer: f.set.Position}
		f.logCopy.listedCount = 0
		f.comparedBeforePass = f.counters.comparedCount.Load()
	}
}

func (f *Follower) advanceComparison(ctx context.Context) error {
	if f.comparison.isInLogOrder {
		return f.copyInLogOrder(ctx)
	}
	if f.keyOrderPass.startTime.IsZero() {
		f.keyOrderPass.startTime = time.Now()
	}
	nextKey, keyCount, err := f.copier.comparePage(ctx, f.comparison.nextKey, &f.keyOrderPass)
	if err != nil {
		return err
	}
	f.counters.comparedCount.Add(uint64(keyCount))
	f.comparison.nextKey = nextKey
	if nextKey == "" {
		f.logger.Info("compared all keys", "keyCount", f.counters.comparedCount.Load()-f.comparedBeforePass, "duration", time.Since(f.keyOrderPass.startTime))
		f.keyOrderPass = keyOrderPass{}
		f.gaps &^= f.comparison.gaps
		f.comparison = comparison{}
		f.nextPoll = time.Time{}
	}
	return nil
}

// comparePage repairs the local disk for one page of keys, and returns the start of the next or "".
// If it fails to copy a key, it also returns both. Without a pass, the caller paces itself, and gets pages of comparePageSize.
func (c *Copier) comparePage(ctx context.Context, startAt string, pass *keyOrderPass) (nextKey string, keyCount int, err error) {
	keyLimit, isPaced := comparePageSize, pass != nil
	if c.mayLackDigests() {
		if isPaced {
			keyLimit = c.admitScan(ctx)
		}
		return c.compareListings(ctx, startAt, keyLimit)
	}
	if isPaced {
		keyLimit = DigestsPerCopy * c.admitRecords(ctx, c.limits.DigestPageSize/DigestsPerCopy)
	}
	page, err := c.takeLocalPage(pass, startAt, keyLimit)
	if err != nil {
		return "", 0, err
	}
	if isPaced && page.end != "" {
		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() {
			// After an error, the next call reads that page again.
			if next, err := readLocalPage(c.store, page.end, keyLimit, c.limits.RangeKeyCount); err == nil {
				pass.nextPage = next
			}
		})
	}
	changes, nextKey, err := c.gatherDifferences(ctx, &page.compareRequest)
	if err != nil {
		return "", 0, err
	}
	var keys []string
	var presentCount int
	if len(changes) > 0 {
		if keys, presentCount, err = c.findLackingKeys(changes, page.listHeldChanges()); err != nil {
			return "", 0, err
		}
	}
	keyCount = page.countKeysBelow(nextKey) + len(keys)
	keys = append(keys, page.incompleteKeys...)
	slices.Sort(keys)
	keys = slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return nextKey != "" && key >= nextKey })
	copier := c.newPacedCopier()
	copier.isUnpaced = !isPaced
	copier.startCopies(ctx, keys, presentCount)
	return nextKey, keyCount, copier.wait()
}

// takeLocalPage returns the page that pass has read ahead, if that begins at startAt.
func (c *Copier) takeLocalPage(pass *keyOrderPass, startAt string, keyLimit int) (*localPage, error) {
	if pass != nil {
		page := pass.nextPage
		if pass.nextPage = nil; page != nil && page.ranges[0].start == startAt {
			return page, nil
		}
	}
	return readLocalPage(c.store, startAt, keyLimit, c.limits.RangeKeyCount)
}

// gatherDifferences returns every revision below nextKey that a source of a sufficient round holds,
// unless its range has the digest of request. nextKey is at most the end of request.
func (c *Copier) gatherDifferences(ctx context.Context, request *compareRequest) (changes []revisioned.Change, nextKey string, err error) {
	encoded := request.append(nil)
	replies, found, err := c.gatherSources(ctx, rpc.CompareRanges, func(int) []byte { return encoded })
	if err != nil {
		return nil, "", err
	}
	defer replies.Release()
	nextKey = request.end
	var previous []byte
	for position := range (found.present & c.peers).Positions() {
		// Disks that are up to date send the same bytes, which are decoded once.
		if bytes.Equal(replies.Bodies[position], previous) && previous != nil {
			continue
		}
		previous = replies.Bodies[position]
		reply, err := decodeCompareReply(previous)
		if err != nil {
			return nil, "", fmt.Errorf("comparison reply of position=%d: %w", position, err)
		}
		changes = append(changes, reply.changes...)
		if reply.nextKey != "" && (nextKey == "" || reply.nextKey < nextKey) {
			nextKey = reply.nextKey
		}
	}
	return slices.DeleteFunc(changes, func(change revisioned.Change) bool { return nextKey != "" && change.Key >= nextKey }), nextKey, nil
}

// Compare repairs the disk for one page of keys from start.
// It returns the start of the next page, or "" after the last.
func (c *Copier) Compare(ctx context.Context, start string) (next string, err error) {
	next, keyCount, err := c.comparePage(ctx, start, nil)
	if errors.Is(err, disk.ErrFull) && keyCount > 0 {
		return next, nil // The Follower copies missed revisions when space returns.
	}
	return next, err
}
