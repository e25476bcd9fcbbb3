package voter

import (
	"context"
	"errors"

	"skerry/internal/base/wire"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/message"
)

// The membership is what a disk stores about its part in the set: its token ceiling, its purge epoch and its view.

const (
	membershipStateName = "replica/membership"

	// tokenCeilingStep covers about 16 million tokens.
	tokenCeilingStep = 1 << 37
)

// These errors end an incarnation.
var (
	ErrSuperseded  = errors.New("a peer knows a later incarnation of this disk")
	ErrMissedPurge = errors.New("the disk's records precede a completed purge")
)

// GetEpochs returns the epochs that a reply of this disk carries.
func (v *Voter) GetEpochs() diskset.DiskEpochs {
	return diskset.DiskEpochs{Incarnation: v.incarnation, PurgeEpoch: v.purgeEpoch.Load()}
}

// CheckCurrent returns an error if no quorum counts this incarnation's replies.
func (v *Voter) CheckCurrent() error {
	state := v.set.View.State()
	if state.Incarnations[v.set.Position] > v.incarnation {
		return ErrSuperseded
	}
	if state.PurgeFloor > v.purgeEpoch.Load() {
		return ErrMissedPurge
	}
	return nil
}

// updateMembership runs change and appends the resulting state to the log, without an fsync.
func (v *Voter) updateMembership(change func() error) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := change(); err != nil {
		return err
	}
	return v.saveMembership(v.tokenCeiling.Load())
}

// saveMembership requires the mutex. It publishes tokenCeiling only once it is in
// the log, so that it becomes durable before any write that relies on it.
func (v *Voter) saveMembership(tokenCeiling uint64) error {
	if v.isClosed {
		return errcode.NotVoting
	}
	// Without its purge epoch, a disk with one damaged log entry would have to discard all its records.
	// Such a disk loses its cursors, so it still compares with its peers before it votes.
	value := wire.AppendUvarint([]byte{stateFormatVersion}, tokenCeiling)
	value = wire.AppendUvarint(value, v.purgeEpoch.Load())
	if err := v.store.SetRetainedState(membershipStateName, v.set.View.State().Append(value)); err != nil {
		return err
	}
	v.tokenCeiling.Store(tokenCeiling)
	v.set.View.SetLocalEpochs(v.GetEpochs())
	return nil
}

// raiseTokenCeiling makes the ceiling in the log cover token. It does not block.
func (v *Voter) raiseTokenCeiling(token uint64) error {
	if token <= v.tokenCeiling.Load() {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.saveMembership(max(token+tokenCeilingStep, v.tokenCeiling.Load()))
}

// syncTokenCeiling returns once a durable ceiling covers token, for which the ceiling has been raised.
func (v *Voter) syncTokenCeiling(token uint64) error {
	if token <= v.durableCeiling.Load() {
		return nil
	}
	return v.SyncMembership(context.Background())
}

// SyncMembership makes the token ceiling, the purge epoch and the view durable.
func (v *Voter) SyncMembership(ctx context.Context) error {
	ceiling, state := v.tokenCeiling.Load(), v.set.View.State()
	if err := v.updateMembership(func() error { return nil }); err != nil {
		return err
	}
	if err := v.store.Sync(ctx); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.durableCeiling.Store(max(ceiling, v.durableCeiling.Load()))
	v.durableLayoutEpoch.Store(max(state.LayoutEpoch, v.durableLayoutEpoch.Load()))
	for position, incarnation := range state.Incarnations {
		v.durableIncarnations[position] = max(v.durableIncarnations[position], incarnation)
	}
	return nil
}

// RecordPeerIncarnation returns once the peer's incarnation is durable on this disk.
func (v *Voter) RecordPeerIncarnation(ctx context.Context, position int, incarnation diskset.Incarnation) error {
	v.mutex.Lock()
	isDurable := v.durableIncarnations[position] >= incarnation
	v.mutex.Unlock()
	if isDurable {
		return nil
	}
	v.set.View.RaiseIncarnation(position, incarnation)
	return v.SyncMembership(ctx)
}

// JoinSet adopts the highest token ceiling of a sufficient round, and accepts writes from then on.
func (v *Voter) JoinSet(ctx context.Context, peerCeiling uint64) error {
	v.mutex.Lock()
	floor := max(peerCeiling, v.tokenCeiling.Load())
	err := v.saveMembership(floor)
	v.mutex.Unlock()
	if err = errors.Join(err, v.SyncMembership(ctx)); err != nil {
		return err
	}
	v.table.Store(v.options.Locks.NewTable(v.set, floor, func(holders diskset.Mask, key string, requester lock.Priority) {
		v.set.Notify(holders, rpc.RevokeLock, message.Revocation{Key: key, Requester: requester}.Append(v.set.AppendPrefix(nil)), true)
	}))
	return nil
}

// GetTokenCeiling returns a bound of every token that the disk has granted or accepted.
func (v *Voter) GetTokenCeiling() uint64 { return v.tokenCeiling.Load() }
