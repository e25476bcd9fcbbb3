package message

import (
	"skerry/internal/base/wire"
	"skerry/internal/format/errcode"
	"skerry/internal/storage/disk"
)

// Action is what an rpc.BatchShards request does to each of its shards.
type Action uint8

// The actions. Their values are part of the wire format.
const (
	ActionStat Action = iota
	ActionQuarantine
	ActionUnquarantine
	ActionRemoveQuarantined
	ActionAbort   // drops an uncommitted shard
	ActionDiscard // drops a shard in any state
	actionCount
)

// MaxBatchSize bounds the index lookups of one request. Its changes share one log commit.
const MaxBatchSize = 1024

// AppendBatch appends the body of an rpc.BatchShards request.
func AppendBatch(b []byte, a Action, ids []disk.ExtentID) []byte {
	b = wire.AppendInt(wire.AppendInt(b, int(a)), len(ids))
	for _, id := range ids {
		b = append(b, id[:]...)
	}
	return b
}

// ReadBatch decodes what AppendBatch wrote.
func ReadBatch(d *wire.Decoder) (Action, []disk.ExtentID) {
	a, ids := Action(d.Int(int(actionCount-1))), make([]disk.ExtentID, d.Int(MaxBatchSize))
	for index := range ids {
		ids[index] = ReadExtentID(d)
	}
	return a, ids
}

// ShardReport is the state of a shard after a batch's action.
type ShardReport struct {
	Status      errcode.Code
	Quarantined bool
	StoredSize  int64
}

// AppendTo appends the encoding of r.
func (r ShardReport) AppendTo(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendBool(append(b, byte(r.Status)), r.Quarantined), uint64(r.StoredSize))
}

// ReadShardReport decodes what AppendTo wrote. Invalid input has the status errcode.Malformed.
func ReadShardReport(d *wire.Decoder) ShardReport {
	report := ShardReport{Status: errcode.Code(d.Byte()), Quarantined: d.Bool(), StoredSize: int64(d.Uvarint())}
	if d.Err() != nil {
		return ShardReport{Status: errcode.Malformed}
	}
	return report
}
