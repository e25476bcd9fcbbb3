package replica

import (
	"context"
	"errors"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/message"
	"skerry/internal/storage/disk"
)

func (r *replica) handleRead(c call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadReadRequest(d)
	if d.Err() != nil {
		return d.Err()
	}
	priority := disk.Client
	if c.request.Class == transport.Heal {
		priority = disk.Heal
	}
	r.serve(c, func() (reply []byte, err error) {
		state := r.appendSourceState(nil)
		records := make([][]disk.Record, len(request.Keys))
		for index, key := range request.Keys {
			if records[index], err = r.store.Get(key); err != nil {
				return nil, err
			}
		}
		return r.encodeVersions(c.request.Context(), state, request.Keys, records, request.Detail, priority), nil
	})
	return nil
}

// encodeVersions returns prefix and each key's versions in a buffer from buffer.Get.
func (r *replica) encodeVersions(ctx context.Context, prefix []byte, keys []string, records [][]disk.Record, detail message.Detail, priority disk.Priority) []byte {
	var shards [][]byte
	if detail >= message.DetailShards {
		shards = r.readPayloads(ctx, keys, records, detail, priority, r.scheduleRepair)
	}
	size := len(prefix) + len(keys)
	for _, versions := range records {
		for index := range versions {
			size += message.RecordOverheadBytes + len(versions[index].Header)
		}
	}
	for _, shard := range shards {
		size += len(shard)
	}
	reply, remaining := append(buffer.Get(size)[:0], prefix...), shards
	for _, versions := range records {
		if reply = message.AppendVersions(reply, versions, remaining); remaining != nil {
			remaining = remaining[len(versions):]
		}
	}
	for _, shard := range shards {
		buffer.Put(shard)
	}
	return reply
}

// readShards returns the shard of every record of every key, in order. An unreadable shard is nil.
func (r *replica) readShards(ctx context.Context, keys []string, records [][]disk.Record, priority disk.Priority, onCorrupt func(key string)) [][]byte {
	return r.readPayloads(ctx, keys, records, message.DetailShards, priority, onCorrupt)
}

// readPayloads is readShards, but with message.DetailBodies it returns the bodies that the disk stores.
func (r *replica) readPayloads(ctx context.Context, keys []string, records [][]disk.Record, detail message.Detail, priority disk.Priority, onCorrupt func(key string)) [][]byte {
	var refs []disk.ShardRef
	var resultIndexes []int
	recordCount := 0
	for keyIndex, versions := range records {
		for _, record := range versions {
			if record.ShardSize > 0 && record.Flags&disk.NoShard == 0 {
				refs = append(refs, disk.ShardRef{Key: keys[keyIndex], Record: record})
				resultIndexes = append(resultIndexes, recordCount)
			}
			recordCount++
		}
	}
	shards := make([][]byte, recordCount)
	r.store.ReadShards(ctx, refs, priority, func(index int, shard []byte, err error) {
		stored := refs[index].Record
		isBody := len(shard) > int(stored.ShardSize)
		switch {
		case errors.Is(err, disk.ErrCorrupt):
			onCorrupt(refs[index].Key)
		case err != nil:
		case isBody && detail != message.DetailBodies:
			shards[resultIndexes[index]] = r.computeShard(stored, shard)
		default:
			shards[resultIndexes[index]] = append(buffer.Get(len(shard))[:0], shard...)
		}
	})
	return shards
}

// Copy is one disk's state of a key.
type Copy struct {
	Position   int
	Voting     bool
	Records    []disk.Record // oldest first
	ShardValid []bool        // parallel to Records
	Err        error
}

// Inspect reads and verifies every disk's copy of key, without a lock.
func (s *Service) Inspect(ctx context.Context, setIndex int, key string) []Copy {
	set, request := s.sets.Get(setIndex), message.ReadRequest{Keys: []string{key}, Detail: message.DetailShards}.Append(nil)
	purgeFloor := set.View.State().PurgeFloor
	replies, err := set.Gather(ctx, quorum.GatherPlan{
		Class: transport.Small, Method: rpc.ReadRecords, Targets: set.AllPositions(),
		BuildRequest: func(int) []byte { return request },
		IsSufficient: func(replies *quorum.Replies) bool { return replies.Accepted == set.AllPositions() },
	})
	if err != nil && ctx.Err() == nil && set.View.State().PurgeFloor > purgeFloor {
		return s.Inspect(ctx, setIndex, key) // A purge has invalidated the replies that preceded it.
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
func (s *Service) RequestRepair(setIndex int, positions quorum.Mask, key string) {
	set := s.sets.Get(setIndex)
	set.Notify(positions, rpc.RepairRecord, wire.AppendString(set.AppendPrefix(nil), key), false)
}
