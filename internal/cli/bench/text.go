package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// TextOptions selects the optional tables of Report.FormatText.
type TextOptions struct {
	Seconds bool
	Sets    bool
}

// FormatText renders the report for a terminal.
func (r *Report) FormatText(options TextOptions) string {
	var text strings.Builder
	out := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	loop := fmt.Sprintf("closed loop of %d clients", r.ClientCount)
	if r.OfferedRate > 0 {
		loop = fmt.Sprintf("open loop at %.6g operations/s", r.OfferedRate)
	}
	fmt.Fprintf(out, "%s, %s, seed %d", r.Workload, loop, r.Seed)
	if r.ProcessCount > 1 {
		fmt.Fprintf(out, ", %d of %d processes", len(r.ProcessIndexes), r.ProcessCount)
	}
	fmt.Fprintln(out)
	for _, w := range append([]Window{r.Total}, r.Windows...) {
		writeWindow(out, &w, options.Sets)
	}
	if options.Seconds {
		fmt.Fprintln(out)
		writeTableHeader(out, "second", "worst p99 ms", "caught")
		for second, w := range r.Seconds {
			writeTableRow(out, strconv.Itoa(second), &w.All, fmt.Sprintf("%.2f\t%d\t", w.WorstP99, w.Caught.Count))
		}
	}
	fmt.Fprintln(out)
	r.writeSummary(out)
	out.Flush()
	return text.String()
}

func writeWindow(out io.Writer, w *Window, includeSets bool) {
	fmt.Fprintf(out, "\n%s, %.1f s to %.1f s: worst p99 %.2f ms (%s)\n", w.Name, w.StartSeconds, w.EndSeconds, w.WorstP99, w.WorstOperation)
	writeTableHeader(out, "operation")
	for _, name := range sortKeys(w.Operations) {
		writeTableRow(out, name, w.Operations[name], "")
	}
	if len(w.Operations) > 1 {
		writeTableRow(out, "all", &w.All, "")
	}
	if w.Caught.Count > 0 {
		writeTableRow(out, "caught", &w.Caught, "")
	}
	if includeSets && len(w.Sets) > 0 {
		fmt.Fprintln(out)
		writeTableHeader(out, "set", "worst p99 ms", "worst operation")
		for _, index := range sortKeys(w.Sets) {
			set := w.Sets[index]
			writeTableRow(out, strconv.Itoa(index), &set.All, fmt.Sprintf("%.2f\t%s\t", set.WorstP99, set.WorstOperation))
		}
	}
}

func writeTableHeader(out io.Writer, label string, extraColumns ...string) {
	columns := []string{label, "count", "ops/s", "MiB/s", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "failed", "retried", "conflicts"}
	fmt.Fprintln(out, strings.Join(append(columns, extraColumns...), "\t")+"\t")
}

func writeTableRow(out io.Writer, label string, s *Statistics, extraCells string) {
	fmt.Fprintf(out, "%s\t%d\t%.1f\t%.1f\t%.2f\t%.2f\t%.2f\t%.2f\t%d\t%d\t%d\t%s\n",
		label, s.Count, s.Rate, s.MiBPerSecond, s.P50, s.P99, s.P999, s.Max, s.Failed, s.Retried, s.Conflicts, extraCells)
}

func (r *Report) writeSummary(out io.Writer) {
	fmt.Fprintf(out, "CPU per operation: generator %.0f µs", r.CPU.GeneratorMicrosecondsPerOperation)
	if r.CPU.ServerSeconds > 0 {
		fmt.Fprintf(out, ", servers %.0f µs (%.1f cores)", r.CPU.ServerMicrosecondsPerOperation, r.CPU.ServerSeconds/r.Total.EndSeconds)
	}
	fmt.Fprintln(out)
	if r.OfferedRate > 0 {
		fmt.Fprintf(out, "send delay, included in latency: p50 %.2f ms, p99 %.2f ms, max %.2f ms\n", r.SendDelay.P50, r.SendDelay.P99, r.SendDelay.Max)
	}
	if r.HottestManifest != "" {
		fmt.Fprintf(out, "hottest manifest: %s\n", r.HottestManifest)
	}
	if outage := r.LongestOutage; outage.Key != "" {
		fmt.Fprintf(out, "longest time unwritable: %.3f s from %.3f s (%s)\n", outage.Seconds, outage.StartSeconds, outage.Key)
	}
	if r.Counter != nil {
		fmt.Fprintln(out, r.Counter)
	}
	for _, cause := range sortKeys(r.Errors) {
		fmt.Fprintf(out, "failed attempts: %d with %s\n", r.Errors[cause], cause)
	}
	if r.AuditedKeys > 0 {
		fmt.Fprintf(out, "audit: %d keys read back, %d failed\n", r.AuditedKeys, r.AuditFailures)
	}
	fmt.Fprintf(out, "wrong answers: %d\n", r.WrongAnswers)
	for _, example := range r.WrongAnswerExamples {
		fmt.Fprintf(out, "  %s\n", example)
	}
}

func sortKeys[K cmp.Ordered, V any](entries map[K]V) []K {
	return slices.Sorted(maps.Keys(entries))
}
