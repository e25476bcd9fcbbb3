package catchup

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/message"
)

// A disk that lacks many keys first copies them in the order of one peer's log: a blank disk from its start, and
// another from where its cursor was trimmed. All disks received their shards in about that order, so the sources
// read sequentially. This is only an optimization: the pass in key order that follows copies whatever it
// missed. Any peer's log will do, and so will none.
const (
	// logPageSize bounds the entries of one page.
	logPageSize = 2048
	// maxLogPagesPerStep bounds the memory of one step.
	maxLogPagesPerStep = 256
	// logStepDuration is how long the next poll waits. The batches in flight drain before each poll,
	// and the pacer ignores the disks' reports once they are 5 s old.
	logStepDuration = 3 * time.Second
	// prefetchedLogPageCount lets the reads of the log overlap the waits for the pacer.
	prefetchedLogPageCount = 2
	// A peer is abandoned after logAttemptCount failed or late reads of one page. One failure is
	// tolerated, because the next peer's log must be read from its start.
	logAttemptCount = 2
	logPageTimeout  = 3 * time.Second
)

// selectLogPeer keeps the pass's peer if it is usable, and otherwise restarts in the next usable one's log.
func (f *Follower) selectLogPeer() (found bool) {
	pass := &f.comparison
	usable := f.lastSources.voting & f.peers &^ f.failedLogPeers
	if !f.isBlank {
		usable &= f.listLocatedGaps() | diskset.MaskOf(pass.logPeer)
	}
	for usable != 0 && !usable.Has(pass.logPeer) {
		pass.logPeer = (pass.logPeer + 1) % f.set.DiskCount
		pass.logPosition = 0
		if !f.isBlank {
			pass.logPosition = f.gapStarts[pass.logPeer]
		}
	}
	return usable != 0
}

// listLocatedGaps returns the peers with a gap whose start is known.
func (f *Follower) listLocatedGaps() (peers diskset.Mask) {
	for peer := range f.gaps.Positions() {
		if f.gapStarts[peer] > 0 {
			peers |= diskset.MaskOf(peer)
		}
	}
	return peers
}

// copyInLogOrder copies the keys of some pages of a peer's log, except those that this disk holds.
func (f *Follower) copyInLogOrder(ctx context.Context) error {
	pass := &f.comparison
	if !f.selectLogPeer() {
		pass.isInLogOrder = false
		return nil
	}
	pages := make(chan logPage, prefetchedLogPageCount)
	var reader errgroup.Group
	reader.Go(func() error {
		defer close(pages)
		return f.readLogPages(ctx, pages)
	})
	defer f.source.missed.endUnreportedCopies()
	copier := f.copier.newPacedCopier()
	last := logPage{ScanLogReply: &catchuppb.ScanLogReply{NextPosition: pass.logPosition}}
	seen := map[string]bool{}
	for last = range pages {
		keys := f.listAbsentKeys(last.Keys, seen)
		copier.startCopies(ctx, keys, len(last.Keys)-len(keys))
		f.startMarkedCopies(ctx, copier, last)
	}
	if err := reader.Wait(); err != nil {
		f.logger.Debug("rebuild continues with another peer's log", "position", pass.logPeer, "cause", err)
		f.failedLogPeers |= diskset.MaskOf(pass.logPeer)
	}
	if err := copier.wait(); err != nil {
		return err
	}
	pass.logPosition = last.NextPosition
	pass.isInLogOrder = !last.IsLast
	return nil
}

// startMarkedCopies copies the revisions of page that the disk lacks. Only a blank disk copies in bulk,
// because a round must do without each disk that does.
func (f *Follower) startMarkedCopies(ctx context.Context, copier *pacedCopier, page logPage) {
	var lacking []*message.ScannedKey
	var lackingKeys []string
	for _, key := range page.marked {
		if records, err := f.store.Get(key.Key); err != nil || !coversRevision(records, key.Candidates[0].Revision, 0) {
			lacking, lackingKeys = append(lacking, key), append(lackingKeys, key.Key)
		}
	}
	skippedCount := len(page.marked) - len(lacking)
	if !f.isBlank || len(lacking) == 0 {
		copier.startCopies(ctx, lackingKeys, skippedCount)
		return
	}
	found := f.lastSources
	found.purgeEpoch = page.purgeEpoch
	f.source.missed.beginUnreportedCopies()
	copier.startBulkCopies(ctx, lacking, &found, f.comparison.logPeer)
}

// readLogPages sends the pages of one step.
func (f *Follower) readLogPages(ctx context.Context, pages chan<- logPage) error {
	startTime := time.Now()
	position := f.comparison.logPosition
	for range maxLogPagesPerStep {
		page, err := f.readLogPage(ctx, f.comparison.logPeer, position)
		if err != nil {
			return err
		}
		pages <- page
		if page.IsLast || time.Since(startTime) >= logStepDuration {
			break
		}
		position = page.NextPosition
	}
	return nil
}

func (f *Follower) readLogPage(ctx context.Context, peer int, position uint64) (_ logPage, err error) {
	request := wire.AppendMessage(nil, &catchuppb.ScanLogRequest{Position: position, ListsRecords: true})
	// Each abandoned peer extends the timeout, so that a set whose disks are all slow keeps its log order.
	timeout := logPageTimeout << f.failedLogPeers.Count()
	for range logAttemptCount {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		var replies *quorum.Replies
		replies, err = f.callPeer(attemptContext, peer, rpc.ScanLog, request)
		cancel()
		if err == nil {
			return decodeLogPage(replies.Bodies[peer], peer, replies.LowestPurgeEpoch())
		}
	}
	return logPage{}, err
}
