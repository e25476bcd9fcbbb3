package log

// Span is the range [start, end) of log positions. A position is a byte offset in the
// concatenation of all segments ever written.
type Span struct{ Start, End uint64 }

func (s Span) Size() int64 { return int64(s.End - s.Start) }

func (s Span) Contains(position uint64) bool { return s.Start <= position && position < s.End }
