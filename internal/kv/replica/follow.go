package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/storage/disk"
)

const (
	followInterval    = time.Second
	retryInterval     = 100 * time.Millisecond
	progressStateName = "replica/progress"
	// stallReportDelay is how long healing must fail before the cause is logged.
	stallReportDelay = 10 * time.Second
)

// progress says how far this disk has copied from its peers. It is stored in the
// disk's log behind the copies, so it rolls back together with them.
type progress struct {
	cursors [quorum.MaxDiskCount]disk.Cursor
	// gaps are the peers whose cursor has skipped changes.
	gaps       quorum.Mask
	isBlank    bool
	comparison comparison
}

func (p *progress) encode() (b []byte) {
	for _, cursor := range p.cursors {
		b = appendCursor(b, cursor)
	}
	return p.comparison.append(wire.AppendBool(p.gaps.Append(b), p.isBlank))
}

func (p *progress) decode(d *wire.Decoder) {
	for position := range p.cursors {
		p.cursors[position] = readCursor(d)
	}
	p.gaps, p.isBlank, p.comparison = quorum.ReadMask(d), d.Bool(), readComparison(d)
}

// catchUpTarget is one sufficient poll after joining. The disk may vote once it
// has copied what enough of those sources had then.
type catchUpTarget struct {
	sources
	epochs    [quorum.MaxDiskCount]quorum.DiskEpochs
	positions [quorum.MaxDiskCount]uint64
	reached   quorum.Mask
}

// follower is the goroutine that takes a replica through joining and catching up,
// and then keeps it up to date.
type follower struct {
	*replica
	progress
	saved    progress
	target   *catchUpTarget
	nextPoll time.Time
	// votingPeers are the voting sources of the latest poll.
	votingPeers quorum.Mask
}

// run returns when ctx ends or the incarnation has to be replaced.
func (r *replica) run(ctx context.Context) error {
	f := &follower{replica: r}
	found, err := r.loadState(progressStateName, f.decode)
	if err != nil {
		return err
	}
	f.saved = f.progress
	f.progress.isBlank = f.progress.isBlank || !found && !r.hasRecords.Load()
	r.isBlank.Store(f.progress.isBlank)
	for lastSuccess, isReported := time.Now(), false; ctx.Err() == nil; {
		switch err := errors.Join(f.runStep(ctx), f.saveProgress()); {
		case err == nil:
			lastSuccess, isReported = time.Now(), false
		case errors.Is(err, errSuperseded), errors.Is(err, errMissedPurge), r.store.Err() != nil:
			return err
		default:
			if !isReported && time.Since(lastSuccess) > stallReportDelay && ctx.Err() == nil {
				r.logger.Warn("disk cannot catch up with its set", "cause", err)
				isReported = true
			}
			clock.Sleep(ctx, min(time.Since(lastSuccess)/4+retryInterval/10, followInterval))
		}
	}
	return ctx.Err()
}

func (f *follower) saveProgress() error {
	f.counters.isComparing.Store(f.comparison.isActive || f.gaps != 0 && !f.isVoting.Load())
	if err := f.saveRetries(); err != nil || f.progress == f.saved {
		return err
	}
	if err := f.saveState(progressStateName, f.encode()); err != nil {
		return err
	}
	f.saved = f.progress
	return nil
}

func (f *follower) runStep(ctx context.Context) error {
	if f.comparison.isActive && time.Now().Before(f.nextPoll) {
		return f.advanceComparison(ctx)
	}
	clock.Sleep(ctx, time.Until(f.nextPoll))
	startTime := time.Now()
	hasMore, err := f.pollPeers(ctx)
	if err != nil {
		return err
	}
	if hasMore && f.comparison.isActive {
		return f.advanceComparison(ctx) // a backlog of changes must not hold up a rebuild
	}
	if hasMore {
		f.throttle(ctx, startTime)
		return nil
	}
	// The disks of one server poll at the same time, so that they share system calls.
	offset := followInterval * time.Duration(f.set.Transport.Self()%quorum.MaxDiskCount) / quorum.MaxDiskCount
	f.nextPoll = time.Now().Add(followInterval - (time.Duration(time.Now().UnixNano())+offset)%followInterval)
	return f.retryRepairs(ctx)
}

func (r *replica) throttle(ctx context.Context, startTime time.Time) {
	r.service.options.Pacer.Throttle(ctx, time.Since(startTime))
}

// pollPeers runs one poll and acts on it. It reports whether the next poll should follow at once.
func (f *follower) pollPeers(ctx context.Context) (hasMore bool, err error) {
	mode := pollMissedChanges
	if f.table.Load() == nil {
		mode = pollNoChanges
	} else if !f.isVoting.Load() {
		mode = pollAllChanges
	}
	replies, found, err := f.gatherSources(ctx, methodPoll, func(position int) []byte {
		request := pollRequest{f.incarnation, mode, f.cursors[position]}
		if f.target != nil && f.target.reached.Has(position) {
			request.mode = pollMissedChanges
		}
		return request.append(nil)
	})
	f.mutex.Lock()
	for position := range replies.Accepted.Positions() {
		f.recordedBy[position] = replies.Epochs[position].Incarnation
	}
	f.mutex.Unlock()
	if staleErr := f.checkCurrent(); errors.Is(staleErr, errMissedPurge) && mode == pollNoChanges && err == nil {
		return false, errors.Join(staleErr, f.discardRecords(ctx))
	} else if errors.Is(staleErr, errSuperseded) || staleErr != nil && mode != pollNoChanges {
		return false, staleErr
	} else if err != nil {
		return false, err
	}

	f.votingPeers = found.voting & f.getPeers()
	polled, tokenCeiling := map[int]pollReply{}, uint64(0)
	for position := range (found.present & replies.Accepted).Positions() {
		if polled[position], err = decodePollReply(replies.Bodies[position]); err != nil {
			return false, fmt.Errorf("poll reply of position=%d: %w", position, err)
		}
		tokenCeiling = max(tokenCeiling, polled[position].tokenCeiling)
		hasMore = hasMore || polled[position].hasMore
	}
	if mode == pollNoChanges {
		return true, f.joinSet(ctx, tokenCeiling)
	}
	if err := f.applyChanges(ctx, polled); err != nil {
		return false, err
	}
	if mode == pollAllChanges {
		err = f.advanceCatchUp(ctx, found, &replies.Epochs, polled)
		return hasMore || f.isVoting.Load(), err
	}
	if found.isSufficient(found.present&^f.gaps) && !f.retries.takeOverflow() {
		// The other peers report every committed write that the skipped changes contained.
		f.gaps = 0
	} else {
		f.startComparison()
	}
	return hasMore, nil
}

// applyChanges copies the reported versions that this disk lacks, then advances the cursors.
func (f *follower) applyChanges(ctx context.Context, polled map[int]pollReply) error {
	versionsByKey := map[string]map[disk.Version]disk.Flags{}
	var changedKeys, lackingKeys []string
	for position := range f.set.DiskCount {
		for _, change := range polled[position].changes {
			if versionsByKey[change.Key] == nil {
				versionsByKey[change.Key] = map[disk.Version]disk.Flags{}
				changedKeys = append(changedKeys, change.Key)
			}
			versionsByKey[change.Key][change.Version] |= change.Flags
		}
	}
	for _, key := range changedKeys {
		records, err := f.store.Get(key)
		if err != nil {
			return err
		}
		for version, flags := range versionsByKey[key] {
			if !coversVersion(records, version, flags&disk.Marked) {
				lackingKeys = append(lackingKeys, key)
				break
			}
		}
	}
	if err := f.repairKeys(ctx, lackingKeys, false); err != nil {
		return err
	}
	for position, reply := range polled {
		if f.cursors[position] = reply.next; reply.isReset {
			f.gaps |= quorum.MaskOf(position)
			f.comparison.gaps &^= quorum.MaskOf(position)
		}
	}
	return nil
}

// advanceCatchUp starts voting once a target is reached, and chooses a new target
// if too many sources of the current one have left.
func (f *follower) advanceCatchUp(ctx context.Context, found sources, epochs *[quorum.MaxDiskCount]quorum.DiskEpochs, polled map[int]pollReply) error {
	var running quorum.Mask
	for position := range polled {
		if f.target != nil && epochs[position].Incarnation == f.target.epochs[position].Incarnation {
			running |= quorum.MaskOf(position)
		}
	}
	if f.target == nil || !f.target.isSufficient(f.target.reached|running) {
		f.target, running = &catchUpTarget{sources: found, epochs: *epochs}, found.present
		for position, reply := range polled {
			f.target.positions[position] = reply.headPosition
		}
	}
	for position, reply := range polled {
		isSource := running.Has(position) && f.target.present.Has(position)
		if isSource && (reply.isReset || reply.next.Position >= f.target.positions[position]) {
			f.target.reached |= quorum.MaskOf(position)
		}
	}
	if f.target.isSufficient(f.target.reached &^ f.gaps) {
		return f.startVoting(ctx)
	}
	if !f.target.isSufficient((f.target.reached | running) &^ f.gaps) {
		f.startComparison()
	}
	return nil
}

func (f *follower) startVoting(ctx context.Context) error {
	// The cursors have passed the versions that were skipped as undecodable.
	if err := f.repairKeys(ctx, f.retries.listKeys(func(retry) bool { return true }), false); err != nil {
		return err
	}
	err := f.updateMembership(func() error {
		if err := f.checkCurrent(); err != nil {
			return err
		}
		for position := range f.target.reached.Positions() {
			f.purgeEpoch.Store(max(f.purgeEpoch.Load(), f.target.epochs[position].PurgeEpoch))
		}
		return nil
	})
	if err != nil {
		return err
	}
	f.progress.isBlank = false
	if err := errors.Join(f.saveProgress(), f.store.Sync(ctx)); err != nil {
		return err
	}
	f.target = nil
	f.replica.isBlank.Store(false)
	f.isVoting.Store(true)
	f.logger.Info("disk is voting", "repairedCount", f.counters.repairedCount.Load())
	return nil
}

// discardRecords empties a disk that may hold versions whose tombstones are purged.
// Its caller has a sufficient round of peers that are not in that state.
func (f *follower) discardRecords(ctx context.Context) error {
	f.progress = progress{isBlank: true}
	// The durable floor above the epoch repeats this step after a crash.
	if err := errors.Join(f.saveProgress(), f.syncMembership(ctx)); err != nil {
		return err
	}
	if err := f.store.DiscardRecords(); err != nil {
		return err
	}
	return f.updateMembership(func() error {
		f.purgeEpoch.Store(f.set.View.State().PurgeFloor)
		return nil
	})
}
