package sweep

import (
	"time"

	"skerry/internal/base/wire"
)

const scheduleStateName = "heal/sweep"

// schedule is the stored state of the periodic sweep.
type schedule struct {
	pass                     pass
	startTime, lastCompleted time.Time
	// logEnd is the log's head at startTime. Entries above it are verified without
	// delays, because a scheduled pass might never catch up with the writers.
	logEnd uint64
}

func appendTime(b []byte, t time.Time) []byte { return wire.AppendUint64(b, uint64(t.UnixMilli())) }

func readTime(d *wire.Decoder) time.Time { return time.UnixMilli(int64(d.Uint64())) }

// encode puts stageShards into a tail, which releases without that stage ignore. They
// read it as the start of stageRecords, where they verify all shards.
func (s schedule) encode() []byte {
	isInShardStage := s.pass.stage == stageShards
	if isInShardStage {
		s.pass.stage = stageRecords
	}
	b := []byte{byte(s.pass.stage)}
	b = wire.AppendUvarint(b, s.pass.logPosition)
	b = wire.AppendString(b, s.pass.nextName)
	b = wire.AppendString(b, s.pass.pageEnd)
	b = wire.AppendString(b, s.pass.endName)
	b = wire.AppendUvarint(b, s.pass.cost)
	b = appendTime(b, s.startTime)
	b = appendTime(b, s.lastCompleted)
	b = wire.AppendUvarint(b, s.logEnd)
	if isInShardStage {
		b = wire.AppendString(b, s.pass.shardCursor)
	}
	return b
}

func decodeSchedule(d *wire.Decoder) (s schedule) {
	s.pass.stage = stage(d.Int(int(stageExtents)))
	s.pass.logPosition = d.Uvarint()
	s.pass.nextName = d.Text()
	s.pass.pageEnd = d.Text()
	s.pass.endName = d.Text()
	s.pass.cost = d.Uvarint()
	s.startTime = readTime(d)
	s.lastCompleted = readTime(d)
	s.logEnd = d.Uvarint()
	if d.Len() > 0 {
		s.pass.stage = stageShards
		s.pass.shardCursor = d.Text()
	}
	return s
}
