package replica

import (
	"context"
	"slices"
	"time"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// layoutTimeout is how long a request waits for a layout that a peer already has.
const layoutTimeout = time.Second

// WaitForLayout returns a layout that is current for set, or errcode.SlotMoved.
func (s *Service) WaitForLayout(set *quorum.Set) (*topology.Topology, error) {
	layout, err := s.sets.Layout.WaitForEpoch(context.Background(), set.View.State().LayoutEpoch, layoutTimeout)
	if err != nil {
		return nil, errcode.SlotMoved
	}
	return layout, nil
}

// findRole fails with errcode.LayoutOutdated if this server lacks a layout that the set has been fenced with.
func (r *replica) findRole(key string) (protocol.Role, *topology.Move, error) {
	state := r.set.View.State()
	layout := r.service.sets.Layout.Current()
	role, move := record.Key{Set: r.set.Index, Name: key}.FindRole(layout)
	if !role.IsCurrent(layout, state) {
		r.service.sets.Layout.ExpectEpoch(state.LayoutEpoch)
		return protocol.Foreign, nil, errcode.LayoutOutdated
	}
	if role == protocol.Foreign && layout.Epoch > state.LayoutEpoch {
		// The caller omits the key. A server with an older layout must not take that for its absence.
		return role, move, r.adoptLayoutEpoch(layout.Epoch)
	}
	return role, move, nil
}

// adoptLayoutEpoch raises the set's epoch, unless that layout is not durable yet. After a
// power loss, the set would then wait for a layout that it may have to serve itself.
func (r *replica) adoptLayoutEpoch(epoch uint64) error {
	if r.service.options.GetStoredEpoch() < epoch {
		return errcode.LayoutOutdated
	}
	r.set.View.Merge(quorum.SetState{LayoutEpoch: epoch})
	return nil
}

// checkServing refuses a key that the set does not serve. It is the last step of a vote, so
// that a vote which passes it precedes this disk's part in any fence or export.
func (r *replica) checkServing(key string) error {
	role, _, err := r.findRole(key)
	if err == nil && !role.IsServing() {
		return errcode.SlotMoved
	}
	return err
}

// checkStoring refuses a key that the set has dropped or will drop.
func (r *replica) checkStoring(key string) error {
	role, _, err := r.findRole(key)
	if err == nil && role == protocol.Foreign {
		return errcode.SlotMoved
	}
	return err
}

// omitForeignKeys returns the keys that catch-up must copy.
func (r *replica) omitForeignKeys(keys []*message.ScannedKey) (stored []*message.ScannedKey, err error) {
	stored = slices.DeleteFunc(slices.Clone(keys), func(key *message.ScannedKey) bool {
		role, _, roleErr := r.findRole(key.Key)
		if roleErr != nil {
			err = roleErr
		}
		return role == protocol.Foreign
	})
	return stored, err
}

func (r *replica) mayPurge(key string) bool {
	role, move, err := r.findRole(key)
	return err == nil && protocol.MayPurgeSlot(role, move)
}

// isHiddenFromListing reports whether key is foreign, or not part of the move with a nonzero moveNumber.
// A disk that cannot tell hides nothing, since the gateway judges each key again.
func (r *replica) isHiddenFromListing(key string, moveNumber uint64) bool {
	role, move, err := r.findRole(key)
	isOutsideMove := moveNumber != 0 && (move == nil || move.Number != moveNumber)
	return err == nil && (role == protocol.Foreign || isOutsideMove)
}
