package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/storage/disk"
)

// inspectionStatTimeout bounds how long Inspect waits for the hung disk of a responsive server.
const inspectionStatTimeout = 2 * time.Second

// Locate returns, for each of ids, the disks that hold a shard, and the disks
// that answered for all of them. A placeholder is no shard.
func (c *Client) Locate(ctx context.Context, set int, ids []disk.ExtentID) (holders []diskset.Mask, answered diskset.Mask) {
	return c.locateMatches(ctx, set, ids, isPresent)
}

// LocateEntries returns, for each of ids, the disks that hold a shard or a placeholder.
func (c *Client) LocateEntries(ctx context.Context, set int, ids []disk.ExtentID) []diskset.Mask {
	holders, _ := c.locateMatches(ctx, set, ids, func(_ int, report message.ShardReport) bool { return report.Status == errcode.OK })
	return holders
}

func (c *Client) locateMatches(
	ctx context.Context, set int, ids []disk.ExtentID, matches func(index int, report message.ShardReport) bool,
) (holders []diskset.Mask, answered diskset.Mask) {
	answered = c.sets.Get(set).AllPositions()
	for batch := range slices.Chunk(ids, message.MaxBatchSize) {
		replies := c.statShards(ctx, set, batch)
		answered &= replies.Accepted
		holders = append(holders, matchReports(replies, len(batch), matches)...)
	}
	return holders, answered
}

func isPresent(_ int, report message.ShardReport) bool {
	return report.Status == errcode.OK && report.StoredSize > 0
}

// statShards returns the replies that arrive, even if they are not a quorum.
func (c *Client) statShards(ctx context.Context, set int, ids []disk.ExtentID) *quorum.Replies {
	replies, _ := c.gatherBatch(ctx, set, message.ActionStat, ids, c.hasWriteQuorum)
	return replies
}

// statEveryShard is statShards for a report on each disk, so it also waits for the working disks beyond a quorum.
func (c *Client) statEveryShard(ctx context.Context, set int, id disk.ExtentID) *quorum.Replies {
	ctx, cancel := context.WithTimeout(ctx, inspectionStatTimeout)
	defer cancel()
	members := c.sets.Get(set)
	awaited := members.WritablePositions()
	// Requests avoid a slow or stuttering server, also for a while after it has recovered, but it does answer.
	for position := range (members.AllPositions() &^ members.ResponsivePositions()).Positions() {
		if !c.transport.Health().IsSilent(members.Servers[position]) {
			awaited |= diskset.MaskOf(position)
		}
	}
	plan := c.planBatch(set, message.ActionStat, []disk.ExtentID{id}, func(replies *quorum.Replies) bool {
		return c.hasWriteQuorum(replies) && awaited&^replies.Accepted == 0
	})
	plan.AcceptsMissedPurge = true // A purge removes no shard, so a reply that precedes one stays true.
	replies, _ := members.Gather(ctx, plan)
	return replies
}

// ShardState is the state of one disk's shard of an extent.
type ShardState struct {
	ShardIndex int // -1 for a disk that stores only a placeholder
	// Err is nil for an intact shard. It matches disk.ErrNotFound or
	// disk.ErrCorrupt for a damaged one. Any other error leaves the state unknown.
	Err error
}

// Inspect returns the state of each shard of e, by position. With verify, the
// disks check every checksum. Each damaged shard is queued for repair.
func (c *Client) Inspect(ctx context.Context, set int, e extent.Extent, verify bool) []ShardState {
	ctx, cancel := context.WithTimeout(ctx, message.QuorumTimeout)
	defer cancel()
	replies := c.statEveryShard(ctx, set, e.ID)
	states := make([]ShardState, c.geometry.DiskCount)
	var verifications sync.WaitGroup
	for position := range states {
		state := &states[position]
		*state = ShardState{ShardIndex: -1, Err: disk.ErrOffline}
		if e.HasShardAt(position) {
			state.ShardIndex = e.FindShardIndex(position, len(states))
		}
		if !replies.Accepted.Has(position) {
			continue
		}
		report := message.ReadShardReport(wire.NewDecoder(replies.Bodies[position]))
		state.Err = report.Status.Err()
		if state.Err == nil {
			state.Err = e.CheckStoredSize(position, report.StoredSize)
		}
		// A disk queues the damage that its own verification finds.
		if extent.IsDamage(state.Err) || verify && state.Err == nil {
			verifications.Go(func() {
				_, state.Err = c.caller.CallDisk(ctx, set, position, transport.Small, rpc.VerifyShard, c.caller.NewExtentRequest(set, e))
			})
		}
	}
	verifications.Wait()
	return states
}
