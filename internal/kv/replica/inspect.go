package replica

import (
	"context"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/diskset"
	"skerry/internal/format/revisioned"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
)

// Copy is one disk's state of a key.
type Copy struct {
	Position   int
	Voting     bool
	Records    []revisioned.Record // oldest first
	ShardValid []bool              // parallel to Records
	Err        error
}

// Inspect reads and verifies every disk's copy of key, without a lock.
func (g *Registry) Inspect(ctx context.Context, setIndex int, key string) []Copy {
	set, request := g.sets.Get(setIndex), message.ReadRequest{Keys: []string{key}, Detail: message.DetailShards}.Append(nil)
	purgeFloor := set.View.State().PurgeFloor
	replies, err := set.Gather(ctx, quorum.GatherPlan{
		Class: transport.Small, Method: rpc.ReadRecords, Targets: set.AllPositions(),
		BuildRequest: func(int) []byte { return request },
		IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted == set.AllPositions() },
	})
	if err != nil && ctx.Err() == nil && set.View.State().PurgeFloor > purgeFloor {
		return g.Inspect(ctx, setIndex, key) // A purge has invalidated the replies that preceded it.
	}
	copies := make([]Copy, set.DiskCount)
	for position := range copies {
		result := &copies[position]
		result.Position = position
		if !replies.Accepted.Has(position) {
			result.Err = quorum.FindCause(err, position)
			continue
		}
		var candidates message.Candidates
		d := wire.NewDecoder(replies.Bodies[position])
		result.Voting = message.ReadSourceState(d)&message.SourceVoting != 0
		candidates.Read(position, d)
		for index := len(candidates) - 1; index >= 0; index-- {
			result.Records = append(result.Records, candidates[index].Record)
			result.ShardValid = append(result.ShardValid, candidates[index].ShardDisks != 0)
		}
		result.Err = d.Err()
	}
	return copies
}

// RequestRepair has the disks at positions queue their copies of key for repair. It does not wait.
func (g *Registry) RequestRepair(setIndex int, positions diskset.Mask, key string) {
	set := g.sets.Get(setIndex)
	set.Notify(positions, rpc.RepairRecord, wire.AppendString(set.AppendPrefix(nil), key), false)
}
