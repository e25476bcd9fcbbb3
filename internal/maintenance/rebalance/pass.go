package rebalance

import (
	"context"
	"slices"

	"skerry/internal/cluster/topology"
	"skerry/internal/format/recordname"
	"skerry/internal/maintenance/health"
	"skerry/internal/maintenance/rebalance/rebalancepb"
)

// importPass visits the keys of a move, one window after the other.
type importPass struct {
	*mover
	move    *topology.Move
	cursor  *rebalancepb.Cursor
	window  *window // nil after the last
	skipped skipList
	// isCounted is set once the mover's objects per slot include this move.
	isCounted bool
}

// resumePass starts at the beginning of move if cursor is nil.
func (m *mover) resumePass(move *topology.Move, cursor *rebalancepb.Cursor) *importPass {
	if cursor == nil {
		cursor = &rebalancepb.Cursor{MoveNumber: move.Number}
	}
	m.progress.updateMove(move.Number, func(progress *health.MoveProgress) {
		progress.CopiedObjects = cursor.GetCopiedObjects()
		progress.CopiedBytes = cursor.GetCopiedBytes()
	})
	p := &importPass{mover: m, move: move, cursor: cursor}
	p.startWindow(string(cursor.GetNextName()))
	return p
}

func (p *importPass) startWindow(startName string) {
	p.window = &window{startName: startName, endName: startName}
}

// isDone reports whether every key is in the destination, with its extents.
func (p *importPass) isDone() bool { return p.window == nil && p.skipped.isEmpty() }

// advancePass does one step. After an error, it can be repeated.
func (p *importPass) advancePass(ctx context.Context) error {
	switch w := p.window; {
	case w == nil:
		return p.retrySkipped(ctx)
	case !w.isScanned:
		return p.scanWindow(ctx)
	case len(w.entries) > 0:
		return p.importPage(ctx)
	case w.endName != "":
		// The list of skipped keys is not stored, so another mover must start before the first of them.
		if p.skipped.isEmpty() {
			p.cursor.NextName = []byte(w.endName)
		}
		p.startWindow(w.endName)
	default:
		p.window = nil
		if !p.isCounted {
			p.isCounted = true
			p.progress.completePass(p.move.Number, len(p.move.Slots))
		}
	}
	return nil
}

func (p *importPass) scanWindow(ctx context.Context) (err error) {
	for err == nil && !p.window.isScanned {
		err = p.scanPage(ctx)
	}
	return err
}

// importPage imports the first entries of the window.
func (p *importPass) importPage(ctx context.Context) error {
	page := p.window.entries[:min(len(p.window.entries), p.selectLimits().pageSize)]
	unreached := slices.DeleteFunc(slices.Clone(page), func(entry exportedEntry) bool { return hasReached(p.cursor, entry) })
	if len(unreached) > 0 {
		// The entries leave the source's usage before they enter the destination's.
		p.countExportedEntries(unreached)
		markReached(p.cursor, p.window, page[len(page)-1])
		p.saveCursors(ctx)
	}
	var names []string
	for _, entry := range page {
		names = append(names, entry.name)
	}
	if err := p.importEntries(ctx, names, len(unreached) < len(page)); err != nil {
		return err
	}
	var inlineBytes int64
	copied := slices.DeleteFunc(unreached, func(entry exportedEntry) bool { return p.skipped.hasName(entry.name) })
	for _, entry := range copied {
		inlineBytes += entry.inlineSize
	}
	p.progress.addCopies(p.move.Number, len(copied), inlineBytes)
	p.window.entries = p.window.entries[len(page):]
	return nil
}

// importEntries moves the records of names, and adds those that fail to the skipped ones.
// isRepeated means that some are probably imported already.
func (p *importPass) importEntries(ctx context.Context, names []string, isRepeated bool) (err error) {
	var objectsOfParts []string
	for _, name := range names {
		if objectName, _ := p.FindObjectName(name); objectName != name && !recordname.IsRow(name) {
			objectsOfParts = append(objectsOfParts, objectName)
		}
	}
	if isRepeated {
		if names, err = p.omitImported(ctx, names); err != nil {
			return err
		}
	}
	if err := p.moveRecords(ctx, names); err != nil {
		return err
	}
	// A completion may have passed the source's extents of a part to an object of which the source has no record.
	slices.Sort(objectsOfParts)
	return p.moveRecords(ctx, slices.Compact(objectsOfParts))
}

// omitImported lets a mover that takes over repeat a window without reading its objects again.
func (p *importPass) omitImported(ctx context.Context, names []string) (remaining []string, err error) {
	for batch := range slices.Chunk(names, scanPageSize) {
		pending, err := p.Records.OmitImported(ctx, p.move, batch)
		if err != nil {
			return nil, err
		}
		remaining = append(remaining, pending...)
	}
	return remaining, nil
}
