package holder

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
)

// decodeCandidate returns the state of revision, with its Data if enough shards are present.
func (h *Holder) decodeCandidate(set *quorum.Set, revision *message.Candidate) (*record.State, error) {
	state, err := record.DecodeState(revision.Record)
	if err != nil || state.GetStoredSize() == 0 || !revision.HasData() {
		return state, err
	}
	if revision.Shards == nil {
		return nil, fmt.Errorf("revision=%v has dataSize=%d but no shards", revision.Revision, state.DataSize)
	}
	stored, err := h.codec.Decode(revision.Shards[:set.DiskCount], int(revision.DataShards), state.GetStoredSize())
	if err == nil {
		state.SetStoredData(stored)
	}
	return state, err
}

// dataFetch reads the Data of one revision. It needs no lock, because revisions are immutable.
type dataFetch struct {
	round      quorum.Round
	key        record.Key
	revision   revisioned.Revision
	candidates message.Candidates
}

func (f *dataFetch) AppendRequest(b []byte, _, _ int) (head, tail []byte) {
	return message.ReadRequest{Keys: []string{f.key.Name}, Detail: message.DetailBodies}.Append(b), nil
}

func (f *dataFetch) ReadReply(position int, d *wire.Decoder) {
	f.candidates.ReadSingleKeyReply(position, d)
}

func (f *dataFetch) IsComplete(diskset.Mask) bool {
	for _, c := range f.candidates {
		// Disks drop a revision once a newer one is marked.
		isSuperseding := c.Revision.Compare(f.revision) > 0 && c.IsMarked()
		if isSuperseding || c.Revision == f.revision && c.HasData() {
			return true
		}
	}
	return false
}

func (h *Holder) fetchRevision(ctx context.Context, key record.Key, revision revisioned.Revision, plan quorum.Plan) (*record.State, error) {
	set := h.sets.Get(key.Set)
	f := &dataFetch{key: key, revision: revision}
	plan.Method = rpc.ReadRecords
	plan.Minimum = 1
	plan.Owner = fair.GetOwner(ctx)
	plan.ReadsShards = true
	// While this server's disk is being replaced, its successors alone would otherwise seek for all of its keys.
	plan.Rotation = int(uint16(xxh3.HashString(key.Name)))
	defer context.AfterFunc(ctx, func() { f.round.Abort(ctx.Err()) })()
	err := f.round.Run(set, plan, f).Err
	defer f.candidates.ReleaseShards()
	var state *record.State
	if fetched := f.candidates.Find(revision); fetched != nil && fetched.HasData() {
		state, err = h.decodeCandidate(set, fetched)
	} else if err == nil {
		err = errcode.NewerRevision
	}
	if errors.Is(err, record.ErrOverloaded) {
		return nil, err // Another holder would need more seeks on the same disks.
	}
	if err != nil {
		return nil, wrapUnavailable(fmt.Errorf("read shards of key=%q revision=%v: %w", key.Name, revision, err))
	}
	return state, nil
}

// ReadRevision returns a stored record with its Data, for healing. It takes no lock.
func (h *Holder) ReadRevision(ctx context.Context, key record.Key, stored revisioned.Record) (record.Value, error) {
	state, err := record.DecodeState(stored)
	if err == nil && !state.HasData() {
		plan := quorum.Plan{Class: transport.Heal, Initial: h.sets.Get(key.Set).InlineDataShards(), Latency: &h.latency.healShards}
		state, err = h.fetchRevision(ctx, key, stored.Revision, plan)
	}
	if err != nil {
		return record.Value{}, err
	}
	return state.Value, nil
}
