package voter

import (
	"context"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// LayoutTimeout is how long a request waits for a layout that a peer already has.
const LayoutTimeout = time.Second

// WaitForLayout returns a layout that is current for set, or errcode.SlotMoved.
func WaitForLayout(tracker *topology.Tracker, set *quorum.Set) (*topology.Topology, error) {
	layout, err := tracker.WaitForEpoch(context.Background(), set.View.State().LayoutEpoch, LayoutTimeout)
	if err != nil {
		return nil, errcode.SlotMoved
	}
	return layout, nil
}

// FindRole returns the role of the set for key, and the move of its slot or nil.
// It fails with errcode.LayoutOutdated if this server lacks a layout that the set has been fenced with.
func (v *Voter) FindRole(key string) (protocol.Role, *topology.Move, error) {
	state := v.set.View.State()
	layout := v.options.Layout.Current()
	role, move := record.Key{Set: v.set.Index, Name: key}.FindRole(layout)
	if !role.IsCurrent(layout, state) {
		v.options.Layout.ExpectEpoch(state.LayoutEpoch)
		return protocol.Foreign, nil, errcode.LayoutOutdated
	}
	if role == protocol.Foreign && layout.Epoch > state.LayoutEpoch {
		// The caller omits the key. A server with an older layout must not take that for its absence.
		return role, move, v.adoptLayoutEpoch(layout.Epoch)
	}
	return role, move, nil
}

// adoptLayoutEpoch raises the set's epoch, unless that layout is not durable yet. After a
// power loss, the set would then wait for a layout that it may have to serve itself.
func (v *Voter) adoptLayoutEpoch(epoch uint64) error {
	if v.options.GetStoredEpoch() < epoch {
		return errcode.LayoutOutdated
	}
	v.set.View.Merge(diskset.SetState{LayoutEpoch: epoch})
	return nil
}

// checkServing refuses a key that the set does not serve. It is the last step of a vote, so
// that a vote which passes it precedes this disk's part in any fence or export.
func (v *Voter) checkServing(key string) error {
	role, _, err := v.FindRole(key)
	if err == nil && !role.IsServing() {
		return errcode.SlotMoved
	}
	return err
}

// checkStoring refuses a key that the set has dropped or will drop.
func (v *Voter) checkStoring(key string) error {
	role, _, err := v.FindRole(key)
	if err == nil && role == protocol.Foreign {
		return errcode.SlotMoved
	}
	return err
}

// isHiddenFromListing reports whether key is foreign, or not part of the move with a nonzero moveNumber.
// A disk that cannot tell hides nothing, since the gateway judges each key again.
func (v *Voter) isHiddenFromListing(key string, moveNumber uint64) bool {
	role, move, err := v.FindRole(key)
	isOutsideMove := moveNumber != 0 && (move == nil || move.Number != moveNumber)
	return err == nil && (role == protocol.Foreign || isOutsideMove)
}

func (v *Voter) handleFenceEpoch(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	epoch := d.Uvarint()
	// Only a disk that has joined knows the tokens that it granted before its start.
	if _, err := v.getTableForAnySender(d, false); err != nil {
		return err
	}
	v.Serve(c, func() ([]byte, error) {
		err := v.SyncLayoutEpoch(context.Background(), epoch)
		v.observePartitionTokens()
		return nil, err
	})
	return nil
}

// SyncLayoutEpoch returns once the disk has durably adopted epoch.
func (v *Voter) SyncLayoutEpoch(ctx context.Context, epoch uint64) error {
	if v.durableLayoutEpoch.Load() >= epoch {
		return nil
	}
	v.options.WaitForStoredEpoch(ctx, epoch, LayoutTimeout)
	if err := v.adoptLayoutEpoch(epoch); err != nil {
		return err
	}
	return v.SyncMembership(ctx)
}

// WaitForWrites returns once every write that has passed its checks is in the store. The disk must have joined.
func (v *Voter) WaitForWrites() { v.table.Load().WaitForWrites() }
