package tablestore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/device"
	"skerry/internal/storage/log"
	"skerry/internal/storage/scheduler"
)

// The change log has three sources: memory for recent changes, the segments, and the index for
// the changes that were still current when their segment was compacted.

// ErrTrimmed reports a change log position that is no longer retained.
var ErrTrimmed = errors.New("change log position is no longer retained")

// Cursor is a change log position within the run (one Open of the Store) that reported it.
type Cursor struct{ Run, Position uint64 }

// loggedChange is a Change and the log position just after its entry.
type loggedChange struct {
	revisioned.Change
	end uint64
}

func newLoggedChange(put *log.Entry) loggedChange {
	return loggedChange{Change: revisioned.Change{Key: put.Key, Revision: put.Revision, Flags: put.Flags}, end: put.Location.GetEnd()}
}

// recentChanges holds every change in its span, which ends at the head of the change log.
type recentChanges struct {
	log.Span
	changes  []loggedChange
	capacity int
	counter  changeCounter
}

func (r *recentChanges) add(change loggedChange) {
	if len(r.changes) >= r.capacity {
		droppedCount := (len(r.changes) + 1) / 2
		r.Start = r.changes[droppedCount-1].end
		r.changes = slices.Delete(r.changes, 0, droppedCount)
	}
	r.changes = append(r.changes, change)
	r.counter.add(r.End)
	r.End = change.end
}

// Head returns the end of the change log. Within a run, only Put advances it.
func (s *Store) Head() Cursor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Cursor{Run: s.runID, Position: s.changes.End}
}

// GetRunStart returns the Head at the start of this run. Its position is 0 only if the log was empty.
func (s *Store) GetRunStart() Cursor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Cursor{Run: s.runID, Position: s.history.runs[len(s.history.runs)-1].start}
}

// Resolve returns the position from which a reader at cursor continues: a crash may have cut off
// the end of cursor.Run. ok is false if the run is unknown or later changes are not retained.
func (s *Store) Resolve(cursor Cursor) (position uint64, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	runEnd := s.changes.End
	for _, candidate := range slices.Backward(s.history.runs) {
		if candidate.id == cursor.Run {
			position = min(cursor.Position, runEnd)
			return position, position >= s.history.changeFloor
		}
		runEnd = candidate.start
	}
	return 0, false
}

// changePage collects the result of ReadChanges.
type changePage struct {
	changes []revisioned.Change
	next    uint64
	end     uint64
	limit   int
	// scannedSize is the number of log bytes that were read for the page.
	scannedSize int
}

func (p *changePage) hasCapacity() bool {
	return len(p.changes) < p.limit && p.next < p.end && p.scannedSize < maxLogScanSize
}

func (p *changePage) add(change loggedChange) (hasCapacity bool) {
	p.changes = append(p.changes, change.Change)
	p.next = change.end
	return p.hasCapacity()
}

// ReadChanges returns up to limit changes after a position, one per Put, whether durable or not.
// It may omit revisions that the Store no longer holds. At the end, next is Head().Position.
// It reads a bounded number of bytes, so a page before the end may be short or empty.
func (s *Store) ReadChanges(ctx context.Context, after uint64, limit int) (changes []revisioned.Change, next uint64, err error) {
	return s.ReadChangesIn(ctx, log.Span{Start: after, End: math.MaxUint64}, limit)
}

// ReadChangesIn is ReadChanges, but stops once it has reached the end of bounds.
func (s *Store) ReadChangesIn(ctx context.Context, bounds log.Span, limit int) (changes []revisioned.Change, next uint64, err error) {
	after := bounds.Start
	page := changePage{next: after, end: bounds.End, limit: limit}
	for isAtHead := false; !isAtHead && page.hasCapacity(); {
		if isAtHead, err = s.extendPage(ctx, &page); err != nil {
			return nil, after, fmt.Errorf("read changes after position=%d: %w", after, err)
		}
	}
	return page.changes, page.next, nil
}

// extendPage adds changes from the source that holds page.next.
func (s *Store) extendPage(ctx context.Context, page *changePage) (isAtHead bool, err error) {
	s.mutex.Lock()
	if page.next < s.history.changeFloor || page.next > s.changes.End {
		s.mutex.Unlock()
		return false, ErrTrimmed
	}
	if page.next >= s.changes.Start {
		defer s.mutex.Unlock()
		recent := s.changes.changes
		recent = recent[sort.Search(len(recent), func(index int) bool { return recent[index].end > page.next }):]
		recent = recent[:min(len(recent), page.limit-len(page.changes))]
		page.changes = slices.Grow(page.changes, len(recent))
		for _, change := range recent {
			if !page.add(change) {
				break
			}
		}
		return page.next == s.changes.End, s.device.GetError()
	}
	source, bounds := s.log.FindSegment(page.next), log.Span{Start: page.next, End: s.changes.Start}
	v, err := s.acquireViewLocked()
	s.mutex.Unlock()
	if err != nil {
		return false, err
	}
	defer v.Release()

	if source.Contains(bounds.Start) {
		bounds.End = min(bounds.End, source.End)
		err = s.scanSegmentChanges(ctx, bounds, page)
	} else {
		bounds.End = min(bounds.End, source.Start)
		err = v.Index.CheckError(scanArchivedChanges(v.Reader, bounds, page.add))
	}
	if err == nil && page.hasCapacity() {
		page.next = bounds.End
	}
	return false, device.IgnoreNotFound(err) // the index has the changes of a deleted segment
}

// scanSegmentChanges adds the changes in bounds to page. It returns ErrTrimmed at damaged bytes,
// which may have held a change.
func (s *Store) scanSegmentChanges(ctx context.Context, bounds log.Span, page *changePage) error {
	var damaged revisioned.Location
	err := s.log.NewReader(ctx, scheduler.Heal).Scan(bounds, func(e *log.Entry) bool {
		if !e.Kind.IsValid() {
			damaged = e.Location
			return false
		}
		if e.IsChange() {
			page.add(newLoggedChange(e))
		}
		page.next = e.Location.GetEnd()
		page.scannedSize += int(e.Location.Size)
		return page.hasCapacity()
	})
	if damaged.Size == 0 {
		return err
	}
	s.reportDamagedSegment(damaged.Position)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history.changeFloor = max(s.history.changeFloor, damaged.GetEnd())
	return ErrTrimmed
}

func scanArchivedChanges(reader pebble.Reader, bounds log.Span, visit func(loggedChange) bool) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{
		LowerBound: encodeChangeKey(bounds.Start + 1),
		UpperBound: encodeChangeKey(bounds.End + 1),
	})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		var change loggedChange
		if change, err = decodeChange(iterator.Value()); err != nil || !visit(change) {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}
