package bench

// Statistics describes a group of operations in a time window.
type Statistics struct {
	// These counts and Histogram cover the operations scheduled in the window.
	Count     int64 `json:"count"`
	Failed    int64 `json:"failed"`
	Retried   int64 `json:"retried"`
	Conflicts int64 `json:"conflicts"`
	// These cover the operations that completed successfully in the window.
	Completed    int64   `json:"completed"`
	Bytes        int64   `json:"bytes"`
	Rate         float64 `json:"rate"`
	MiBPerSecond float64 `json:"mib_per_second"`
	Histogram
}

func (s *Statistics) merge(other *Statistics) {
	s.Count += other.Count
	s.Failed += other.Failed
	s.Retried += other.Retried
	s.Conflicts += other.Conflicts
	s.Completed += other.Completed
	s.Bytes += other.Bytes
	s.Histogram.merge(&other.Histogram)
}

func (s *Statistics) computeSummary(seconds float64) {
	if seconds > 0 {
		s.Rate, s.MiBPerSecond = float64(s.Completed)/seconds, float64(s.Bytes)/(1<<20)/seconds
	}
	s.computePercentiles()
}

// Breakdown holds statistics per operation name, and their summary.
type Breakdown struct {
	WorstP99       float64                `json:"worst_p99_ms"`
	WorstOperation string                 `json:"worst_operation"`
	All            Statistics             `json:"all"`
	Operations     map[string]*Statistics `json:"operations"`
}

func (b *Breakdown) merge(other *Breakdown) {
	mergeEntries(&b.Operations, other.Operations, (*Statistics).merge)
}

func (b *Breakdown) computeSummary(seconds float64) {
	*b = Breakdown{Operations: b.Operations}
	for _, name := range sortKeys(b.Operations) {
		statistics := b.Operations[name]
		statistics.computeSummary(seconds)
		b.All.merge(statistics)
		if statistics.P99 > b.WorstP99 {
			b.WorstP99, b.WorstOperation = statistics.P99, name
		}
	}
	b.All.computeSummary(seconds)
	b.All.Buckets = nil // Redundant in the JSON report.
}

// Window holds the statistics of a range of offsets from the end of the warm-up.
type Window struct {
	Name         string  `json:"name,omitempty"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	Breakdown
	// Caught holds the operations that timed out on a paused endpoint because
	// they were sent before its ejection. They are in no other statistics.
	Caught Statistics `json:"caught"`
	// Sets holds the operations on single keys by erasure set.
	Sets map[int]*Breakdown `json:"sets,omitempty"`
}

func (w *Window) contains(seconds float64) bool {
	return seconds >= w.StartSeconds && seconds < w.EndSeconds
}

func (w *Window) merge(other *Window) {
	w.EndSeconds = max(w.EndSeconds, other.EndSeconds)
	w.Breakdown.merge(&other.Breakdown)
	w.Caught.merge(&other.Caught)
	mergeEntries(&w.Sets, other.Sets, (*Breakdown).merge)
}

func (w *Window) computeSummaries() {
	seconds := w.EndSeconds - w.StartSeconds
	w.computeSummary(seconds)
	w.Caught.computeSummary(seconds)
	for _, set := range w.Sets {
		set.computeSummary(seconds)
	}
}

// ensureEntry returns the value of key, and creates the map and value if needed.
func ensureEntry[K comparable, V any](entries *map[K]*V, key K) *V {
	value := (*entries)[key]
	if value == nil {
		if *entries == nil {
			*entries = map[K]*V{}
		}
		value = new(V)
		(*entries)[key] = value
	}
	return value
}

func mergeEntries[K comparable, V any](destination *map[K]*V, source map[K]*V, merge func(destination, source *V)) {
	for key, value := range source {
		if value != nil { // JSON input may hold null.
			merge(ensureEntry(destination, key), value)
		}
	}
}
