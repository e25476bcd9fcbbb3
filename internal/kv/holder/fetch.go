package holder

import (
	"context"
	"errors"
	"fmt"

	"skerry/internal/base/fair"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/format/versioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
)

// decodeCandidate returns the state of version, with its Data if enough shards are present.
func (h *Holder) decodeCandidate(set *quorum.Set, version *message.Candidate) (*record.State, error) {
	state, err := record.DecodeState(version.Record)
	if err != nil || state.DataSize == 0 || !version.HasData() {
		return state, err
	}
	if version.Shards == nil {
		return nil, fmt.Errorf("version=%v has dataSize=%d but no shards", version.Version, state.DataSize)
	}
	state.Data, err = h.codec.Decode(version.Shards[:set.DiskCount], int(version.DataShards), state.DataSize)
	return state, err
}

// dataFetch reads the Data of one version. It needs no lock, because versions are immutable.
type dataFetch struct {
	round      quorum.Round
	key        record.Key
	version    versioned.Version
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
		// Disks drop a version once a newer one is marked.
		isSuperseding := c.Version.Compare(f.version) > 0 && c.IsMarked()
		if isSuperseding || c.Version == f.version && c.HasData() {
			return true
		}
	}
	return false
}

func (h *Holder) fetchVersion(ctx context.Context, key record.Key, version versioned.Version, plan quorum.Plan) (*record.State, error) {
	set := h.sets.Get(key.Set)
	f := &dataFetch{key: key, version: version}
	plan.Method = rpc.ReadRecords
	plan.Minimum = 1
	plan.Owner = fair.GetOwner(ctx)
	plan.ReadsShards = true
	defer context.AfterFunc(ctx, func() { f.round.Abort(ctx.Err()) })()
	err := f.round.Run(set, plan, f).Err
	defer f.candidates.ReleaseShards()
	var state *record.State
	if fetched := f.candidates.Find(version); fetched != nil && fetched.HasData() {
		state, err = h.decodeCandidate(set, fetched)
	} else if err == nil {
		err = errcode.NewerVersion
	}
	if errors.Is(err, record.ErrOverloaded) {
		return nil, err // Another holder would need more seeks on the same disks.
	}
	if err != nil {
		return nil, wrapUnavailable(fmt.Errorf("read shards of key=%q version=%v: %w", key.Name, version, err))
	}
	return state, nil
}

// ReadVersion returns a stored record with its Data, for healing. It takes no lock.
func (h *Holder) ReadVersion(ctx context.Context, key record.Key, stored versioned.Record) (record.Value, error) {
	state, err := record.DecodeState(stored)
	if err == nil && !state.HasData() {
		plan := quorum.Plan{Class: transport.Heal, Initial: h.sets.Get(key.Set).InlineDataShards(), Latency: &h.latency.healShards}
		state, err = h.fetchVersion(ctx, key, stored.Version, plan)
	}
	if err != nil {
		return record.Value{}, err
	}
	return state.Value, nil
}
