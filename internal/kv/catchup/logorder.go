package catchup

import (
	"context"
	"time"

	"skerry/internal/format/diskset"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/message"
)

// A disk that lacks many keys first copies them in the order of one peer's log: a blank disk from its start, and
// another from where its cursor was trimmed. All disks received their shards in about that order, so the sources
// read sequentially. This is only an optimization: the pass in key order that follows copies whatever it
// missed. Any peer's log will do, and so will none.

// logStepDuration is how long the next poll waits. The batches in flight drain before each poll,
// and the pacer ignores the disks' reports once they are 5 s old.
const logStepDuration = 3 * time.Second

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
	pass.isInLogOrder = f.selectLogPeer()
	if f.logReader != nil && (!pass.isInLogOrder || f.logReader.peer != pass.logPeer) {
		f.stopLogReader()
	}
	if !pass.isInLogOrder {
		return nil
	}
	if f.logReader == nil {
		f.logReader = f.startLogReader(ctx, pass.logPeer, pass.logPosition)
	}
	defer f.source.missed.endUnreportedCopies()
	copier := f.copier.newPacedCopier()
	last := f.startPageCopies(ctx, copier)
	if err := copier.wait(); err != nil {
		f.stopLogReader()
		return err
	}
	pass.logPosition = last.NextPosition
	if pass.isInLogOrder = !last.IsLast; last.IsLast {
		f.stopLogReader()
	}
	return nil
}

// startPageCopies consumes the pages of one step, and returns the last.
func (f *Follower) startPageCopies(ctx context.Context, copier *pacedCopier) (last logPage) {
	last.ScanLogReply = &catchuppb.ScanLogReply{NextPosition: f.comparison.logPosition}
	seen := map[string]bool{}
	for startTime := time.Now(); !last.IsLast && time.Since(startTime) < logStepDuration; {
		page, isOpen := <-f.logReader.pages
		if !isOpen {
			f.logger.Debug("rebuild continues with another peer's log", "position", f.logReader.peer, "cause", f.logReader.err)
			f.failedLogPeers |= diskset.MaskOf(f.logReader.peer)
			f.stopLogReader()
			break
		}
		keys := f.listAbsentKeys(page.Keys, seen)
		copier.startCopies(ctx, keys, len(page.Keys)-len(keys))
		f.startMarkedCopies(ctx, copier, page)
		last = page
	}
	return last
}

func (f *Follower) stopLogReader() {
	if f.logReader != nil {
		f.logReader.cancel()
		f.logReader = nil
	}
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
