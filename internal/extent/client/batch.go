package client

import (
	"context"
	"slices"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// gatherBatch applies a to at most maxBatchSize shards on every disk of set.
func (c *Client) gatherBatch(
	ctx context.Context, set int, a message.Action, ids []disk.ExtentID, isSufficient func(*quorum.Replies) bool,
) (*quorum.Replies, error) {
	return c.sets.Get(set).Gather(ctx, c.planBatch(set, a, ids, isSufficient))
}

func (c *Client) planBatch(set int, a message.Action, ids []disk.ExtentID, isSufficient func(*quorum.Replies) bool) quorum.GatherPlan {
	request := message.AppendBatch(nil, a, ids)
	return quorum.GatherPlan{
		Class:        transport.Small,
		Method:       rpc.BatchShards,
		Targets:      c.sets.Get(set).AllPositions(),
		BuildRequest: func(int) []byte { return request },
		IsSufficient: isSufficient,
	}
}

func (c *Client) hasWriteQuorum(replies *quorum.Replies) bool {
	return replies.Accepted.Count() >= c.geometry.WriteQuorum()
}

// matchReports returns, for each of the first count shards of a batch, the disks
// whose report matches.
func matchReports(replies *quorum.Replies, count int, matches func(index int, report message.ShardReport) bool) []diskset.Mask {
	masks := make([]diskset.Mask, count)
	for position := range replies.Accepted.Positions() {
		d := wire.NewDecoder(replies.Bodies[position])
		for index := range masks {
			if matches(index, message.ReadShardReport(d)) {
				masks[index] |= diskset.MaskOf(position)
			}
		}
	}
	return masks
}

// notifyDisks applies a without waiting. The messages may be lost.
func (c *Client) notifyDisks(set int, targets diskset.Mask, a message.Action, ids []disk.ExtentID) {
	for batch := range slices.Chunk(ids, message.MaxBatchSize) {
		request := message.AppendBatch(c.caller.NewRequest(set), a, batch)
		for position := range targets.Positions() {
			c.transport.Notify(c.caller.FindServer(set, position), transport.Bulk, rpc.BatchShards, request)
		}
	}
}
