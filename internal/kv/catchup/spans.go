package catchup

import (
	"cmp"
	"math"
	"slices"

	"skerry/internal/base/wire"
	"skerry/internal/storage/log"
)

// maxSpanCount bounds the spans of a cursor. Omitting a span costs only a read of that part of the log.
const maxSpanCount = 128

// spanList holds parts of a change log that a reader need not read: from a position in a span, it may
// continue at the span's End. The spans are sorted, and no two of them touch.
type spanList []log.Span

// mergeSpans returns the union of a and b.
func mergeSpans(a, b spanList) (merged spanList) {
	sorted := slices.Concat(a, b)
	sorted.sortByPosition()
	for _, span := range sorted {
		if last := len(merged) - 1; last >= 0 && span.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, span.End)
		} else if span.Start < span.End {
			merged = append(merged, span)
		}
	}
	return merged
}

func (l spanList) sortByPosition() {
	slices.SortFunc(l, func(a, b log.Span) int { return cmp.Compare(a.Start, b.Start) })
}

// clip returns the parts of the spans between start and end.
func (l spanList) clip(start, end uint64) (clipped spanList) {
	for _, span := range l {
		if span = (log.Span{Start: max(span.Start, start), End: min(span.End, end)}); span.Start < span.End {
			clipped = append(clipped, span)
		}
	}
	return clipped
}

// keepLargest returns the count largest spans. It modifies l.
func (l spanList) keepLargest(count int) spanList {
	if len(l) > count {
		slices.SortStableFunc(l, func(a, b log.Span) int { return cmp.Compare(b.Size(), a.Size()) })
		l = l[:count]
		l.sortByPosition()
	}
	return l
}

// findUnread returns the first part of the log from position on that no span covers.
func (l spanList) findUnread(position uint64) log.Span {
	for _, span := range l {
		if span.Start > position {
			return log.Span{Start: position, End: span.Start}
		}
		position = max(position, span.End)
	}
	return log.Span{Start: position, End: math.MaxUint64}
}

// encode returns the distance of each bound from the previous one, as varints.
func (l spanList) encode() (b []byte) {
	var position uint64
	for _, span := range l {
		b = wire.AppendUvarint(b, span.Start-position)
		b = wire.AppendUvarint(b, span.End-span.Start)
		position = span.End
	}
	return b
}

// decodeSpans returns no span if encoded is malformed.
func decodeSpans(encoded []byte) (spans spanList) {
	d := wire.NewDecoder(encoded)
	for position := uint64(0); d.Len() > 0; {
		start := position + d.Uvarint()
		end := start + d.Uvarint()
		if d.Err() != nil || start < position || end <= start {
			return nil
		}
		spans = append(spans, log.Span{Start: start, End: end})
		position = end
	}
	return mergeSpans(spans, nil)
}
