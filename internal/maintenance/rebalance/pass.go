package rebalance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/topology"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/rebalance/rebalancepb"
	"skerry/internal/object"
)

// cursorRecordName names the record, in a move's source, that holds a rebalancepb.Cursor. It belongs to no slot.
const cursorRecordName = "M"

const (
	pageSize = 128
	// maxBatchSize records are imported at once at a duty cycle of 1.
	maxBatchSize = 32
	// minRotatingBatchSize records share a commit, which costs a seek on every hard disk of the destination.
	minRotatingBatchSize = 16
	// relocationConcurrency overlaps the reads of the source with the writes of the destination.
	relocationConcurrency = 4
	// cursorInterval bounds the work that the next mover repeats.
	cursorInterval = 5 * time.Second
)

// importPass visits the keys of a move in name order.
type importPass struct {
	*mover
	move     *topology.Move
	nextName string
	isDone   bool
	savedAt  time.Time
}

// resumePass continues from the stored cursor, which any mover may have written.
func (m *mover) resumePass(ctx context.Context, move *topology.Move) (*importPass, error) {
	value, err := m.Records.Get(ctx, m.MakeKey(cursorRecordName), false)
	if err != nil && !errors.Is(err, record.ErrNotFound) {
		return nil, err
	}
	cursor := &rebalancepb.Cursor{}
	if proto.Unmarshal(value.Meta, cursor) != nil || cursor.GetMoveNumber() != move.Number {
		cursor = &rebalancepb.Cursor{MoveNumber: move.Number}
	}
	m.progress.resume(cursor)
	return &importPass{mover: m, move: move, nextName: string(cursor.GetNextName()), savedAt: time.Now()}, nil
}

// importPage repeats the page after an error. A record that cannot be read therefore stops the
// move, with all data of the source intact, until it is healed, replaced or deleted.
func (p *importPass) importPage(ctx context.Context) error {
	startTime := time.Now()
	entries, nextName, err := p.Records.ScanMove(ctx, p.move, p.nextName, pageSize)
	if err != nil {
		return err
	}
	p.ThrottleSince(ctx, startTime)

	var names, objectsOfParts []string
	var inlineBytes int64
	for _, entry := range entries {
		names = append(names, entry.Key.Name)
		inlineBytes += int64(entry.Value.DataSize)
		if objectName, _ := p.FindObjectName(entry.Key.Name); objectName != entry.Key.Name {
			objectsOfParts = append(objectsOfParts, objectName)
		}
	}
	if err := p.moveRecords(ctx, names); err != nil {
		return err
	}
	// A completion may have passed the source's extents of a part to an object of which the source has no record.
	if err := p.moveRecords(ctx, slices.Compact(objectsOfParts)); err != nil {
		return err
	}
	p.progress.addCopies(len(entries), inlineBytes)
	p.nextName = nextName
	p.isDone = nextName == ""
	return p.saveCursor(ctx)
}

func (p *importPass) moveRecords(ctx context.Context, names []string) error {
	for batch := range slices.Chunk(names, p.selectBatchSize()) {
		startTime := time.Now()
		needsRelocation := make([]bool, len(batch))
		err := forEachRecord(batch, len(batch), func(index int) (err error) {
			needsRelocation[index], err = p.Objects.ImportRecord(ctx, batch[index])
			return err
		})
		p.Pacer.Throttle(ctx, p.selectBusierSet(), time.Since(startTime))
		if err != nil {
			return err
		}
		err = forEachRecord(batch, relocationConcurrency, func(index int) error {
			if !needsRelocation[index] {
				return nil
			}
			return p.Objects.RelocateRecord(ctx, batch[index], p.admitCopy)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// forEachRecord calls visit for each index of names, and returns the first error. A
// failure cancels no other call, because that would discard the extents copied so far.
func forEachRecord(names []string, concurrency int, visit func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range names {
		group.Go(func() error {
			if err := visit(index); err != nil {
				name, _ := object.ParseName(names[index])
				return fmt.Errorf("move %v: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *importPass) selectBusierSet() int {
	if p.Pacer.DutyCycle(p.move.Destination) < p.Pacer.DutyCycle(p.move.Source) {
		return p.move.Destination
	}
	return p.move.Source
}

// selectBatchSize keeps the bursts small while clients are active, because each import costs as much as a PUT.
func (p *importPass) selectBatchSize() int {
	size := max(1, int(maxBatchSize*p.Pacer.DutyCycle(p.selectBusierSet())))
	if p.MeasureLoad().IsRotating {
		return max(size, minRotatingBatchSize)
	}
	return size
}

func (p *importPass) admitCopy(ctx context.Context, size int64) {
	p.Pacer.WaitForBytes(ctx, p.selectBusierSet(), size)
	p.progress.addCopies(0, size)
}

// saveCursor needs no condition. An older cursor only repeats work.
func (p *importPass) saveCursor(ctx context.Context) error {
	if p.isDone || time.Since(p.savedAt) < cursorInterval {
		return nil
	}
	p.savedAt = time.Now()
	progress := p.progress.getSnapshot()
	cursor := &rebalancepb.Cursor{
		MoveNumber: p.move.Number, NextName: []byte(p.nextName), CopiedObjects: progress.CopiedObjects, CopiedBytes: progress.CopiedBytes,
	}
	_, err := p.Records.Write(ctx, p.MakeKey(cursorRecordName), record.Write{Meta: wire.AppendMessage(nil, cursor)})
	if errors.Is(err, record.ErrFull) {
		return nil // The move is what frees space.
	}
	return err
}
