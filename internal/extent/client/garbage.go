package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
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

// maxPinAttempts bounds the failed requests for a pin that a download waits for.
const maxPinAttempts = 3

func formatPinName(dataID extent.DataID) string { return "data/" + dataID.String() }

// formatSetPinName names the pin of one gateway's uploads to a retiring set.
func formatSetPinName(set, server int) string {
	return "set/" + strconv.Itoa(set) + "/" + strconv.Itoa(server)
}

// setPin is shared by this gateway's uploads to a retiring set. It is a write
// pin, because a read pin would outlive a crash by lock.ReadPinRetention.
type setPin struct {
	mutex       sync.Mutex
	uploadCount int
	release     context.CancelFunc
}

// Protect keeps garbage collection away from the extents of dataID, and set from retiring, until release
// is called. An upload holds it from before Write until after the commit. It does
// not block: it takes read pins in the background after pinDelay, with retries.
func (c *Client) Protect(set int, dataID extent.DataID) (release func()) {
	pins := c.schedulePins([]pinnedData{{set: set, dataID: dataID}})
	setPinDelay := pinDelay
	if c.sets.Layout.Current().Sets[set].State == topology.Retiring {
		setPinDelay = 0 // No grace period precedes the retirement of an empty set.
	}
	timer := time.AfterFunc(setPinDelay, func() { c.delayRetirement(pins.ctx, set) })
	return func() {
		timer.Stop()
		pins.release()
	}
}

// delayRetirement holds the setPin of set from the start of its retirement until ctx ends.
func (c *Client) delayRetirement(ctx context.Context, set int) {
	layout := c.sets.Layout.Current()
	for layout.Sets[set].State != topology.Retiring {
		var err error
		if layout, err = c.sets.Layout.WaitForSuccessor(ctx, layout.Epoch); err != nil {
			return
		}
	}
	pin := c.setPins.At(set)
	pin.mutex.Lock()
	if pin.uploadCount++; pin.uploadCount == 1 {
		var pinCtx context.Context
		pinCtx, pin.release = context.WithCancel(c.lifetime)
		go c.holdPin(pinCtx, set, formatSetPinName(set, c.transport.Self()), lock.Write, func(error) {})
	}
	pin.mutex.Unlock()

	<-ctx.Done()
	pin.mutex.Lock()
	defer pin.mutex.Unlock()
	if pin.uploadCount--; pin.uploadCount == 0 {
		pin.release()
	}
}

// ProtectDownload keeps garbage collection away from a range of extents between several calls of Read, whose
// parameters it shares. It waits for the pins.
func (c *Client) ProtectDownload(ctx context.Context, set int, extents []extent.Extent, offset, length int64) (release func(), err error) {
	cursor := rangeCursor{extents: extents, offset: offset, remaining: length}
	pins := c.schedulePins(cursor.listPins(set))
	if err := pins.takeNow(ctx); err != nil {
		pins.release()
		return nil, err
	}
	return pins.release, nil
}

// scheduledPins are read pins that are taken in the background after pinDelay.
type scheduledPins struct {
	client      *Client
	pins        []pinnedData
	scheduledAt time.Time
	timer       *time.Timer
	ctx         context.Context
	cancel      context.CancelFunc
	results     chan error // receives the first result of holdPin for each pin
	// timelyCount counts the pins that were granted within maxBufferingTime. A later one may follow a collection.
	timelyCount atomic.Int32
}

type pinnedData struct {
	set    int
	dataID extent.DataID
}

func (c *Client) schedulePins(pins []pinnedData) *scheduledPins {
	p := &scheduledPins{client: c, pins: pins, scheduledAt: time.Now(), results: make(chan error, len(pins))}
	p.ctx, p.cancel = context.WithCancel(c.lifetime)
	p.timer = time.AfterFunc(pinDelay, p.requestPins)
	return p
}

func (p *scheduledPins) requestPins() {
	for _, data := range p.pins {
		p.client.workers.Go(func() { p.client.holdPin(p.ctx, data.set, formatPinName(data.dataID), lock.Read, p.recordResult) })
	}
}

func (p *scheduledPins) recordResult(err error) {
	if err == nil && time.Since(p.scheduledAt) < maxBufferingTime {
		p.timelyCount.Add(1)
	}
	p.results <- err
}

func (p *scheduledPins) areTimely() bool { return int(p.timelyCount.Load()) == len(p.pins) }

// takeNow skips the rest of pinDelay, and waits for the pins. It may be called once.
func (p *scheduledPins) takeNow(ctx context.Context) error {
	if p.timer.Stop() {
		p.requestPins()
	}
	for range p.pins {
		select {
		case err := <-p.results:
			// Only the lock servers of earlier releases refuse a read pin, for as long as a collector's batch takes.
			if err != nil && !errors.Is(err, lock.ErrConflict) {
				return fmt.Errorf("protect a download: %w: %w", extent.ErrUnavailable, err)
			}
		case <-p.ctx.Done():
			return p.ctx.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (p *scheduledPins) release() {
	p.timer.Stop()
	p.cancel()
}

// holdPin holds a pin until ctx ends, with retries. It calls onResult once: for a grant, a conflict, or the last of maxPinAttempts failures.
func (c *Client) holdPin(ctx context.Context, set int, name string, mode lock.Mode, onResult func(error)) {
	hasResult := false
	for attemptCount := 1; ctx.Err() == nil; attemptCount++ {
		release, err := c.locks.Pin(ctx, set, name, mode)
		if !hasResult && (err == nil || errors.Is(err, lock.ErrConflict) || attemptCount == maxPinAttempts) {
			hasResult = true
			onResult(err)
		}
		if err == nil {
			<-ctx.Done()
			release()
		}
		clock.Sleep(ctx, pinDelay)
	}
}

// HasUploads reports whether an upload to a retiring set is protected. It may have no committed shard yet.
func (c *Client) HasUploads(ctx context.Context, set int) (bool, error) {
	for server := range c.sets.Layout.Current().Servers {
		release, err := c.locks.Pin(ctx, set, formatSetPinName(set, server), lock.Write)
		if errors.Is(err, lock.ErrConflict) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
		release()
	}
	return false, nil
}

// LockData takes the write pins of dataIDs for garbage collection. It omits those that an upload or a download has pinned.
func (c *Client) LockData(ctx context.Context, set int, dataIDs []extent.DataID) (isLocked map[extent.DataID]bool, release func(), err error) {
	names := make([]string, len(dataIDs))
	for index, dataID := range dataIDs {
		names[index] = formatPinName(dataID)
	}
	isGranted, release, err := c.locks.PinForWriting(ctx, set, names)
	isLocked = make(map[extent.DataID]bool, len(isGranted))
	for index := range isGranted {
		isLocked[dataIDs[index]] = isGranted[index]
	}
	return isLocked, release, err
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
