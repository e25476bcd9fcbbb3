package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/cluster/quorum"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/replica/replicapb"
)

const (
	pollInterval  = time.Second
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = pollInterval / 4
)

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
	catchUpState
	saved    catchUpState
	target   *catchUpTarget
	nextPoll time.Time
	// votingPeers are the voting sources of the latest poll.
	votingPeers quorum.Mask
	// failedLogPeers are those whose logs a copy in log order has abandoned.
	failedLogPeers quorum.Mask
	late           latePolls
	wakeup         worker.Wakeup
	backlogSamples
}

// run returns when ctx ends or the incarnation has to be replaced.
func (r *replica) run(ctx context.Context) error {
	f := &follower{replica: r, wakeup: worker.NewWakeup()}
	f.late.results = make(chan latePollResult, quorum.MaxDiskCount)
	f.initialRecordCount = r.store.Stats().RecordCount
	found, err := r.loadState(catchUpStateName, f.decode)
	if err != nil {
		return err
	}
	f.saved = f.catchUpState
	f.catchUpState.isBlank = f.catchUpState.isBlank || !found && !r.hasRecords.Load()
	r.isBlank.Store(f.catchUpState.isBlank)
	r.counters.startedBlank.Store(f.catchUpState.isBlank)

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	worker.Task{
		Name: "catch-up", Logger: r.logger, Wakeup: f.wakeup,
		Backoff: clock.Backoff{Min: minRetryDelay, Max: maxRetryDelay},
		Step: func(ctx context.Context) (time.Duration, error) {
			err := errors.Join(f.runStep(ctx), f.saveCatchUpState())
			if errors.Is(err, errSuperseded) || errors.Is(err, errMissedPurge) || err != nil && r.store.Err() != nil {
				stop(err)
			}
			if f.comparison.isActive {
				return 0, err
			}
			return time.Until(f.nextPoll), err
		},
	}.Run(ctx)
	return context.Cause(ctx)
}

// runStep polls if that is due. It also advances a comparison, which a backlog of changes must not hold up.
func (f *follower) runStep(ctx context.Context) error {
	if err := f.applyLatePolls(ctx); err != nil {
		return err
	}
	if !time.Now().Before(f.nextPoll) {
		hasMore, err := f.pollPeers(ctx)
		if err != nil {
			return err
		}
		if !hasMore {
			f.scheduleNextPoll()
		}
	}
	if f.comparison.isActive {
		f.counters.isComparing.Store(true)
		return f.advanceComparison(ctx)
	}
	return nil
}

// scheduleNextPoll makes the disks of one server poll at the same time, so that they share system calls.
func (f *follower) scheduleNextPoll() {
	now := time.Now()
	offset := pollInterval * time.Duration(f.set.Transport.Self()%quorum.MaxDiskCount) / quorum.MaxDiskCount
	f.nextPoll = now.Add(pollInterval - (time.Duration(now.UnixNano())+offset)%pollInterval)
}

func (f *follower) buildPollRequest(position int) *replicapb.PollRequest {
	request := &replicapb.PollRequest{
		DiskId:      f.store.ID(),
		Incarnation: uint64(f.incarnation), Mode: replicapb.PollRequest_ALL_CHANGES,
		Cursor: encodeCursor(f.cursors[position]), AvoidsDisk: f.late.running.Has(position),
	}
	if f.table.Load() == nil {
		request.Mode = replicapb.PollRequest_NO_CHANGES
	} else if f.isVoting.Load() || f.target != nil && f.target.reached.Has(position) {
		request.Mode = replicapb.PollRequest_MISSED_CHANGES
	}
	return request
}

// pollPeers runs one poll and acts on it. It reports whether the next poll should follow at once.
func (f *follower) pollPeers(ctx context.Context) (hasMore bool, err error) {
	hasJoined := f.table.Load() != nil
	replies, found, err := f.gatherSources(ctx, rpc.PollChanges, func(position int) []byte {
		return wire.AppendMessage(nil, f.buildPollRequest(position))
	})
	f.mutex.Lock()
	for position := range replies.Accepted.Positions() {
		f.recordedBy[position] = replies.Epochs[position].Incarnation
	}
	f.mutex.Unlock()
	staleErr := f.checkCurrent()
	switch {
	case errors.Is(staleErr, errMissedPurge) && !hasJoined && err == nil:
		return false, errors.Join(staleErr, f.discardRecords(ctx))
	case errors.Is(staleErr, errSuperseded), staleErr != nil && hasJoined:
		return false, staleErr
	case err != nil:
		return false, err
	}

	f.votingPeers = found.voting & f.getPeers()
	polled := map[int]pollReply{}
	var tokenCeiling uint64
	for position := range (found.present & replies.Accepted).Positions() {
		polled[position], err = decodePollReply(replies.Bodies[position])
		if err != nil {
			return false, fmt.Errorf("poll reply of position=%d: %w", position, err)
		}
		tokenCeiling = max(tokenCeiling, polled[position].tokenCeiling)
		hasMore = hasMore || polled[position].hasMore
	}
	f.publishReports(polled, found.blank)
	if !hasJoined {
		return true, f.joinSet(ctx, tokenCeiling)
	}
	if err := f.applyChanges(ctx, polled); err != nil {
		return false, err
	}
	f.startLatePolls(ctx, f.getPeers()&f.set.ResponsivePositions()&^replies.Accepted)
	defer f.publishBacklog(0)
	if f.isVoting.Load() {
		return hasMore, f.compareIfIncomplete(found)
	}
	err = f.advanceCatchUp(ctx, found, &replies.Epochs, polled)
	return hasMore || f.isVoting.Load(), err
}

// compareIfIncomplete starts a comparison if a voting disk has lost track of keys that it may lack.
func (f *follower) compareIfIncomplete(found sources) error {
	if found.isSufficient(found.present &^ f.gaps) {
		// The other peers report every committed write that the skipped changes contained.
		f.gaps = 0
	} else {
		f.startComparison()
	}
	// A comparison that is already running may have passed the keys that overflowed.
	if f.comparison.isActive || !f.queue.IsScanDue(repairqueue.Record) {
		return nil
	}
	f.startComparison()
	if err := f.saveCatchUpState(); err != nil {
		return err
	}
	f.queue.ClearOverflow(repairqueue.Record)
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
		f.target = &catchUpTarget{sources: found, epochs: *epochs}
		running = found.present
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
	if err := f.repairKeys(ctx, repairqueue.ListKeys(f.queue.List(repairqueue.Record)), copyBeforeVoting); err != nil {
		return err
	}
	var purgeEpoch uint64
	for position := range f.target.reached.Positions() {
		purgeEpoch = max(purgeEpoch, f.target.epochs[position].PurgeEpoch)
	}
	if err := f.dropBeforeAdopting(ctx, purgeEpoch); err != nil {
		return err
	}
	err := f.updateMembership(func() error {
		if err := f.checkCurrent(); err != nil {
			return err
		}
		f.purgeEpoch.Store(max(f.purgeEpoch.Load(), purgeEpoch))
		return nil
	})
	if err != nil {
		return err
	}
	f.catchUpState.isBlank = false
	if err := errors.Join(f.saveCatchUpState(), f.store.Sync(ctx)); err != nil {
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
	f.catchUpState = catchUpState{isBlank: true}
	// The durable floor above the epoch repeats this step after a crash.
	if err := errors.Join(f.saveCatchUpState(), f.syncMembership(ctx)); err != nil {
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
