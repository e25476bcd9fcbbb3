package catchup

import (
	"context"
	"errors"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/diskset"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/message"
)

// A disk that lacks many keys first copies them in the order of one peer's log: a blank disk from its start, and
// another from where its cursor was trimmed. All disks received their shards in about that order, so the sources
// read sequentially. This is only an optimization: the pass in key order that follows copies whatever it
// missed. Any peer's log will do, and so will none.

const (
	// logStepDuration is how long the next poll waits. The pacer ignores the disks' reports once they are 5 s old.
	logStepDuration = 2 * time.Second
	// maxLogPeerWait exceeds a reboot.
	maxLogPeerWait = 15 * time.Minute
)

// logCopy is the part of a copy in log order that is not stored.
type logCopy struct {
	reader *logReader // nil unless the copy is running
	// failedPeers are those whose logs the copy has abandoned.
	failedPeers diskset.Mask
	// listedCount is the number of records that the current peer has listed, and lastPageTime the arrival of its latest page.
	listedCount  uint64
	lastPageTime time.Time
	// running has the copies of the previous step, which end at runningEnd. They overlap the poll
	// and the next step, so that neither those nor one slow source leave the other disks idle.
	running    *pacedCopier
	runningEnd uint64
}

// mayAwaitLogPeer reports whether the pass's peer has been failing for less time than a restart at the beginning of another log would cost.
func (f *Follower) mayAwaitLogPeer() bool {
	rereadTime := time.Duration(f.logCopy.listedCount) * f.copier.limits.LogRereadTime
	return !f.copier.isUrgent.Load() && time.Since(f.logCopy.lastPageTime) < min(rereadTime, maxLogPeerWait)
}

// listUsableLogPeers returns the peers in whose logs the pass can continue or restart.
func (f *Follower) listUsableLogPeers() diskset.Mask {
	usable := f.lastSources.voting & f.peers &^ f.logCopy.failedPeers
	if !f.isBlank {
		usable &= f.listLocatedGaps() | diskset.MaskOf(f.comparison.logPeer)
	}
	return usable
}

// restartInOtherLog moves the pass to a peer among usable, or ends its copy in log order if there is none.
func (f *Follower) restartInOtherLog(usable diskset.Mask) {
	pass := &f.comparison
	if pass.isInLogOrder = usable != 0; usable == 0 {
		return
	}
	// The disks of one server choose different peers, since a listing occupies more than a core.
	pass.logPeer = (f.set.Position + 1 + f.set.Index) % f.set.DiskCount
	for !usable.Has(pass.logPeer) {
		pass.logPeer = (pass.logPeer + 1) % f.set.DiskCount
	}
	pass.logPosition = 0
	if !f.isBlank {
		pass.logPosition = f.gapStarts[pass.logPeer]
	}
	f.logCopy.listedCount = 0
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
	if usable := f.listUsableLogPeers(); !usable.Has(pass.logPeer) {
		if err := f.stopLogCopy(); err != nil {
			return err
		}
		if f.mayAwaitLogPeer() {
			clock.Sleep(ctx, maxRetryDelay)
		} else {
			f.restartInOtherLog(usable)
		}
		return nil
	}
	if f.logCopy.reader == nil {
		f.logCopy.reader = f.startLogReader(ctx, pass.logPeer, pass.logPosition)
		f.logCopy.runningEnd = pass.logPosition
	}
	copier := f.copier.newPacedCopier()
	last, readErr := f.startPageCopies(ctx, copier)
	if err := f.finishRunningCopies(); err != nil {
		return errors.Join(err, copier.wait(), f.stopLogCopy())
	}
	f.logCopy.running = copier
	f.logCopy.runningEnd = last.NextPosition
	if readErr == nil && !last.IsLast {
		return nil
	}
	if err := f.stopLogCopy(); err != nil {
		return err
	}
	switch {
	case last.IsLast:
		pass.isInLogOrder = false
	case f.mayAwaitLogPeer():
		clock.Sleep(ctx, maxRetryDelay)
	default:
		f.logger.Debug("rebuild continues with another peer's log", "position", pass.logPeer, "cause", readErr)
		f.logCopy.failedPeers |= diskset.MaskOf(pass.logPeer)
	}
	return nil
}

// startPageCopies consumes the pages of one step, and returns the last. readErr means that the reader has ended.
func (f *Follower) startPageCopies(ctx context.Context, copier *pacedCopier) (last logPage, readErr error) {
	last.ScanLogReply = &catchuppb.ScanLogReply{NextPosition: f.logCopy.runningEnd}
	seen := map[string]bool{}
	for startTime := time.Now(); !last.IsLast && time.Since(startTime) < logStepDuration; {
		page, isOpen := <-f.logCopy.reader.pages
		if !isOpen {
			return last, f.logCopy.reader.err
		}
		f.logCopy.listedCount += uint64(len(page.Keys) + len(page.marked))
		f.logCopy.lastPageTime = time.Now()
		keys := f.listAbsentKeys(page.Keys, seen)
		copier.startCopies(ctx, keys, len(page.Keys)-len(keys))
		f.startMarkedCopies(ctx, copier, page)
		last = page
	}
	return last, nil
}

// finishRunningCopies waits for the copies of the previous step, and moves the pass behind them.
func (f *Follower) finishRunningCopies() error {
	running := f.logCopy.running
	if running == nil {
		return nil
	}
	f.logCopy.running = nil
	err := running.wait()
	if err == nil {
		f.comparison.logPosition = f.logCopy.runningEnd
	}
	return err
}

// stopLogCopy returns once no copy in log order is running.
func (f *Follower) stopLogCopy() error {
	if f.logCopy.reader != nil {
		f.logCopy.reader.cancel()
		f.logCopy.reader = nil
	}
	defer f.source.missed.endUnreportedCopies()
	return f.finishRunningCopies()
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
	copier.startBulkCopies(ctx, lacking, &found)
}
