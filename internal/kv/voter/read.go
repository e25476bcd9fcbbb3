package voter

import (
	"context"
	"errors"

	"skerry/internal/base/buffer"
	"skerry/internal/base/wire"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/storage/disk"
)

func (v *Voter) handleRead(c Call, body []byte) error {
	d := wire.NewDecoder(body)
	request := message.ReadReadRequest(d)
	if d.Err() != nil {
		return d.Err()
	}
	priority := disk.Client
	if c.Request.Class == transport.Heal {
		priority = disk.Heal
	}
	v.Serve(c, func() (reply []byte, err error) {
		state := v.appendSourceState(nil)
		records := make([][]revisioned.Record, len(request.Keys))
		for index, key := range request.Keys {
			if records[index], err = v.store.Get(key); err != nil {
				return nil, err
			}
		}
		return v.encodeRevisions(c.Request.Context(), state, request.Keys, records, request.Detail, priority)
	})
	return nil
}

// encodeRevisions returns prefix and each key's revisions in a buffer from buffer.Get.
func (v *Voter) encodeRevisions(ctx context.Context, prefix []byte, keys []string, records [][]revisioned.Record, detail message.Detail, priority disk.Priority) (_ []byte, err error) {
	var shards [][]byte
	if detail >= message.DetailShards {
		shards, err = v.readPayloads(ctx, keys, records, detail, priority, v.ScheduleRepair)
		if err != nil {
			return nil, err
		}
	}
	size := len(prefix) + len(keys)
	for _, revisions := range records {
		for index := range revisions {
			size += message.RecordOverheadBytes + len(revisions[index].Header)
		}
	}
	for _, shard := range shards {
		size += len(shard)
	}
	reply, remaining := append(buffer.Get(size)[:0], prefix...), shards
	for _, revisions := range records {
		if reply = message.AppendRevisions(reply, revisions, remaining); remaining != nil {
			remaining = remaining[len(revisions):]
		}
	}
	for _, shard := range shards {
		buffer.Put(shard)
	}
	return reply, nil
}

// ReadShards returns the shard of every record of every key, in order. An unreadable shard is nil.
func (v *Voter) ReadShards(ctx context.Context, keys []string, records [][]revisioned.Record, priority disk.Priority, onCorrupt func(key string)) [][]byte {
	shards, _ := v.readPayloads(ctx, keys, records, message.DetailShards, priority, onCorrupt)
	return shards
}

// readPayloads is ReadShards, but with message.DetailBodies it returns the bodies that the disk stores.
// It also returns errcode.Overloaded, which a requester must not take for a missing shard.
func (v *Voter) readPayloads(ctx context.Context, keys []string, records [][]revisioned.Record, detail message.Detail, priority disk.Priority, onCorrupt func(key string)) (_ [][]byte, refusal error) {
	var refs []disk.ShardRef
	var resultIndexes []int
	recordCount := 0
	for keyIndex, revisions := range records {
		for _, record := range revisions {
			if record.ShardSize > 0 && record.Flags&revisioned.NoShard == 0 {
				refs = append(refs, disk.ShardRef{Key: keys[keyIndex], Record: record})
				resultIndexes = append(resultIndexes, recordCount)
			}
			recordCount++
		}
	}
	shards := make([][]byte, recordCount)
	v.store.ReadShards(ctx, refs, priority, func(index int, shard []byte, err error) {
		stored := refs[index].Record
		isBody := len(shard) > int(stored.ShardSize)
		switch {
		case errors.Is(err, disk.ErrCorrupt):
			onCorrupt(refs[index].Key)
		case errors.Is(err, errcode.Overloaded):
			refusal = err
		case err != nil:
		case isBody && detail != message.DetailBodies:
			shards[resultIndexes[index]] = v.computeShard(stored, shard)
		default:
			shards[resultIndexes[index]] = append(buffer.Get(len(shard))[:0], shard...)
		}
	})
	return shards, refusal
}
