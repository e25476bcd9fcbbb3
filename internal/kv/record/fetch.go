package record

import (
	"context"
	"fmt"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/kv/replica"
	"skerry/internal/storage/disk"
)

func (s *Service) decodeData(set *quorum.Set, version *replica.Candidate, dataSize int) ([]byte, error) {
	if dataSize == 0 {
		return nil, nil
	}
	if version.Shards == nil {
		return nil, fmt.Errorf("version=%v has dataSize=%d but no shards", version.Version, dataSize)
	}
	return s.codec.Decode(version.Shards[:set.DiskCount], int(version.DataShards), dataSize)
}

// shardFetch reads the shards of one version. It needs no lock, because versions are immutable.
type shardFetch struct {
	round      quorum.Round
	name       string
	version    disk.Version
	candidates replica.Candidates
}

func (f *shardFetch) AppendRequest(b []byte, _, _ int) (head, tail []byte) {
	return replica.ReadRequest{Keys: []string{f.name}, Detail: replica.DetailShards}.Append(b), nil
}

func (f *shardFetch) ReadReply(position int, d *wire.Decoder) {
	f.candidates.ReadSingleKeyReply(position, d)
}

func (f *shardFetch) IsComplete(quorum.Mask) bool {
	for _, c := range f.candidates {
		if order := c.Version.Compare(f.version); order > 0 && c.IsMarked() || order == 0 && c.HasData() {
			return true
		}
	}
	return false
}

// fetchData returns a copy of value with its Data.
func (s *Service) fetchData(ctx context.Context, key Key, value *snapshot, class transport.Class) (*snapshot, error) {
	if value.hasData() {
		return value, nil
	}
	set, f := s.sets[key.Set], &shardFetch{name: key.Name, version: value.Version}
	plan := quorum.Plan{Class: class, Method: replica.MethodRead, Initial: set.InlineDataShards(), Minimum: 1, Latency: &s.latency.fetch, HedgeCount: 2}
	if class == transport.Heal {
		plan.Latency = &s.latency.healFetch
	}
	defer context.AfterFunc(ctx, func() { f.round.Abort(ctx.Err()) })()
	err := f.round.Run(set, plan, f).Err
	defer f.candidates.ReleaseShards()
	complete := *value
	if fetched := f.candidates.Find(value.Version); fetched != nil && fetched.HasData() {
		complete.Data, err = s.decodeData(set, fetched, value.DataSize)
	} else if err == nil {
		err = errcode.NewerVersion
	}
	if err != nil {
		return nil, fmt.Errorf("read shards of key=%q version=%v: %w", key.Name, value.Version, err)
	}
	return &complete, nil
}

// ReadVersion returns a stored record with its Data, for healing. It takes no lock.
func (s *Service) ReadVersion(ctx context.Context, key Key, record disk.Record) (Value, error) {
	value, err := decodeSnapshot(record)
	if err != nil {
		return Value{}, err
	}
	if value, err = s.fetchData(ctx, key, value, transport.Heal); err != nil {
		return Value{}, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return value.Value, nil
}
