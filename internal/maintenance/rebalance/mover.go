package rebalance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"skerry/internal/base/worker"
	"skerry/internal/cluster/topology"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/maintenance/local"
	"skerry/internal/maintenance/rebalance/rebalancepb"
)

// movesPerShare divides a set's share of the slots into moves. Each move reads the index of its source
// once, so it must be large. Its keys cost a second round, and their space twice, so it must be small.
const movesPerShare = 16

// minRetryInterval separates two retries of the records that moves have skipped.
const minRetryInterval = 2 * time.Second

// mover runs on a disk of the set from which it moves slots.
type mover struct {
	*local.Disk
	layoutRecord topology.Updater
	progress     progressTracker
	stop         func()
	droppedEpoch atomic.Uint64
	droppedMove  atomic.Uint64 // the number of the move whose records the disk dropped last
	dropped      dropCounter
	overwritten  overwrittenKeys

	destinationReport atomic.Pointer[rebalancepb.SetReport]
	reportLimiter     *rate.Limiter

	// These belong to runMoveStep. The maps are indexed by the number of a move.
	passes map[uint64]*importPass
	// completionEpochs has the first layout epoch in which this mover saw each move complete.
	completionEpochs map[uint64]uint64
	nextRetryTime    time.Time
	// redundancyErrorTime is that of the first of the consecutive checks that have ended with a redundancyError.
	redundancyErrorTime time.Time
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

// listMoves returns the moves from the disk's set, oldest first.
func (m *mover) listMoves(layout *topology.Topology) (moves []*topology.Move) {
	for index, move := range layout.Moves {
		if m.isSource(move) {
			moves = append(moves, &layout.Moves[index])
		}
	}
	return moves
}

// canAdvance reports false for a move of which only records that keep failing remain.
func (m *mover) canAdvance(move *topology.Move) bool {
	pass := m.passes[move.Number]
	return pass == nil || !pass.isBlocked() || move.Phase != topology.MoveImporting
}

// selectMove returns the blocked move that has waited longest if a retry is due, or else the oldest that can advance, or nil.
func (m *mover) selectMove(moves []*topology.Move) *topology.Move {
	if blocked := slices.DeleteFunc(slices.Clone(moves), m.canAdvance); len(blocked) > 0 && time.Now().After(m.nextRetryTime) {
		getRetryTime := func(move *topology.Move) time.Time { return m.passes[move.Number].skipped.lastRetryTime }
		return slices.MinFunc(blocked, func(first, second *topology.Move) int { return getRetryTime(first).Compare(getRetryTime(second)) })
	}
	if index := slices.IndexFunc(moves, m.canAdvance); index >= 0 {
		return moves[index]
	}
	return nil
}

// retainMoves forgets all moves except moves, and the attempt to start one unless isStarting is set.
func (m *mover) retainMoves(moves []*topology.Move, isStarting bool) {
	var numbers []uint64
	if isStarting {
		numbers = append(numbers, 0)
	}
	for _, move := range moves {
		numbers = append(numbers, move.Number)
	}
	maps.DeleteFunc(m.passes, func(number uint64, _ *importPass) bool { return !slices.Contains(numbers, number) })
	maps.DeleteFunc(m.completionEpochs, func(number, _ uint64) bool { return !slices.Contains(numbers, number) })
	m.progress.retainMoves(numbers)
}

func (m *mover) isSource(move topology.Move) bool { return move.Source == m.Set.Index }

// isElected reports whether this disk runs the moves of its set. The sets of a group choose different servers.
func (m *mover) isElected() bool {
	candidates := m.FindServingDisks()
	return candidates.Has(m.Set.Position) && protocol.SelectHolder(protocol.HashKey(m.Set.Index, recordname.MoveCursor), candidates) == m.Set.Position
}

// runMoveStep advances one of the set's moves, or starts the next.
func (m *mover) runMoveStep(ctx context.Context, layout *topology.Topology) (time.Duration, error) {
	if len(m.listMoves(layout)) == 0 {
		m.overwritten.clear()
	}
	hasWork := layout.Epoch != topology.InitialEpoch && !layout.IsSettled()
	if !hasWork || !m.isElected() {
		m.retainMoves(nil, false)
		m.progress.resetRates()
		if hasWork {
			return pollInterval, nil
		}
		return idleInterval, nil
	}
	moves := m.listMoves(layout)
	move := m.selectMove(moves)
	next, canStart := m.planMove(layout)
	m.retainMoves(moves, canStart)
	switch {
	case move != nil:
		return 0, m.advanceMove(ctx, layout, move)
	case canStart:
		err := m.startMove(ctx, layout, next.Destination)
		m.progress.setCause(0, m.filterCause(err))
		return pollInterval, err
	}
	m.progress.resetRates()
	return pollInterval, m.markIfDrained(ctx, layout)
}

func (m *mover) advanceMove(ctx context.Context, layout *topology.Topology, move *topology.Move) (err error) {
	startTime := time.Now()
	isRetry := !m.canAdvance(move)
	if move.Phase == topology.MoveImporting {
		err = m.advanceImport(ctx, layout, move)
	} else {
		err = m.finishMove(ctx, layout, move)
	}
	if errors.Is(err, topology.ErrMoveAdvanced) {
		err = nil // Another mover was faster.
	}
	m.reportStep(move, m.filterCause(err))
	if isRetry {
		// Retries may end in timeouts, and must leave most of the time to the moves that advance.
		m.nextRetryTime = time.Now().Add(minRetryInterval + 2*time.Since(startTime))
	}
	return err
}

func (m *mover) reportStep(move *topology.Move, err error) {
	if pass := m.passes[move.Number]; pass != nil {
		pass.reportResult(err)
	} else {
		m.progress.setCause(move.Number, err)
	}
}

// planMove returns the next move from the disk's set, unless one of its moves can advance.
func (m *mover) planMove(layout *topology.Topology) (move topology.Move, found bool) {
	if slices.ContainsFunc(m.listMoves(layout), m.canAdvance) {
		return move, false
	}
	planned := layout.PlanMoves()
	index := slices.IndexFunc(planned, m.isSource)
	if index < 0 {
		return move, false
	}
	move = planned[index]
	maxSlotCount := max(1, topology.SlotCount/len(layout.ListServingSets())/movesPerShare)
	move.Slots = move.Slots[:min(len(move.Slots), maxSlotCount)]
	return move, true
}

func (m *mover) startMove(ctx context.Context, layout *topology.Topology, destination int) error {
	if err := m.checkSets(ctx, layout, destination); err != nil {
		return err
	}
	_, err := m.layoutRecord.Update(ctx, func(draft *topology.Topology) error {
		move, found := m.planMove(draft)
		if !found || move.Destination != destination {
			return topology.ErrUnchanged
		}
		return draft.StartMove(move.Source, move.Destination, move.Slots)
	})
	return err
}

// advanceImport does one step of the move's pass, and completes the move after the last.
func (m *mover) advanceImport(ctx context.Context, layout *topology.Topology, move *topology.Move) error {
	sourceToken, err := m.Replicas.FenceMove(ctx, move, move.Number)
	if err != nil {
		return err
	}
	pass, err := m.findPass(ctx, layout, move)
	if err != nil {
		return err
	}
	if err := m.checkSets(ctx, layout, move.Destination); err != nil {
		return err
	}
	m.reportStep(move, nil) // A page can take hours.
	if !pass.isDone() {
		return pass.advancePass(ctx)
	}
	m.ResolveCompletions(ctx, move.Destination)
	_, err = m.layoutRecord.Update(ctx, func(draft *topology.Topology) error {
		return draft.CompleteMove(move.Number, sourceToken+1, m.Replicas.Sets().Get(move.Destination).Now())
	})
	return err
}

// findPass resumes the passes of all moves at once, since they share the record of their cursors.
func (m *mover) findPass(ctx context.Context, layout *topology.Topology, move *topology.Move) (*importPass, error) {
	if m.passes[move.Number] == nil {
		cursors, err := m.loadCursors(ctx)
		if err != nil {
			return nil, err
		}
		for _, resumed := range m.listMoves(layout) {
			if m.passes[resumed.Number] == nil {
				m.passes[resumed.Number] = m.resumePass(resumed, cursors[resumed.Number])
			}
		}
	}
	return m.passes[move.Number], nil
}

// finishMove removes a move from the layout, which lets the destination purge its tombstones and move its slots again.
func (m *mover) finishMove(ctx context.Context, layout *topology.Topology, move *topology.Move) error {
	step := m.BeginStep(ctx)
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
	step.Throttle()
	return err
}

// confirmDrop asks the disks first, because even a purge that fails costs each of them a checkpoint.
func (m *mover) confirmDrop(ctx context.Context, layout *topology.Topology, move *topology.Move) error {
	if m.completionEpochs[move.Number] == 0 {
		m.completionEpochs[move.Number] = layout.Epoch
	}
	for position, server := range m.Set.Servers {
		report, err := fetchReport(ctx, m.Set, position)
		if err != nil {
			return err
		}
		if report.GetDroppedEpoch() < m.completionEpochs[move.Number] {
			return fmt.Errorf("%s has not finished", topology.FormatServerName(server))
		}
	}
	m.ResolveCompletions(ctx, move.Source)
	return m.Replicas.ConfirmDrop(ctx, move.Source, layout.Epoch)
}

// runDropStep removes the local records of slots that have moved. Garbage collection removes their extents.
func (m *mover) runDropStep(ctx context.Context, layout *topology.Topology) (time.Duration, error) {
	isDropping := func(move topology.Move) bool { return m.isSource(move) && move.Phase == topology.MoveDropping }
	index := slices.IndexFunc(layout.Moves, isDropping)
	if index < 0 {
		return idleInterval, nil
	}
	countDrop := func(name string, newest revisioned.Record) {
		m.dropped.addRecord(layout.Moves[index].Number, name, newest)
		m.progress.recordActivity()
	}
	if err := m.Replicas.DropForeignRecords(ctx, m.Set.Index, countDrop); err != nil {
		return 0, err
	}
	m.droppedEpoch.Store(layout.Epoch)
	m.droppedMove.Store(layout.Moves[index].Number)
	return pollInterval, nil // Each incarnation of the disk must drop again.
}

// markIfDrained lets a retiring set go once garbage collection has removed all its extents, and its uploads have ended.
// That proves that no record references them, and that their downloads have ended.
func (m *mover) markIfDrained(ctx context.Context, layout *topology.Topology) error {
	set := layout.Sets[m.Set.Index]
	positions := m.FindServingDisks()
	hasNoSlots := set.State == topology.Retiring && layout.CountSlots()[set.Index] == 0 && len(m.listMoves(layout)) == 0
	if !hasNoSlots || set.IsDrained || positions.Count() < m.Set.WriteQuorum() {
		return nil
	}
	for position := range positions.Positions() {
		shards, next, err := m.Reconstructor.ListShards(ctx, set.Index, position, "", 1)
		if err != nil || len(shards) > 0 || next != "" {
			return err
		}
	}
	if hasUploads, err := m.Extents.HasUploads(ctx, set.Index); err != nil || hasUploads {
		return err
	}
	_, err := m.layoutRecord.Update(ctx, func(draft *topology.Topology) error { return draft.MarkDrained(set.Index) })
	return err
}
