package tablestore

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"skerry/internal/base/wire"
	"skerry/internal/format/revisioned"
	"skerry/internal/storage/index"
	"skerry/internal/storage/log"
)

// deadShardsKey is the index key of the deadShards of all segments. The row needs format.Version5.
var deadShardsKey = []byte{summaryPrefix, 2}

// deadShards counts the shards of records and extents in one segment to which the index no longer refers.
// Unlike the segment's garbage, it excludes marks and padding, so it is 0 unless the segment holds deleted content.
type deadShards struct {
	// size is the sum of Record.ShardSize over the appended entries, less that over the live ones.
	size int64
	// since is the Unix time, in seconds, of the checkpoint at which size became positive.
	since int64
	// isSinceUnknown means that the shards were dead before since: the index was rebuilt, or did not count them.
	isSinceUnknown bool
}

// appendedShard is the position and the counted size of an entry with a shard.
type appendedShard struct {
	position uint64
	size     uint32
}

// measureShard returns the size with which record counts in deadShards. State values are not content.
func measureShard(t log.Table, record *revisioned.Record) uint32 {
	if t == log.StateTable || record.Flags&revisioned.NoShard != 0 {
		return 0
	}
	return record.ShardSize
}

// addShard counts the shard of e, if any, as dead until the index refers to it.
func (o *overlay) addShard(e *log.Entry) {
	if size := measureShard(e.Table, &e.Record); size > 0 && e.Kind.HasRecord() {
		o.shards = append(o.shards, appendedShard{position: e.Location.Position, size: size})
	}
}

// addInvalidBytes counts e, which a replay omits and which may contain parts of shards.
func (o *overlay) addInvalidBytes(e *log.Entry) {
	o.shards = append(o.shards, appendedShard{position: e.Location.Position, size: e.Location.Size})
}

func (m *summary) accountAppendedShards(shards []appendedShard) {
	for _, shard := range shards {
		if usage := m.findUsage(shard.position); usage != nil {
			usage.dead.size += int64(shard.size)
		}
	}
}

// stampDeadShards sets the time of the segments that have got their first dead shard.
func (m *summary) stampDeadShards(isSinceUnknown bool) {
	now := time.Now().Unix()
	for index := range m.usage {
		if dead := &m.usage[index].dead; dead.size > 0 && dead.since == 0 {
			dead.since, dead.isSinceUnknown = now, isSinceUnknown
		}
	}
}

// encodeDeadShards begins with the position and the segment count, which identify the summary that the row belongs to.
func (m *summary) encodeDeadShards() []byte {
	b := wire.AppendInt(wire.AppendUvarint(nil, m.position), len(m.usage))
	for index := range m.usage {
		dead := &m.usage[index].dead
		if b = log.AppendCounts(b, max(0, dead.size)); dead.size > 0 {
			b = wire.AppendBool(wire.AppendUvarint(b, uint64(dead.since)), dead.isSinceUnknown)
		}
	}
	return b
}

// loadDeadShards completes m from its row in db. Without that row, all garbage counts as dead shards.
func (m *summary) loadDeadShards(db *pebble.DB) error {
	value, err := index.GetValue(db, deadShardsKey)
	if err != nil {
		return err
	}
	d := wire.NewDecoder(value)
	if d.Uvarint() != m.position || d.Uvarint() != uint64(len(m.usage)) || d.Err() != nil {
		for index := range m.usage {
			m.usage[index].dead.size = m.usage[index].getGarbageBytes()
		}
		m.stampDeadShards(true)
		return nil
	}
	for index := range m.usage {
		dead := &m.usage[index].dead
		if log.DecodeCounts(d, &dead.size); dead.size > 0 {
			dead.since, dead.isSinceUnknown = int64(d.Uvarint()), d.Bool()
		}
	}
	return d.Err()
}

func (m *summary) sumDeadShardBytes() (size int64) {
	for index := range m.usage {
		size += m.usage[index].getDeadShardBytes()
	}
	return size
}

// getDeadShardBytes corrects the count of a segment that has lost its tail, or whose count is an estimate.
func (u *segmentUsage) getDeadShardBytes() int64 {
	return max(0, min(u.dead.size, u.getGarbageBytes()))
}
