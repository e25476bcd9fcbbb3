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
	"skerry/internal/format/recordname"
	"skerry/internal/kv/client"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/rebalance/rebalancepb"
)

// cursorRecordName names the record, in a move's source, that holds a rebalancepb.Cursor. It belongs to no slot.
const cursorRecordName = "M"

const (
	pageSize = 128
	// relocationConcurrency overlaps the reads of the source with the writes of the destination.
	relocationConcurrency = 4
)

// importPass visits the keys of a move in name order.
type importPass struct {
	*mover
	move   *topology.Move
	cursor *rebalancepb.Cursor
	isDone bool
}

// loadCursor returns the stored cursor, which any mover may have written, or that of the start of move.
func (m *mover) loadCursor(ctx context.Context, move *topology.Move) (*rebalancepb.Cursor, error) {
	value, err := m.Records.Get(ctx, m.MakeKey(cursorRecordName), true)
	if err != nil && !errors.Is(err, record.ErrNotFound) {
		return nil, err
	}
	cursor := &rebalancepb.Cursor{}
	if proto.Unmarshal(value.Data, cursor) != nil || cursor.GetMoveNumber() != move.Number {
		cursor = &rebalancepb.Cursor{MoveNumber: move.Number}
	}
	return cursor, nil
}

// saveCursor needs no condition, since an older cursor only repeats work. A failure
// does not stop the move, which may be what frees the space of a full source.
func (p *importPass) saveCursor(ctx context.Context) {
	if _, err := p.Records.Write(ctx, p.MakeKey(cursorRecordName), record.Write{Data: wire.AppendMessage(nil, p.cursor)}); err != nil {
		p.Logger.Debug("the cursor of a move was not stored", "move", p.move.Number, "cause", err)
	}
}

func (m *mover) resumePass(ctx context.Context, move *topology.Move) (*importPass, error) {
	cursor, err := m.loadCursor(ctx, move)
	if err != nil {
		return nil, err
	}
	m.progress.resume(cursor)
	return &importPass{mover: m, move: move, cursor: cursor}, nil
}

// importPage repeats the page after an error. A record that cannot be read therefore stops the
// move, with all data of the source intact, until it is healed, replaced or deleted.
func (p *importPass) importPage(ctx context.Context) error {
	startTime := time.Now()
	entries, nextName, err := p.Records.ScanMove(ctx, p.move, string(p.cursor.GetNextName()), pageSize)
	if err != nil {
		return err
	}
	p.throttleWork(ctx, time.Since(startTime), p.getDutyCycle)
	if err := p.importEntries(ctx, entries); err != nil {
		return err
	}
	progress := p.progress.getSnapshot()
	p.cursor.CopiedObjects = progress.CopiedObjects
	p.cursor.CopiedBytes = progress.CopiedBytes
	p.cursor.NextName = []byte(nextName)
	p.isDone = nextName == ""
	if p.isDone {
		p.progress.completePass(len(p.move.Slots))
	}
	return nil
}

func (p *importPass) importEntries(ctx context.Context, entries []client.ExportedEntry) error {
	if len(entries) == 0 {
		return nil
	}
	// The entries leave the source's usage before they enter the destination's.
	countExportedEntries(p.cursor, entries)
	p.saveCursor(ctx)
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
	return nil
}

func (p *importPass) moveRecords(ctx context.Context, names []string) error {
	needsRelocation := make([]bool, len(names))
	for start := 0; start < len(names); {
		batch := names[start:min(start+p.selectBatchSize(), len(names))]
		startTime := time.Now()
		err := forEachRecord(batch, len(batch), func(index int) (err error) {
			needsRelocation[start+index], err = p.References.ImportRecord(ctx, batch[index])
			return err
		})
		p.throttleImports(ctx, len(batch), time.Since(startTime))
		if err != nil {
			return err
		}
		start += len(batch)
	}
	return forEachRecord(names, relocationConcurrency, func(index int) error {
		if !needsRelocation[index] {
			return nil
		}
		throttleCopy := p.newCopyThrottle()
		defer throttleCopy(ctx, 0) // for the last piece
		return p.References.RelocateRecord(ctx, names[index], throttleCopy)
	})
}

// forEachRecord calls visit for each index of names, and returns the first error. A
// failure cancels no other call, because that would discard the extents copied so far.
func forEachRecord(names []string, concurrency int, visit func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range names {
		group.Go(func() error {
			if err := visit(index); err != nil {
				name, _ := recordname.Parse(names[index])
				return fmt.Errorf("move %v: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
