package client

import (
	"context"
	"slices"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/format/diskset"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
	"skerry/internal/storage/disk"
)

// pinDelay spares short requests a lock round. Pins only keep garbage collection
// from failing a request: quarantines and Confirm protect committed data, and the
// collector's grace period covers the delay.
const pinDelay = time.Second

func formatPinName(dataID extent.DataID) string { return "data/" + dataID.String() }

// Protect keeps garbage collection away from the extents of dataID until release
// is called. An upload holds it from before Write until after the commit. It does
// not block: it takes a read pin in the background after pinDelay, with retries.
func (c *Client) Protect(set int, dataID extent.DataID) (release func()) {
	return c.schedulePins([]pinnedData{{set: set, dataID: dataID}}).release
}

// scheduledPins are read pins that are taken in the background after pinDelay.
type scheduledPins struct {
	timer  *time.Timer
	cancel context.CancelFunc
}

type pinnedData struct {
	set    int
	dataID extent.DataID
}

func (c *Client) schedulePins(pins []pinnedData) *scheduledPins {
	ctx, cancel := context.WithCancel(c.lifetime)
	timer := time.AfterFunc(pinDelay, func() {
		for _, data := range pins {
			c.workers.Go(func() { c.holdPin(ctx, data.set, data.dataID) })
		}
	})
	return &scheduledPins{timer: timer, cancel: cancel}
}

// takeNow skips the rest of pinDelay.
func (p *scheduledPins) takeNow() {
	if p.timer.Stop() {
		p.timer.Reset(0)
	}
}

func (p *scheduledPins) release() {
	p.timer.Stop()
	p.cancel()
}

func (c *Client) holdPin(ctx context.Context, set int, dataID extent.DataID) {
	for ctx.Err() == nil {
		if release, err := c.locks.Pin(ctx, set, formatPinName(dataID), lock.Read); err == nil {
			<-ctx.Done()
			release()
		}
		clock.Sleep(ctx, pinDelay)
	}
}

// LockData takes the write pin of dataID for garbage collection. It fails with
// lock.ErrConflict while an upload or a download is protected.
func (c *Client) LockData(ctx context.Context, set int, dataID extent.DataID) (release func(), err error) {
	return c.locks.Pin(ctx, set, formatPinName(dataID), lock.Write)
}

// Discard removes extents that certainly were never committed. It does not wait;
// garbage collection removes the shards that it misses.
func (c *Client) Discard(set int, extents []extent.Extent) {
	c.notifyDisks(set, c.sets.Get(set).AllPositions(), message.ActionDiscard, extent.ListIDs(extents))
}

// Quarantined names the shards of an extent that Client.Quarantine has reached.
type Quarantined struct {
	ID        disk.ExtentID
	Positions diskset.Mask
}

func isQuarantined(_ int, report message.ShardReport) bool {
	return report.Status == errcode.OK && report.Quarantined
}

// setQuarantine applies message.ActionQuarantine or its inverse on at least a write quorum, and
// returns the shards that are quarantined afterwards.
func (c *Client) setQuarantine(ctx context.Context, set int, a message.Action, ids []disk.ExtentID) ([]Quarantined, error) {
	quarantined := make([]Quarantined, 0, len(ids))
	for batch := range slices.Chunk(ids, message.MaxBatchSize) {
		replies, err := c.gatherBatch(ctx, set, a, batch, c.hasWriteQuorum)
		if err != nil {
			return nil, err
		}
		for index, positions := range matchReports(replies, len(batch), isQuarantined) {
			quarantined = append(quarantined, Quarantined{ID: batch[index], Positions: positions})
		}
	}
	return quarantined, nil
}

// Quarantine durably quarantines the shards of ids on the disks that answer. Confirm does
// not count a quarantined shard.
func (c *Client) Quarantine(ctx context.Context, set int, ids []disk.ExtentID) ([]Quarantined, error) {
	return c.setQuarantine(ctx, set, message.ActionQuarantine, ids)
}

// Unquarantine reverses Quarantine for extents that a record turned out to reference.
func (c *Client) Unquarantine(ctx context.Context, set int, ids []disk.ExtentID) error {
	_, err := c.setQuarantine(ctx, set, message.ActionUnquarantine, ids)
	return err
}

// Remove removes the shards that Quarantine returned, if they are still quarantined. It
// leaves other shards of the same extents, which a commit may have counted.
func (c *Client) Remove(ctx context.Context, set int, quarantined []Quarantined) error {
	for batch := range slices.Chunk(quarantined, message.MaxBatchSize) {
		_, err := c.sets.Get(set).Gather(ctx, quorum.GatherPlan{
			Class:   transport.Heal,
			Method:  rpc.BatchShards,
			Targets: c.sets.Get(set).AllPositions(),
			BuildRequest: func(position int) []byte {
				var ids []disk.ExtentID
				for _, f := range batch {
					if f.Positions.Has(position) {
						ids = append(ids, f.ID)
					}
				}
				return message.AppendBatch(nil, message.ActionRemoveQuarantined, ids)
			},
			IsSufficient: c.hasWriteQuorum,
		})
		if err != nil {
			return err
		}
	}
	return nil
}
