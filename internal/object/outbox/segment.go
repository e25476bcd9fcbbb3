package outbox

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"skerry/internal/base/wire"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/internal/recordio"
)

const (
	// minSpillBytes bounds what every commit writes again while a target is down.
	minSpillBytes = 32 << 10
	// maxSegmentBytes is exceeded by at most one event.
	maxSegmentBytes = 128 << 10
	// idleDelay is the delay of a task that a wakeup ends.
	idleDelay = time.Hour
)

// segment is a record with the events of one queue from start to before end. Its name has
// both numbers, so two owners that write the same name write the same bytes.
type segment struct {
	key        record.Key
	start, end uint64
	events     [][]byte
}

// formatSegmentPrefix gives the segments the slot of the head, so that a scan needs only that set.
func (l *lane) formatSegmentPrefix(target string) string {
	return recordname.FormatLanePrefix(recordname.KindOutboxSegment, l.index) + target + "\x00"
}

// spillQueue writes the oldest events of the largest queue as a segment, if the head is large.
func (l *lane) spillQueue(ctx context.Context) (time.Duration, error) {
	target, q, totalBytes := l.findLargestQueue()
	if totalBytes < minSpillBytes {
		return idleDelay, nil
	}
	count := 0
	for size := 0; count < len(q.events) && size < maxSegmentBytes; count++ {
		size += len(q.events[count])
	}
	start, end := q.getStart(), q.getStart()+uint64(count)
	name := l.formatSegmentPrefix(target) + string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, start), end))
	write := record.Write{Data: appendList([]byte{byte(format.Version5)}, q.events[:count])}
	if _, err := l.outbox.options.Records.Write(ctx, l.outbox.locateRecord(name), write); err != nil {
		return 0, err
	}
	l.recordProgress(target, progress{spilled: end})
	return 0, nil
}

func (l *lane) findLargestQueue() (target string, largest queue, totalBytes int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	largestBytes := 0
	for name, q := range l.committed.queues {
		q = q.advance(l.progress[name])
		size := countBytes(q.events)
		if totalBytes += size; size > largestBytes {
			target, largest, largestBytes = name, q, size
		}
	}
	return target, largest, totalBytes
}

// readSegments returns the first segments of target that start below spilled, which must be from before the call. A scan is no
// snapshot, so it could find a later segment without its predecessor. A segment is deleted only after all events up to its end
// are delivered, so the same holds for every event that precedes a result and is in none.
func (l *lane) readSegments(ctx context.Context, target string, spilled uint64, limit int) (segments []segment, err error) {
	records, prefix := l.outbox.options.Records, l.formatSegmentPrefix(target)
	entries, _, err := records.Scan(ctx, record.ScanRequest{IsSingleSlot: true, Prefix: prefix, Limit: limit})
	if err != nil {
		return nil, err
	}
	for _, found := range entries {
		numbers := []byte(strings.TrimPrefix(found.Key.Name, prefix))
		if len(numbers) != 16 {
			return nil, fmt.Errorf("outbox segment %q: %w", found.Key.Name, wire.ErrMalformed)
		}
		if start := binary.BigEndian.Uint64(numbers); start < spilled {
			segments = append(segments, segment{key: found.Key, start: start, end: binary.BigEndian.Uint64(numbers[8:])})
		}
	}
	return segments, cmp.Or(recordio.RunConcurrently(len(segments), func(index int) error { return l.readSegment(ctx, &segments[index]) })...)
}

// readSegment leaves s without events if another owner has deleted it.
func (l *lane) readSegment(ctx context.Context, s *segment) error {
	value, err := l.outbox.options.Records.Get(ctx, s.key, true)
	if errors.Is(err, record.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	d, err := openRecord(value.Data)
	if err != nil {
		return err
	}
	if s.events = readList(d); d.Err() != nil || uint64(len(s.events)) != s.end-s.start {
		return fmt.Errorf("outbox segment %q with eventCount=%d: %w", s.key.Name, len(s.events), wire.ErrMalformed)
	}
	return nil
}

// deleteSegments deletes those of segments that end at or below delivered.
func (l *lane) deleteSegments(ctx context.Context, segments []segment, delivered uint64) error {
	return cmp.Or(recordio.RunConcurrently(len(segments), func(index int) (err error) {
		if segments[index].end <= delivered {
			_, err = l.outbox.options.Records.Write(ctx, segments[index].key, record.Write{Delete: true})
		}
		return err
	})...)
}
