package catchup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/base/worker"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/catchup/catchuppb"
	"skerry/internal/kv/message"
	"skerry/internal/kv/repairqueue"
	"skerry/internal/kv/voter"
	"skerry/internal/storage/disk"
)

const (
	pollInterval  = time.Second
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = pollInterval / 4
	// For connectionTimeout after a start, a peer that does not answer may merely not be connected yet.
	connectionTimeout = 3 * time.Second
)

// catchUpTarget is one sufficient poll after joining. The disk may vote once it
// has copied what enough of those sources had then.
type catchUpTarget struct {
	sources
	epochs    [diskset.MaxDiskCount]diskset.DiskEpochs
	positions [diskset.MaxDiskCount]uint64
	reached   diskset.Mask
}

// Dropper removes the records of slots that have left the set.
type Dropper interface {
	// DropBeforeAdopting prepares the disk to adopt a purgeEpoch that it did not confirm itself.
	DropBeforeAdopting(ctx context.Context, purgeEpoch uint64) error
}

// Follower takes one incarnation of a disk through joining and catching up, and then keeps it up to date.
type Follower struct {
	localDisk
	copier   *Copier
	source   *Source
	dropper  Dropper
	queue    *repairqueue.Queue
	workers  *worker.Pool
	logger   *slog.Logger
	counters counters

	// The remaining fields belong to the goroutine of Run.
	catchUpState
	saved               catchUpState
	target              *catchUpTarget
	startTime, nextPoll time.Time
	keyOrderPass        keyOrderPass
	// lastSources are those of the latest poll.
	lastSources sources
	// gapStarts has the position at which the gap of each peer in gaps begins, or 0 if that is unknown.
	gapStarts [diskset.MaxDiskCount]uint64
	logCopy   logCopy
	// nextDeletionKey is where copyDeletions continues.
	nextDeletionKey string
	held            *heldChanges
	writeCredit     int
	late            latePolls
	wakeup          worker.Wakeup
	backlogSamples
}

// NewFollower returns a Follower for the disk of copier and source.
func NewFollower(copier *Copier, source *Source, dropper Dropper, workers *worker.Pool, logger *slog.Logger) *Follower {
	return &Follower{
		localDisk: copier.localDisk, copier: copier, source: source, dropper: dropper, queue: copier.queue,
		workers: workers, logger: logger, wakeup: worker.NewWakeup(), held: newHeldChanges(),
		late: latePolls{results: make(chan latePollResult, diskset.MaxDiskCount)},
	}
}

// Run returns when ctx ends or the incarnation has to be replaced.
func (f *Follower) Run(ctx context.Context) error {
	defer f.source.stopListings()
	f.startTime = time.Now()
	f.initialRecordCount = f.store.Stats().RecordCount
	found, err := voter.LoadState(f.store, catchUpStateName, f.decode)
	if err != nil {
		return err
	}
	f.saved = f.catchUpState
	hasRecords := f.voter.GetSourceState()&message.SourceHasRecords != 0
	f.isBlank = f.isBlank || !found && !hasRecords
	f.voter.SetBlank(f.isBlank)
	f.counters.startedBlank.Store(f.isBlank)
	if f.isBlank && f.comparison.logPosition > 0 {
		f.logCopy = logCopy{listedCount: f.initialRecordCount, lastPageTime: f.startTime}
	}

	ctx, stop := context.WithCancelCause(fair.WithOwner(ctx, fair.CatchUp))
	defer stop(nil)
	worker.Task{
		Name: "catch-up", Logger: f.logger, Wakeup: f.wakeup,
		Backoff: clock.Backoff{Min: minRetryDelay, Max: maxRetryDelay},
		Step: func(ctx context.Context) (time.Duration, error) {
			err := errors.Join(f.runStep(ctx), f.saveCatchUpState())
			if errors.Is(err, disk.ErrFull) && f.voter.HasJoined() {
				err = errors.Join(err, f.copyDeletions(ctx))
			}
			if errors.Is(err, voter.ErrSuperseded) || errors.Is(err, voter.ErrMissedPurge) || err != nil && f.store.Err() != nil {
				stop(err)
			}
			if f.comparison.isActive {
				return 0, err
			}
			return time.Until(f.nextPoll), err
		},
	}.Run(ctx)
	_ = f.stopLogCopy() // ctx has ended, and the next incarnation repeats these copies.
	return context.Cause(ctx)
}

// runStep polls if that is due. It also advances a comparison, which a backlog of changes must not hold up.
func (f *Follower) runStep(ctx context.Context) error {
	if err := f.applyLatePolls(ctx); err != nil {
		return err
	}
	if !time.Now().Before(f.nextPoll) {
		hasMore, err := f.pollPeers(ctx)
		if err != nil {
			return err
		}
		if !hasMore {
			f.forgetBacklog()
			f.scheduleNextPoll()
		}
	}
	if f.comparison.isActive {
		f.counters.isComparing.Store(true)
		return f.advanceComparison(ctx)
	}
	return nil
}

// forgetBacklog frees the memory of a backlog, and keeps earlier writes from paying for the next one.
func (f *Follower) forgetBacklog() {
	f.held = newHeldChanges()
	f.source.missed.acceptedCount.Store(0)
	f.writeCredit = 0
}

// scheduleNextPoll makes the disks of one server poll at the same time, so that they share system calls.
func (f *Follower) scheduleNextPoll() {
	now := time.Now()
	offset := pollInterval * time.Duration(f.set.Transport.Self()%diskset.MaxDiskCount) / diskset.MaxDiskCount
	f.nextPoll = now.Add(pollInterval - (time.Duration(now.UnixNano())+offset)%pollInterval)
}

func (f *Follower) buildPollRequest(position int) *catchuppb.PollRequest {
	request := &catchuppb.PollRequest{
		DiskId:      f.store.ID(),
		Incarnation: uint64(f.voter.GetEpochs().Incarnation), Mode: catchuppb.PollRequest_ALL_CHANGES,
		Cursor: encodeCursor(f.cursors[position]), AvoidsDisk: f.late.running.Has(position),
	}
	if !f.voter.HasJoined() {
		request.Mode = catchuppb.PollRequest_NO_CHANGES
	} else if f.voter.IsVoting() || f.target != nil && f.target.reached.Has(position) {
		request.Mode = catchuppb.PollRequest_MISSED_CHANGES
	}
	return request
}

// pollPeers runs one poll and acts on it. It reports whether the next poll should follow at once.
func (f *Follower) pollPeers(ctx context.Context) (hasMore bool, err error) {
	hasJoined, startedAt := f.voter.HasJoined(), f.set.Transport.Clock().Stalls().Now()
	replies, found, err := f.copier.gatherSources(ctx, rpc.PollChanges, func(position int) []byte {
		return wire.AppendMessage(nil, f.buildPollRequest(position))
	})
	f.copier.observePollReplies(replies)
	staleErr := f.voter.CheckCurrent()
	switch {
	case errors.Is(staleErr, voter.ErrMissedPurge) && !hasJoined && err == nil:
		return false, errors.Join(staleErr, f.discardRecords(ctx))
	case errors.Is(staleErr, voter.ErrSuperseded), staleErr != nil && hasJoined:
		return false, staleErr
	case err != nil:
		return false, err
	}

	f.lastSources = found
	f.copier.isUrgent.Store(f.isVoteNeeded(found, replies.Accepted))
	polled := map[int]pollReply{}
	var tokenCeiling uint64
	for position := range (found.present & replies.Accepted).Positions() {
		polled[position], err = decodePollReply(replies.Bodies[position])
		if err == nil {
			err = f.voter.AdoptVersioningStates(polled[position].versioningStates)
		}
		if err != nil {
			return false, fmt.Errorf("poll reply of position=%d: %w", position, err)
		}
		tokenCeiling = max(tokenCeiling, polled[position].tokenCeiling)
		hasMore = hasMore || polled[position].hasMore
	}
	f.source.publishReports(polled, found.blank)
	if !hasJoined {
		return true, f.voter.JoinSet(ctx, tokenCeiling)
	}
	if err := f.applyChanges(ctx, polled); err != nil {
		return false, err
	}
	f.startLatePolls(ctx, f.peers&f.set.ResponsivePositions()&^replies.Accepted)
	defer f.publishBacklog(0)
	if f.voter.IsVoting() {
		err = f.compareIfIncomplete(found)
		if !hasMore && !f.comparison.isActive {
			f.counters.caughtUpAt.Store(int64(startedAt))
		}
		return hasMore, err
	}
	err = f.advanceCatchUp(ctx, found, &replies.Epochs, polled)
	return hasMore || f.voter.IsVoting(), err
}

// isVoteNeeded reports whether the set lacks a write quorum of voting disks, and this one can soon be part of it.
func (f *Follower) isVoteNeeded(found sources, answered diskset.Mask) bool {
	// The first answer of a peer does not count as a source, so it says nothing about its vote.
	notVoting := f.set.AllPositions() &^ found.voting &^ (answered &^ found.present)
	if time.Since(f.startTime) < connectionTimeout {
		notVoting &= found.present
	}
	return !f.isBlank && !f.voter.IsVoting() && notVoting.Count() > f.set.ParityCount
}

// compareIfIncomplete starts a comparison if a voting disk has lost track of keys that it may lack.
func (f *Follower) compareIfIncomplete(found sources) error {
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
func (f *Follower) advanceCatchUp(ctx context.Context, found sources, epochs *[diskset.MaxDiskCount]diskset.DiskEpochs, polled map[int]pollReply) error {
	var running diskset.Mask
	for position := range polled {
		if f.target != nil && epochs[position].Incarnation == f.target.epochs[position].Incarnation {
			running |= diskset.MaskOf(position)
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
			f.target.reached |= diskset.MaskOf(position)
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

func (f *Follower) startVoting(ctx context.Context) error {
	// The cursors have passed the revisions that were skipped as undecodable.
	if err := f.copier.repairKeys(ctx, repairqueue.ListKeys(f.queue.List(repairqueue.Record)), copyBeforeVoting); err != nil {
		return err
	}
	var purgeEpoch uint64
	for position := range f.target.reached.Positions() {
		purgeEpoch = max(purgeEpoch, f.target.epochs[position].PurgeEpoch)
	}
	if err := f.dropper.DropBeforeAdopting(ctx, purgeEpoch); err != nil {
		return err
	}
	if err := f.voter.AdoptPurgeEpoch(purgeEpoch); err != nil {
		return err
	}
	f.isBlank = false
	if err := errors.Join(f.saveCatchUpState(), f.store.Sync(ctx)); err != nil {
		return err
	}
	f.target = nil
	f.copier.isUrgent.Store(false)
	f.voter.StartVoting()
	f.logger.Info("disk is voting", "repairedCount", f.copier.repairedCount.Load())
	return nil
}

// discardRecords empties a disk that may hold revisions whose tombstones are purged.
// Its caller has a sufficient round of peers that are not in that state.
func (f *Follower) discardRecords(ctx context.Context) error {
	f.catchUpState = catchUpState{isBlank: true}
	// The durable floor above the epoch repeats this step after a crash.
	if err := errors.Join(f.saveCatchUpState(), f.voter.SyncMembership(ctx)); err != nil {
		return err
	}
	return f.voter.DiscardRecords()
}
