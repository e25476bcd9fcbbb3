package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
)

// maxParallelRepairs bounds the repairs or re-encodings that one commit runs at once.
const maxParallelRepairs = 8

// absenceLifetime spans the interval between the confirmations of one completion that re-encodes its parts.
const absenceLifetime = 10 * time.Second

// absence lists the disks for which a confirmation has waited in vain.
type absence struct {
	disks diskset.Mask
	time  time.Time
}

// findAbsentDisks returns the unresponsive disks that have recently outlasted such a wait.
func (c *Client) findAbsentDisks(set int) diskset.Mask {
	latest := c.absences.At(set).Load()
	if latest == nil || time.Since(latest.time) > absenceLifetime {
		return 0
	}
	return latest.disks &^ c.sets.Get(set).ResponsivePositions()
}

// deficit describes an extent that has too few durable shards.
type deficit struct {
	extent      extent.Extent
	durable     diskset.Mask
	quarantined diskset.Mask
	missing     diskset.Mask // disks that answered and can receive the shard
	// uncounted has the disks that did not answer, or that store shards but have not rejoined the set yet.
	uncounted diskset.Mask
}

// Confirm checks that each extent survives the loss of any ParityCount disks,
// counting only unquarantined shards on current disk incarnations. It repairs missing
// shards where that suffices. The caller must already hold the token under which
// it commits the extents: garbage collection quarantines shards before it takes a
// newer token, so the commit either sees the quarantine or is itself fenced.
func (c *Client) Confirm(ctx context.Context, set int, extents []extent.Extent) error {
	deficits, err := c.findDeficits(ctx, set, extents)
	if err != nil || len(deficits) == 0 {
		return err
	}
	if index := slices.IndexFunc(deficits, c.needsReencoding); index >= 0 {
		return c.describeDeficit(deficits[index])
	}
	repairErr := c.repairDeficits(ctx, set, deficits)
	if deficits, err = c.findDeficits(ctx, set, extents); err != nil || len(deficits) == 0 {
		return err
	}
	return errors.Join(c.describeDeficit(deficits[0]), repairErr)
}

// Reencode returns extents with each one that has too few durable shards replaced
// by copies of the same total size, encoded for the disks now available. It leaves the
// originals to garbage collection, because a part's record may reference them.
func (c *Client) Reencode(ctx context.Context, set int, extents []extent.Extent, parent []byte) ([]extent.Extent, error) {
	deficits, err := c.findDeficits(ctx, set, extents)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRepairs)
	replacements := make([][]extent.Extent, len(extents))
	for index, e := range extents {
		if len(deficits) == 0 || deficits[0].extent != e {
			replacements[index] = []extent.Extent{e}
			continue
		}
		excluded := deficits[0].uncounted
		deficits = deficits[1:]
		group.Go(func() (err error) {
			// Where a part has more data shards than an object of its size, its copy keeps them.
			isWide := e.DataShards > chooseDataShards(c.geometry, int(e.Size), false)
			target := destination{set: set, dataID: extent.GetDataID(e.ID), parent: parent, isWide: isWide, excluded: excluded}
			replacements[index], err = c.reencodeExtent(ctx, target, e)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(replacements...), nil
}

// needsReencoding reports whether too few disks are available for a repair to remove d.
func (c *Client) needsReencoding(d deficit) bool {
	return (d.durable | d.missing).Count() < extent.CountRequiredShards(c.geometry, d.extent)
}

func (c *Client) describeDeficit(d deficit) error {
	err := fmt.Errorf("%v: durableCount=%d, requiredCount=%d: %w",
		d.extent, d.durable.Count(), extent.CountRequiredShards(c.geometry, d.extent), extent.ErrNotDurable)
	if d.quarantined != 0 {
		return errors.Join(err, extent.ErrQuarantined)
	}
	return err
}

// findDeficits returns the deficits of extents, in their order.
func (c *Client) findDeficits(ctx context.Context, set int, extents []extent.Extent) ([]deficit, error) {
	var deficits []deficit
	for batch := range slices.Chunk(extents, message.MaxBatchSize) {
		batchDeficits, err := c.findBatchDeficits(ctx, set, batch)
		if err != nil {
			return nil, err
		}
		deficits = append(deficits, batchDeficits...)
	}
	return deficits, nil
}

func (c *Client) findBatchDeficits(ctx context.Context, set int, extents []extent.Extent) ([]deficit, error) {
	gatherContext, stopGathering := context.WithTimeout(ctx, message.QuorumTimeout)
	defer stopGathering()
	timing := round{startedAt: time.Now()}
	confirmed := false
	replies, err := c.gatherBatch(gatherContext, set, message.ActionStat, extent.ListIDs(extents), func(replies *quorum.Replies) bool {
		if !c.hasWriteQuorum(replies) {
			return false
		}
		deficits := c.listDeficits(replies, extents)
		if len(deficits) == 0 {
			confirmed = true
			stopGathering()
		}
		if timing.quorumAt.IsZero() {
			timing.quorumAt = time.Now()
		}
		// A short pause of a server is worth waiting for if the alternative is re-encoding, but only once.
		if replies.Accepted|c.findAbsentDisks(set) == c.sets.Get(set).AllPositions() {
			stopGathering()
		}
		isRepairable := !slices.ContainsFunc(deficits, c.needsReencoding)
		haveResponsiveDisksAnswered := c.sets.Get(set).ResponsivePositions()&^replies.Accepted == 0
		return isRepairable && haveResponsiveDisksAnswered && timing.hasLagged(stragglerTimeout) ||
			timing.hasLagged(message.LagTimeout/2) // Gather then waits as long again.
	})
	switch {
	case confirmed:
		return nil, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case !c.hasWriteQuorum(replies):
		return nil, fmt.Errorf("confirm extents in set=%d: %w: %v", set, extent.ErrUnavailable, err)
	}
	if timing.hasLagged(message.LagTimeout/2) || c.findAbsentDisks(set) != 0 {
		c.absences.At(set).Store(&absence{disks: c.sets.Get(set).AllPositions() &^ replies.Accepted, time: time.Now()})
	}
	return c.listDeficits(replies, extents), nil
}

func (c *Client) listDeficits(replies *quorum.Replies, extents []extent.Extent) []deficit {
	durable := matchReports(replies, len(extents), func(index int, report message.ShardReport) bool {
		return report.Status == errcode.OK && !report.Quarantined && report.StoredSize == extents[index].StoredShardSize()
	})
	var deficits []deficit
	var quarantined []diskset.Mask
	for index, e := range extents {
		if durable[index].Count() >= extent.CountRequiredShards(c.geometry, e) {
			continue
		}
		if quarantined == nil {
			quarantined = matchReports(replies, len(extents), isQuarantined)
		}
		deficits = append(deficits, deficit{
			extent: e, durable: durable[index], quarantined: quarantined[index],
			missing:   replies.Accepted & e.GetMembers(c.geometry.DiskCount) &^ durable[index] &^ quarantined[index],
			uncounted: diskset.Mask(1<<c.geometry.DiskCount-1) &^ replies.Accepted,
		})
	}
	return deficits
}

// repairDeficits has each disk that lacks a shard rebuild it, and returns the first error.
func (c *Client) repairDeficits(ctx context.Context, set int, deficits []deficit) error {
	var group errgroup.Group
	group.SetLimit(maxParallelRepairs)
	for _, d := range deficits {
		for position := range d.missing.Positions() {
			group.Go(func() error {
				callContext, cancel := context.WithTimeout(ctx, message.QuorumTimeout)
				defer cancel()
				_, err := c.caller.CallDisk(callContext, set, position, transport.Small, rpc.RepairShard, c.caller.NewExtentRequest(set, d.extent))
				if err != nil {
					if !errors.Is(ctx.Err(), context.Canceled) {
						c.sets.Get(set).Health[position].RecordFailure()
					}
					return message.DescribeDiskError(position, err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}
