package voter

import (
	"skerry/internal/base/buffer"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
)

// The disk of a key's preferred holder stores the body of an inline object, that is all its data
// shards, in place of its own shard. A cold read then costs one seek instead of k. The disk
// still counts as one shard, and computes that shard for its peers, so durability does not depend on the body.

// KeepsBody reports whether the disk should store the body of the key name.
func (v *Voter) KeepsBody(name string) bool {
	isPreferred := protocol.FindPartition(v.set.Index, name, v.set.AllPositions()) == v.set.Position
	return isPreferred && v.set.InlineDataShards() > 1 && !recordname.IsRow(name)
}

// RestoreBody replaces this server's shard of the committed value by its body, if
// the disk keeps that. It waits for no fsync, and a failure costs only seeks.
func (v *Voter) RestoreBody(key record.Key, value record.Value, purgeEpoch uint64) {
	if !v.isVoting.Load() || !v.KeepsBody(key.Name) {
		return
	}
	records, _ := v.store.Get(key.Name)
	if len(records) != 1 || records[0].Revision != value.Revision || records[0].Flags&revisioned.HasBody != 0 {
		return
	}
	write := message.WriteRequest{Key: key.Name, PurgeEpoch: purgeEpoch, Record: records[0]}
	write.Record.Flags = write.Record.Flags&^revisioned.NoShard | revisioned.Marked | revisioned.HasBody
	body := buffer.Get(int(write.Record.ShardSize) * int(write.Record.DataShards))
	defer buffer.Put(body)
	clear(body[copy(body, value.JoinData()):])
	_ = v.table.Load().AcceptCopy(key.Name, value.Revision, func() error {
		return v.storeRecord(&write, body, v.set.AllPositions(), nil)
	})
}

// computeShard returns this disk's shard of the body of stored, in a buffer from buffer.Get.
func (v *Voter) computeShard(stored revisioned.Record, body []byte) []byte {
	shards, backing := v.options.Codec.Encode(body, int(stored.DataShards))
	defer buffer.Put(backing)
	return append(buffer.Get(int(stored.ShardSize))[:0], shards[v.set.Position]...)
}
