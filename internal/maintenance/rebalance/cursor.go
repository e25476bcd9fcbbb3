package rebalance

import (
	"context"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"skerry/internal/base/wire"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/rebalance/rebalancepb"
)

// loadCursors returns the cursors that any mover has stored in the source, by the numbers of their moves.
func (m *mover) loadCursors(ctx context.Context) (map[uint64]*rebalancepb.Cursor, error) {
	value, err := m.Records.Get(ctx, m.MakeKey(recordname.MoveCursor), true)
	if err != nil && !errors.Is(err, record.ErrNotFound) {
		return nil, err
	}
	stored := &rebalancepb.Cursor{}
	if proto.Unmarshal(value.Data, stored) != nil {
		stored.Reset()
	}
	cursors := map[uint64]*rebalancepb.Cursor{stored.GetMoveNumber(): stored}
	for _, other := range stored.GetOtherMoves() {
		cursors[other.GetMoveNumber()] = other
	}
	stored.OtherMoves = nil
	return cursors, nil
}

// saveCursors needs no condition, since an older cursor only repeats work. A failure
// does not stop the move, which may be what frees the space of a full source.
func (p *importPass) saveCursors(ctx context.Context) {
	p.progress.updateMove(p.move.Number, func(progress *health.MoveProgress) {
		p.cursor.CopiedObjects = progress.CopiedObjects
		p.cursor.CopiedBytes = progress.CopiedBytes
	})
	stored := proto.CloneOf(p.cursor)
	for _, number := range slices.Sorted(maps.Keys(p.passes)) {
		if number != p.move.Number {
			stored.OtherMoves = append(stored.OtherMoves, p.passes[number].cursor)
		}
	}
	if _, err := p.Records.Write(ctx, p.MakeKey(recordname.MoveCursor), record.Write{Data: wire.AppendMessage(nil, stored)}); err != nil {
		p.Logger.Debug("the cursor of a move was not stored", "move", p.move.Number, "cause", err)
	}
}

// hasReached reports whether some mover has begun to import entry. It serves counts, and saves work: no key is skipped on its word alone.
func hasReached(cursor *rebalancepb.Cursor, entry exportedEntry) bool {
	isInWindow := len(cursor.GetWindowEnd()) == 0 || entry.name < string(cursor.GetWindowEnd())
	last := exportedEntry{name: string(cursor.GetLastCountedName()), modTime: cursor.GetLastCountedTime()}
	return entry.name < string(cursor.GetWindowStart()) || isInWindow && compareEntries(entry, last) <= 0
}

// markReached follows the entries of w up to last.
func markReached(cursor *rebalancepb.Cursor, w *window, last exportedEntry) {
	cursor.WindowStart = []byte(w.startName)
	cursor.WindowEnd = []byte(w.endName)
	cursor.LastCountedTime = last.modTime
	cursor.LastCountedName = []byte(last.name)
}
