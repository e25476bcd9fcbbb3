package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	reportFormatVersion    = 1
	maxWrongAnswerExamples = 20
)

// Report is the result of one generator process, or of several after Merge.
type Report struct {
	FormatVersion int    `json:"format_version"`
	Workload      string `json:"workload"`
	Seed          uint64 `json:"seed"`
	// RunID is the same in the processes that share Options.StartTime.
	RunID uint32 `json:"run_id"`
	// StartTime is the end of the warm-up, from which all offsets count.
	StartTime      time.Time `json:"start_time"`
	OfferedRate    float64   `json:"offered_rate,omitempty"`
	ClientCount    int       `json:"client_count,omitempty"`
	ProcessCount   int       `json:"process_count"`
	ProcessIndexes []int     `json:"process_indexes"`

	WrongAnswers        int64    `json:"wrong_answers"`
	WrongAnswerExamples []string `json:"wrong_answer_examples,omitempty"`
	// Errors counts failed attempts by cause, including those that were retried.
	Errors          map[string]int64 `json:"errors"`
	AuditedKeys     int64            `json:"audited_keys"`
	AuditFailures   int64            `json:"audit_failures"`
	HottestManifest string           `json:"hottest_manifest,omitempty"`
	LongestOutage   Outage           `json:"longest_outage,omitzero"`
	Counter         *CounterReport   `json:"counter,omitempty"`
	CPU             CPUReport        `json:"cpu"`
	// SendDelay is the part of the latency before the first attempt started.
	SendDelay Histogram `json:"send_delay"`

	Total   Window   `json:"total"`
	Windows []Window `json:"windows,omitempty"`
	Seconds []Window `json:"seconds"`
	// ReplacedVersions holds a hash of each version on which If-Match
	// succeeded, so that Merge finds two successes in different processes.
	ReplacedVersions []uint64 `json:"replaced_versions,omitempty"`
}

// Outage is an interval in which writes of Key were pending and none was answered.
type Outage struct {
	Key          string  `json:"key"`
	StartSeconds float64 `json:"start_seconds"`
	Seconds      float64 `json:"seconds"`
}

// CounterReport compares the increase of the counters with the increments sent.
type CounterReport struct {
	Initial       int64 `json:"initial"`
	Final         int64 `json:"final"`
	Acknowledged  int64 `json:"acknowledged"`
	Indeterminate int64 `json:"indeterminate"`
}

// Err returns an error if any answer was wrong or no operation succeeded.
func (r *Report) Err() error {
	if r.WrongAnswers > 0 {
		return fmt.Errorf("%w: count=%d", ErrWrongAnswer, r.WrongAnswers)
	}
	if all := &r.Total.All; all.Completed == 0 && all.Failed == all.Count {
		return errors.New("no operation succeeded during the measurement")
	}
	return nil
}

// Merge combines the reports of the processes of one run, and runs the checks
// that span processes.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	first := reports[0]
	merged := &Report{
		FormatVersion: reportFormatVersion, Workload: first.Workload, Seed: first.Seed, RunID: first.RunID, StartTime: first.StartTime,
		ProcessCount: first.ProcessCount, HottestManifest: first.HottestManifest,
		Total: Window{Name: first.Total.Name}, Errors: map[string]int64{},
	}
	for _, w := range first.Windows {
		merged.Windows = append(merged.Windows, Window{Name: w.Name, StartSeconds: w.StartSeconds})
	}
	for index, report := range reports {
		if err := merged.checkCompatibility(report); err != nil {
			return nil, fmt.Errorf("report %d of %d: %w", index+1, len(reports), err)
		}
		merged.merge(report)
	}
	successCount := len(merged.ReplacedVersions)
	slices.Sort(merged.ReplacedVersions)
	merged.ReplacedVersions = slices.Compact(merged.ReplacedVersions)
	if duplicateCount := successCount - len(merged.ReplacedVersions); duplicateCount > 0 {
		merged.addWrongAnswers(int64(duplicateCount), fmt.Sprintf("If-Match succeeded twice on one version: count=%d over all processes", duplicateCount))
	}
	merged.checkCounter()
	merged.computeSummaries()
	return merged, nil
}

func (r *Report) checkCompatibility(other *Report) error {
	if other.FormatVersion != reportFormatVersion {
		return fmt.Errorf("format_version=%d, expected %d", other.FormatVersion, reportFormatVersion)
	}
	if other.Workload != r.Workload || other.RunID != r.RunID {
		return fmt.Errorf("workload=%q and run_id=%d, expected %q and %d", other.Workload, other.RunID, r.Workload, r.RunID)
	}
	if !slices.EqualFunc(r.Windows, other.Windows, func(a, b Window) bool { return a.Name == b.Name && a.StartSeconds == b.StartSeconds }) {
		return errors.New("windows differ from those of the first report")
	}
	for _, index := range other.ProcessIndexes {
		if slices.Contains(r.ProcessIndexes, index) {
			return fmt.Errorf("process index=%d appears twice", index)
		}
	}
	return nil
}

func (r *Report) merge(other *Report) {
	// The first process to start reads the initial counter and the last to
	// finish reads the final one, so every process must have read both.
	if len(r.ProcessIndexes) == 0 {
		r.Counter = &CounterReport{Initial: math.MaxInt64}
	}
	if r.Counter == nil || other.Counter == nil {
		r.Counter = nil
	} else {
		r.Counter.Initial = min(r.Counter.Initial, other.Counter.Initial)
		r.Counter.Final = max(r.Counter.Final, other.Counter.Final)
		r.Counter.Acknowledged += other.Counter.Acknowledged
		r.Counter.Indeterminate += other.Counter.Indeterminate
	}
	r.ProcessIndexes = append(r.ProcessIndexes, other.ProcessIndexes...)
	r.OfferedRate += other.OfferedRate
	r.ClientCount += other.ClientCount
	r.addWrongAnswers(other.WrongAnswers, other.WrongAnswerExamples...)
	for cause, count := range other.Errors {
		r.Errors[cause] += count
	}
	r.AuditedKeys += other.AuditedKeys
	r.AuditFailures += other.AuditFailures
	if other.LongestOutage.Seconds > r.LongestOutage.Seconds {
		r.LongestOutage = other.LongestOutage
	}
	r.CPU.GeneratorSeconds += other.CPU.GeneratorSeconds
	r.CPU.ServerSeconds += other.CPU.ServerSeconds
	r.SendDelay.merge(&other.SendDelay)
	r.Total.merge(&other.Total)
	for index := range other.Windows {
		r.Windows[index].merge(&other.Windows[index])
	}
	for second := range other.Seconds {
		r.ensureSecond(second).merge(&other.Seconds[second])
	}
	r.ReplacedVersions = append(r.ReplacedVersions, other.ReplacedVersions...)
}

func (r *Report) addWrongAnswers(count int64, examples ...string) {
	r.WrongAnswers += count
	r.WrongAnswerExamples = append(r.WrongAnswerExamples, examples[:min(len(examples), maxWrongAnswerExamples-len(r.WrongAnswerExamples))]...)
}

// checkCounter applies the upper bound only if r covers every process.
func (r *Report) checkCounter() {
	c := r.Counter
	if c == nil {
		return
	}
	increase := c.Final - c.Initial
	if increase < c.Acknowledged || len(r.ProcessIndexes) == r.ProcessCount && increase > c.Acknowledged+c.Indeterminate {
		r.addWrongAnswers(1, c.String())
	}
}

func (c *CounterReport) String() string {
	return fmt.Sprintf("counter increased by %d after %d acknowledged and %d indeterminate increments", c.Final-c.Initial, c.Acknowledged, c.Indeterminate)
}

func (r *Report) ensureSecond(second int) *Window {
	for len(r.Seconds) <= second {
		start := float64(len(r.Seconds))
		r.Seconds = append(r.Seconds, Window{StartSeconds: start, EndSeconds: min(start+1, r.Total.EndSeconds)})
	}
	return &r.Seconds[second]
}

func (r *Report) listWindows() []*Window {
	windows := []*Window{&r.Total}
	for _, group := range [][]Window{r.Windows, r.Seconds} {
		for index := range group {
			windows = append(windows, &group[index])
		}
	}
	return windows
}

// truncateWindows corrects the rates of a run that ended early, at endSeconds.
func (r *Report) truncateWindows(endSeconds float64) {
	for _, w := range r.listWindows() {
		w.EndSeconds = max(w.StartSeconds, min(w.EndSeconds, endSeconds))
	}
}

func (r *Report) computeSummaries() {
	for _, w := range r.listWindows() {
		w.computeSummaries()
	}
	r.SendDelay.computePercentiles()
	if completed := float64(r.Total.All.Completed + r.Total.Caught.Completed); completed > 0 {
		r.CPU.GeneratorMicrosecondsPerOperation = r.CPU.GeneratorSeconds * 1e6 / completed
		r.CPU.ServerMicrosecondsPerOperation = r.CPU.ServerSeconds * 1e6 / completed
	}
}
