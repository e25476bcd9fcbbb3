package holder

import (
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/forward"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// unlockedRead serves a hedged read as a listing would, from V voting disks. It takes no lock and
// recovers nothing, so it does not disturb a holder that turns out to be merely late.
type unlockedRead struct {
	revisionReports
	round quorum.Round
	key   string
}

func (r *unlockedRead) AppendRequest(b []byte, _, _ int) (head, tail []byte) {
	return message.ReadRequest{Keys: []string{r.key}, Detail: message.DetailRevisions}.Append(b), nil
}

func (r *unlockedRead) ReadReply(position int, d *wire.Decoder) {
	if message.ReadIsVoting(d) {
		r.reporters |= diskset.MaskOf(position)
		r.candidates.Read(position, d)
	}
}

func (h *Holder) serveUnlockedRead(set *quorum.Set, op *operation) {
	state, err := h.readUnlocked(set, op)
	switch {
	case err != nil:
		op.fail(wrapUnavailable(err))
	case state.Exists:
		op.answer(forward.Reply{}, state)
	default:
		op.answer(forward.Reply{Err: record.ErrNotFound}, state)
	}
}

func (h *Holder) readUnlocked(set *quorum.Set, op *operation) (*record.State, error) {
	layout := h.sets.Layout.Current()
	r := &unlockedRead{revisionReports: revisionReports{set: set}, key: op.Key.Name}
	result := r.round.Run(set, quorum.Plan{
		Class: transport.Small, Method: rpc.ReadRecords, Excluded: op.SilentHolder, Latency: &h.latency.unlocked,
		Initial: set.ValidationQuorum(), Minimum: set.ValidationQuorum(),
	}, r)
	found, err := r.conclude(h, result, 0)
	if err != nil {
		return nil, err
	}
	role, _ := op.Key.FindRole(layout)
	hasAllKeysOfSlot := role.HasAllKeys() && role.IsCurrent(layout, set.View.State())
	if found.action != protocol.Use || !hasAllKeysOfSlot {
		return nil, errcode.HolderDeclined
	}
	if found.state.HasData() || !op.needsData(found.state) {
		return found.state, nil
	}
	if loaded := h.findCachedBody(op.Key, found.state); loaded != nil {
		return loaded, nil
	}
	return h.fetchRevision(op.caller.Context(), op.Key, found.state.Revision, quorum.Plan{
		Class: transport.Small, Excluded: op.SilentHolder, Initial: set.InlineDataShards(), Latency: &h.latency.shards,
	})
}
