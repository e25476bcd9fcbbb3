package extent

import (
	"context"
	"slices"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/format/errcode"
	"skerry/internal/format/rpc"
	"skerry/internal/kv/lock"
	"skerry/internal/storage/disk"
)

// pinDelay spares short requests a lock round. Pins only keep garbage collection
// from failing a request: fences and Confirm protect committed data, and the
// collector's grace period covers the delay.
const pinDelay = time.Second

func formatPinName(dataID DataID) string { return "data/" + dataID.String() }

// Protect keeps garbage collection away from the extents of dataID until release
// is called. An upload holds it from before Write until after the commit. It does
// not block: it takes a read pin in the background after pinDelay, with retries.
func (s *Service) Protect(set int, dataID DataID) (release func()) {
	return s.schedulePins([]pinnedData{{set: set, dataID: dataID}}).release
}

// scheduledPins are read pins that are taken in the background after pinDelay.
type scheduledPins struct {
	timer  *time.Timer
	cancel context.CancelFunc
}

type pinnedData struct {
	set    int
	dataID DataID
}

func (s *Service) schedulePins(pins []pinnedData) *scheduledPins {
	ctx, cancel := context.WithCancel(s.lifetime)
	timer := time.AfterFunc(pinDelay, func() {
		for _, data := range pins {
			s.workers.Go(func() { s.holdPin(ctx, data.set, data.dataID) })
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

func (s *Service) holdPin(ctx context.Context, set int, dataID DataID) {
	for ctx.Err() == nil {
		if release, err := s.locks.Pin(ctx, set, formatPinName(dataID), lock.Read); err == nil {
			<-ctx.Done()
			release()
		}
		clock.Sleep(ctx, pinDelay)
	}
}

// LockData takes the write pin of dataID for garbage collection. It fails with
// lock.ErrConflict while an upload or a download is protected.
func (s *Service) LockData(ctx context.Context, set int, dataID DataID) (release func(), err error) {
	return s.locks.Pin(ctx, set, formatPinName(dataID), lock.Write)
}

// Discard removes extents that certainly were never committed. It does not wait;
// garbage collection removes the shards that it misses.
func (s *Service) Discard(set int, extents []Extent) {
	s.notifyDisks(set, s.sets.Get(set).AllPositions(), actionDiscard, listIDs(extents))
}

// Fenced names the shards of an extent that a call of Fence fenced.
type Fenced struct {
	ID        disk.ExtentID
	Positions quorum.Mask
}

func isFenced(_ int, report shardReport) bool { return report.status == errcode.OK && report.fenced }

// setFences applies actionFence or actionUnfence on at least a write quorum, and
// returns the shards that are fenced afterwards.
func (s *Service) setFences(ctx context.Context, set int, a action, ids []disk.ExtentID) ([]Fenced, error) {
	fenced := make([]Fenced, 0, len(ids))
	for batch := range slices.Chunk(ids, maxBatchSize) {
		replies, err := s.gatherBatch(ctx, set, a, batch, s.hasWriteQuorum)
		if err != nil {
			return nil, err
		}
		for index, positions := range matchReports(replies, len(batch), isFenced) {
			fenced = append(fenced, Fenced{ID: batch[index], Positions: positions})
		}
	}
	return fenced, nil
}

// Fence durably fences the shards of ids on the disks that answer. Confirm does
// not count a fenced shard.
func (s *Service) Fence(ctx context.Context, set int, ids []disk.ExtentID) ([]Fenced, error) {
	return s.setFences(ctx, set, actionFence, ids)
}

// Unfence reverses Fence for extents that a record turned out to reference.
func (s *Service) Unfence(ctx context.Context, set int, ids []disk.ExtentID) error {
	_, err := s.setFences(ctx, set, actionUnfence, ids)
	return err
}

// Remove removes the shards that Fence fenced, if they are still fenced. It
// leaves other shards of the same extents, which a commit may have counted.
func (s *Service) Remove(ctx context.Context, set int, fenced []Fenced) error {
	for batch := range slices.Chunk(fenced, maxBatchSize) {
		_, err := s.sets.Get(set).Gather(ctx, quorum.GatherPlan{
			Class:   transport.Heal,
			Method:  rpc.BatchShards,
			Targets: s.sets.Get(set).AllPositions(),
			BuildRequest: func(position int) []byte {
				var ids []disk.ExtentID
				for _, f := range batch {
					if f.Positions.Has(position) {
						ids = append(ids, f.ID)
					}
				}
				return appendBatch(nil, actionRemoveFenced, ids)
			},
			IsSufficient: s.hasWriteQuorum,
		})
		if err != nil {
			return err
		}
	}
	return nil
}
