package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
)

const (
	// comparePageSize keeps one page's burst of work on the peers to a few milliseconds.
	comparePageSize = 1024
	// comparisonsPerCopy is the number of compared keys that are paced like one copied key.
	comparisonsPerCopy = 8
	// maxLogPagesPerStep bounds the memory of one step of a copy in log order.
	maxLogPagesPerStep = 32
	// The number of overlapping batches rises from the minimum to the maximum with the duty cycle.
	minCopyConcurrency, maxCopyConcurrency = 3, 8
)

// comparison is a resumable pass that repairs every key of the set. A blank disk
// first copies keys in the order of one peer's log. All disks received their shards
// in about that order, so the sources read sequentially, and the pass in key order
// that follows finds little to copy.
type comparison struct {
	isActive bool
	gaps     quorum.Mask // cursor gaps that precede the pass, which it closes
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
	return comparison{d.Bool(), quorum.ReadMask(d), d.Text(), d.Bool(), d.Int(quorum.MaxDiskCount - 1), d.Uvarint()}
}

func (f *follower) startComparison() {
	if !f.comparison.isActive {
		f.comparison = comparison{isActive: true, gaps: f.gaps, isInLogOrder: f.progress.isBlank, logPeer: f.set.Position}
	}
}

func (f *follower) advanceComparison(ctx context.Context) error {
	if f.comparison.isInLogOrder {
		return f.copyInLogOrder(ctx)
	}
	keyCount := comparisonsPerCopy * f.service.options.Pacer.AdmitRecords(ctx, maxScanKeyCount/comparisonsPerCopy)
	nextKey, err := f.comparePage(ctx, f.comparison.nextKey, keyCount)
	if err != nil {
		return err
	}
	if f.comparison.nextKey = nextKey; nextKey == "" {
		f.gaps &^= f.comparison.gaps
		f.comparison, f.nextPoll = comparison{}, time.Time{}
	}
	return nil
}

// copyInLogOrder copies some pages of keys from the log of a voting peer. If that
// peer fails, another's log is read from its start, skipping the keys already copied.
func (f *follower) copyInLogOrder(ctx context.Context) error {
	pass := &f.comparison
	candidates := f.votingPeers
	if pass.isInLogOrder = candidates != 0; !pass.isInLogOrder {
		return nil
	}
	if !candidates.Has(pass.logPeer) {
		pass.logPeer, pass.logPosition = slices.Collect(candidates.Positions())[0], 0
	}
	pacer := f.service.options.Pacer
	var copies errgroup.Group
	copies.SetLimit(minCopyConcurrency + int((maxCopyConcurrency-minCopyConcurrency)*pacer.DutyCycle()))
	var err error
	page, seen := logPage{nextPosition: pass.logPosition}, map[string]bool{}
	for range maxLogPagesPerStep {
		if page, err = f.readLogPage(ctx, pass.logPeer, page.nextPosition); err != nil {
			break
		}
		keys := slices.DeleteFunc(page.keys, func(key string) bool {
			isDuplicate := seen[key]
			seen[key] = true
			return isDuplicate || f.holdsKey(key)
		})
		if skippedCount := len(page.keys) - len(keys); skippedCount >= comparisonsPerCopy {
			pacer.AdmitRecords(ctx, skippedCount/comparisonsPerCopy)
		}
		for len(keys) > 0 {
			batch := keys[:pacer.AdmitRecords(ctx, len(keys))]
			keys = keys[len(batch):]
			copies.Go(func() error { return f.repairKeys(ctx, batch, false) })
		}
		if page.isLast || !time.Now().Before(f.nextPoll) {
			break
		}
	}
	if err = errors.Join(err, copies.Wait()); err == nil {
		pass.logPosition, pass.isInLogOrder = page.nextPosition, !page.isLast
	}
	return err
}

// logPage holds consecutive keys of a peer's log.
type logPage struct {
	keys         []string
	nextPosition uint64
	isLast       bool
}

func (f *follower) readLogPage(ctx context.Context, peer int, position uint64) (logPage, error) {
	replies, err := f.set.Gather(ctx, quorum.GatherPlan{
		Class: transport.Heal, Method: methodScanLog, Targets: quorum.MaskOf(peer),
		BuildRequest: func(int) []byte { return wire.AppendUvarint(nil, position) },
		IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted != 0 },
	})
	if err != nil {
		return logPage{}, err
	}
	d := wire.NewDecoder(replies.Bodies[peer])
	page := logPage{readKeys(d), d.Uvarint(), d.Bool()}
	f.counters.estimatedTotal.Store(d.Uvarint())
	return page, d.Err()
}

func (r *replica) holdsKey(key string) bool {
	records, err := r.store.Get(key)
	return err == nil && len(records) > 0
}

func (r *replica) handleScanLog(c call, body []byte) error {
	position := wire.NewDecoder(body).Uvarint()
	r.serve(c, func() ([]byte, error) {
		keys, nextPosition, isDone, err := r.store.ScanLog(position, comparePageSize)
		reply := wire.AppendBool(wire.AppendUvarint(appendKeys(nil, keys), nextPosition), isDone)
		return wire.AppendUvarint(reply, r.store.Stats().RecordCount), err
	})
	return nil
}

// comparePage repairs the local disk for one page of keys, and returns the start of the next or "".
func (r *replica) comparePage(ctx context.Context, startAt string, keyCount int) (nextKey string, err error) {
	request := ScanRequest{StartAt: startAt, LiveKeyLimit: keyCount}
	encoded := request.Append(nil)
	replies, found, err := r.gatherSources(ctx, MethodScan, func(int) []byte { return encoded })
	if err != nil {
		return "", err
	}
	self := r.set.Position
	if replies.Bodies[self], err = r.scanKeys(&request); err != nil {
		return "", err
	}
	var merger ScanMerger
	for position := range found.present.Positions() {
		d := wire.NewDecoder(replies.Bodies[position])
		if merger.Add(position, d); d.Err() != nil {
			return "", d.Err()
		}
	}
	keys := merger.SortKeys()
	keys = slices.DeleteFunc(keys, func(k *ScannedKey) bool {
		return len(k.Candidates) == 1 && k.Candidates[0].ShardHolders.Has(self)
	})
	return merger.NextKey, r.repairScanned(ctx, keys, found, false)
}

// Compare repairs this server's disk of set for one page of keys from start.
// It returns the start of the next page, or "" after the last.
func (s *Service) Compare(ctx context.Context, set int, start string) (next string, err error) {
	r, err := s.findVotingReplica(set)
	if err != nil {
		return "", err
	}
	return r.comparePage(ctx, start, comparePageSize)
}
