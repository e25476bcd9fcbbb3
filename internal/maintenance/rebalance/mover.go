package rebalance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/base/worker"
	"skerry/internal/cluster/topology"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/rebalance/rebalancepb"
	"skerry/internal/storage/disk"
)

// movesPerShare divides a set's share of the slots into moves. Each move reads the index of its source
// once, so it must be large. Its keys cost a second round, and their space twice, so it must be small.
const movesPerShare = 16

// mover runs on a disk of the set from which it moves slots.
type mover struct {
	*local.Disk
	layoutRecord topology.Updater
	progress     progressTracker
	stop         func()
	droppedEpoch atomic.Uint64
	dropped      dropCounter

	destinationReport atomic.Pointer[rebalancepb.SetReport]
	reportLimiter     *rate.Limiter

	pass *importPass // belongs to runMoveStep; nil between moves
}

// repeatOnNewLayout returns a step that ends its delay early when the layout changes.
func (m *mover) repeatOnNewLayout(step func(context.Context, *topology.Topology) (time.Duration, error)) worker.Step {
	return func(ctx context.Context) (time.Duration, error) {
		layout, superseded := m.Replicas.Sets().Layout.Watch()
		delay, err := step(ctx, layout)
		if err != nil {
			return 0, err
		}
		select {
		case <-time.After(delay):
		case <-superseded:
		case <-ctx.Done():
		}
		return 0, nil
	}
}

// findMove returns the oldest move from the disk's set, or nil.
func (m *mover) findMove(layout *topology.Topology) *topology.Move {
	index := slices.IndexFunc(layout.Moves, m.isSource)
	if index < 0 {
		return nil
	}
	return &layout.Moves[index]
}

func (m *mover) isSource(move topology.Move) bool { return move.Source == m.Set.Index }

// isElected reports whether this disk runs the moves of its set. The sets of a group choose different servers.
func (m *mover) isElected() bool {
	candidates := m.FindServingDisks()
	return candidates.Has(m.Set.Position) && protocol.SelectHolder(protocol.HashKey(m.Set.Index, cursorRecordName), candidates) == m.Set.Position
}

// runMoveStep advances the set's move, or starts its next one.
func (m *mover) runMoveStep(ctx context.Context, layout *topology.Topology) (delay time.Duration, err error) {
	move := m.findMove(layout)
	isElected := m.isElected()
	if move == nil || !isElected {
		m.pass = nil
	}
	switch {
	case layout.Epoch == topology.InitialEpoch || layout.IsSettled():
		m.progress.reset()
		return idleInterval, nil
	case !isElected:
		m.progress.reset()
		return pollInterval, nil
	case move == nil:
		err = m.startMove(ctx, layout)
		m.progress.setCause(0, err)
		return pollInterval, errors.Join(err, m.markIfDrained(ctx, layout))
	case move.Phase == topology.MoveImporting:
		err = m.advanceImport(ctx, layout, move)
	default:
		err = m.finishMove(ctx, layout, move)
	}
	if errors.Is(err, topology.ErrMoveAdvanced) {
		err = nil // Another mover was faster.
	}
	m.progress.setCause(move.Number, err)
	return 0, err
}

// planMove returns the next move from the disk's set, which has no move in progress.
func (m *mover) planMove(layout *topology.Topology) (move topology.Move, found bool) {
	planned := layout.PlanMoves()
	index := slices.IndexFunc(planned, m.isSource)
	if index < 0 || m.findMove(layout) != nil {
		return move, false
	}
	move = planned[index]
	maxSlotCount := max(1, topology.SlotCount/len(layout.ListServingSets())/movesPerShare)
	move.Slots = move.Slots[:min(len(move.Slots), maxSlotCount)]
	return move, true
}

func (m *mover) startMove(ctx context.Context, layout *topology.Topology) error {
	checked, found := m.planMove(layout)
	if !found {
		m.progress.reset()
		return nil
	}
	if err := m.checkSets(ctx, layout, checked.Destination); err != nil {
		return err
	}
	_, err := m.layoutRecord.Update(ctx, func(draft *topology.Topology) error {
		move, found := m.planMove(draft)
		if !found || move.Destination != checked.Destination {
			return topology.ErrUnchanged
		}
		return draft.StartMove(move.Source, move.Destination, move.Slots)
	})
	return err
}

// advanceImport imports one page of keys, and completes the move after the last.
func (m *mover) advanceImport(ctx context.Context, layout *topology.Topology, move *topology.Move) error {
	sourceToken, err := m.Replicas.FenceMove(ctx, move, move.Number)
	if err != nil {
		return err
	}
	if m.pass == nil || m.pass.move.Number != move.Number {
		m.pass, err = m.resumePass(ctx, move)
		if err != nil {
			return err
		}
	}
	if err := m.checkSets(ctx, layout, move.Destination); err != nil {
		return err
	}
	m.progress.setCause(move.Number, nil) // A page can take hours.
	if !m.pass.isDone {
		return m.pass.importPage(ctx)
	}
	_, err = m.layoutRecord.Update(ctx, func(draft *topology.Topology) error {
		return draft.CompleteMove(move.Number, sourceToken+1, m.Replicas.Sets().Get(move.Destination).Now())
	})
	return err
}

// finishMove removes a move from the layout, which lets the destination purge its tombstones and move its slots again.
func (m *mover) finishMove(ctx context.Context, layout *topology.Topology, move *topology.Move) error {
	startTime := time.Now()
	// Afterwards no server imports or lists the source's keys, however old its layout is.
	if _, err := m.Replicas.FenceMove(ctx, move, layout.Epoch); err != nil {
		return err
	}
	// Leftover records matter only if a slot returns. A retiring set can therefore be emptied with failed disks.
	if layout.Sets[move.Source].State != topology.Retiring || m.FindServingDisks() == m.Set.AllPositions() {
		if err := m.confirmDrop(ctx, layout, move); err != nil {
			return fmt.Errorf("wait for all disks of set %d to drop the moved records: %w", move.Source, err)
		}
	}
	_, err := m.layoutRecord.Update(ctx, func(draft *topology.Topology) error { return draft.RemoveMove(move.Number) })
	// The drop ends the cached locks of the source. Short moves must not do that all the time.
	m.ThrottleSince(ctx, startTime)
	return err
}

// confirmDrop asks the disks first, because even a purge that fails costs each of them a checkpoint.
func (m *mover) confirmDrop(ctx context.Context, layout *topology.Topology, move *topology.Move) error {
	for position, server := range m.Set.Servers {
		report, err := fetchReport(ctx, m.Set, position)
		if err != nil {
			return err
		}
		if report.GetDroppedEpoch() <= move.Number {
			return fmt.Errorf("%s has not finished", topology.FormatServerName(server))
		}
	}
	return m.Replicas.ConfirmDrop(ctx, move.Source, layout.Epoch)
}

// runDropStep removes the local records of slots that have moved. Garbage collection removes their extents.
func (m *mover) runDropStep(ctx context.Context, layout *topology.Topology) (time.Duration, error) {
	isDropping := func(move topology.Move) bool { return m.isSource(move) && move.Phase == topology.MoveDropping }
	index := slices.IndexFunc(layout.Moves, isDropping)
	if index < 0 {
		return idleInterval, nil
	}
	countDrop := func(name string, newest disk.Record) { m.dropped.addRecord(layout.Moves[index].Number, name, newest) }
	if err := m.Replicas.DropForeignRecords(ctx, m.Set.Index, countDrop); err != nil {
		return 0, err
	}
	m.droppedEpoch.Store(layout.Epoch)
	return pollInterval, nil // Each incarnation of the disk must drop again.
}

// markIfDrained lets a retiring set go once garbage collection has removed all its extents.
// That proves that no record references them, and that their downloads have ended.
func (m *mover) markIfDrained(ctx context.Context, layout *topology.Topology) error {
	set := layout.Sets[m.Set.Index]
	positions := m.FindServingDisks()
	hasNoSlots := set.State == topology.Retiring && layout.CountSlots()[set.Index] == 0
	if !hasNoSlots || set.IsDrained || positions.Count() < m.Set.WriteQuorum() {
		return nil
	}
	for position := range positions.Positions() {
		shards, next, err := m.Reconstructor.ListShards(ctx, set.Index, position, "", 1)
		if err != nil || len(shards) > 0 || next != "" {
			return err
		}
	}
	_, err := m.layoutRecord.Update(ctx, func(draft *topology.Topology) error { return draft.MarkDrained(set.Index) })
	return err
}
