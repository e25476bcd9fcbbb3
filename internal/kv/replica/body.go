package replica

import (
	"skerry/internal/base/buffer"
	"skerry/internal/format"
	"skerry/internal/kv/message"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

// The disk of a key's preferred holder stores the body of an inline object, that is all its data
// shards, in place of its own shard. A cold read then costs one seek instead of k. The disk
// still counts as one shard, and computes that shard for its peers, so durability does not depend on the body.

// KeepsBody reports whether this server's disk should store the body of key.
func (s *Service) KeepsBody(key record.Key) bool {
	r := s.findReplica(key.Set)
	return r != nil && r.keepsBody(key.Name)
}

func (r *replica) keepsBody(name string) bool {
	isPreferred := protocol.FindRange(r.set.Index, name, r.set.AllPositions()) == r.set.Position
	return isPreferred && r.set.InlineDataShards() > 1 && r.store.FormatVersion() >= format.Version2
}

// RestoreBody replaces this server's shard of the committed value by its body, if
// the disk keeps that. It waits for no fsync, and a failure costs only seeks.
func (s *Service) RestoreBody(key record.Key, value record.Value, purgeEpoch uint64) {
	r, err := s.findVotingReplica(key.Set)
	if err != nil || !r.keepsBody(key.Name) {
		return
	}
	records, _ := r.store.Get(key.Name)
	if len(records) != 1 || records[0].Version != value.Version || records[0].Flags&disk.HasBody != 0 {
		return
	}
	write := message.WriteRequest{Key: key.Name, PurgeEpoch: purgeEpoch, Record: records[0]}
	write.Record.Flags = write.Record.Flags&^disk.NoShard | disk.Marked | disk.HasBody
	body := buffer.Get(int(write.Record.ShardSize) * int(write.Record.DataShards))
	defer buffer.Put(body)
	clear(body[copy(body, value.Data):])
	_ = r.table.Load().AcceptCopy(key.Name, value.Version, func() error {
		return r.storeRecord(&write, body, r.set.AllPositions(), nil)
	})
}

// computeShard returns this disk's shard of the body of stored, in a buffer from buffer.Get.
func (r *replica) computeShard(stored disk.Record, body []byte) []byte {
	shards, backing := r.service.codec.Encode(body, int(stored.DataShards))
	defer buffer.Put(backing)
	return append(buffer.Get(int(stored.ShardSize))[:0], shards[r.set.Position]...)
}
