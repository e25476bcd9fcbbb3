package bench

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPercentilesOfMergedHistograms(t *testing.T) {
	var halves [2]Histogram
	for index := range 10_000 {
		halves[index/5000].addLatency(time.Duration(index+1) * time.Millisecond)
	}
	merged := &halves[0]
	merged.merge(&halves[1])
	merged.computePercentiles()
	for expected, actual := range map[float64]float64{5000: merged.P50, 9900: merged.P99, 9990: merged.P999, 10_000: merged.Max} {
		assert.GreaterOrEqual(t, actual, expected)
		assert.InEpsilon(t, expected, actual, 1.0/64)
	}
}

func TestRecorderAssignsSamplesToWindowsAndSets(t *testing.T) {
	start := time.Now()
	r := newRecorder(&Options{
		Duration: 4 * time.Second, Timeout: 5 * time.Second, ProcessCount: 1,
		Windows:   []Interval{{"healthy", 0, 2}, {"fault", 2, 4}},
		LocateSet: func(_, key string) int { return len(key) },
	}, start)
	record := func(key string, offset, latency time.Duration, err error) {
		r.recordSample(&sample{outcome: outcome{key: key}, operation: "get", scheduled: start.Add(offset), latency: latency, err: err})
	}
	record("a", -time.Second, time.Millisecond, newWrongAnswer("during the warm-up"))
	record("a", time.Second, 1500*time.Millisecond, nil)
	record("ab", 3*time.Second, time.Millisecond, errors.New("refused"))
	r.flushSamples()
	r.report.computeSummaries()

	healthy, fault := r.report.Windows[0], r.report.Windows[1]
	assert.EqualValues(t, 2, r.report.Total.All.Count)
	assert.EqualValues(t, 1, r.report.WrongAnswers)
	assert.InEpsilon(t, 1500, healthy.WorstP99, 0.02, "latency belongs to the scheduled time")
	assert.Equal(t, []float64{0, 0.5}, []float64{healthy.All.Rate, fault.All.Rate}, "throughput belongs to the completion time")
	assert.InEpsilon(t, 5000, fault.Sets[2].WorstP99, 0.02, "a failure counts as a timeout")
	assert.EqualValues(t, 1, r.report.Seconds[3].All.Failed)
	assert.Contains(t, r.report.FormatText(TextOptions{Seconds: true, Sets: true}), "failed attempts: 1 with refused")
}

func newProcessReport(index int) *Report {
	return &Report{FormatVersion: reportFormatVersion, ProcessCount: 2, ProcessIndexes: []int{index}}
}

func TestMergeChecksAcrossProcesses(t *testing.T) {
	for expected, modify := range map[string]func(r *Report){
		"If-Match succeeded twice": func(r *Report) { r.ReplacedVersions = []uint64{42} },
		"increased by 5 after 6":   func(r *Report) { r.Counter = &CounterReport{Final: 5, Acknowledged: 3} },
		"increased by 9 after 6":   func(r *Report) { r.Counter = &CounterReport{Final: 9, Acknowledged: 3, Indeterminate: 1} },
	} {
		reports := []*Report{newProcessReport(0), newProcessReport(1)}
		modify(reports[0])
		modify(reports[1])
		merged, err := Merge(reports)
		require.NoError(t, err)
		require.ErrorIs(t, merged.Err(), ErrWrongAnswer)
		assert.Contains(t, merged.WrongAnswerExamples[0], expected)
	}
}

func TestMergeRejectsIncompatibleReports(t *testing.T) {
	for expected, modify := range map[string]func(r *Report){
		"format_version=2": func(r *Report) { r.FormatVersion = 2 },
		"run_id=1":         func(r *Report) { r.RunID = 1 },
		"windows differ":   func(r *Report) { r.Windows = []Window{{Name: "fault"}} },
		"appears twice":    func(r *Report) { r.ProcessIndexes = []int{0} },
	} {
		second := newProcessReport(1)
		modify(second)
		_, err := Merge([]*Report{newProcessReport(0), second})
		assert.ErrorContains(t, err, expected)
	}
}

func FuzzMerge(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"total":{"operations":{"get":{"buckets":{"5":-1}},"put":null}},"seconds":[{"sets":{"1":null}}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var report Report
		if json.Unmarshal(encoded, &report) != nil {
			return
		}
		if merged, err := Merge([]*Report{&report}); err == nil {
			assert.Contains(t, merged.FormatText(TextOptions{Seconds: true, Sets: true}), "wrong answers")
		}
	})
}

func TestOutageSpansOverlappingFailures(t *testing.T) {
	var tracker outageTracker
	recordWrite := func(start, end int64, isAnswered bool) time.Duration {
		tracker.recordWrite(time.Unix(start, 0), time.Unix(end, 0), isAnswered)
		return tracker.longest
	}
	tracker.reset(time.Unix(100, 0))
	assert.Equal(t, time.Second, recordWrite(90, 101, true), "the warm-up is excluded")
	recordWrite(117, 118, true)
	assert.Equal(t, 2*time.Second, recordWrite(110, 120, true), "another write was answered meanwhile")
	recordWrite(130, 133, false)
	recordWrite(132, 135, false)
	assert.Equal(t, 6*time.Second, recordWrite(134, 136, true))
	recordWrite(140, 141, false)
	assert.Equal(t, 6*time.Second, recordWrite(190, 191, true), "no write was pending after the failure")
}

func TestFlagValuesAreParsed(t *testing.T) {
	var sizes SizeRange
	require.NoError(t, sizes.UnmarshalText([]byte("1KiB-2MB")))
	assert.Equal(t, NewSizeRange(1024, 2_000_000), sizes)
	require.NoError(t, sizes.UnmarshalText([]byte("0")))
	assert.Equal(t, NewSizeRange(0, 0), sizes)
	var interval Interval
	require.NoError(t, interval.UnmarshalText([]byte("disk-fault=30s-1m")))
	assert.Equal(t, Interval{"disk-fault", 30, 60}, interval)
	for _, text := range []string{"", "-1", "1-", "2PiB", "=1s-2s", "a=2s-1s", "a=1-2"} {
		assert.Error(t, sizes.UnmarshalText([]byte(text)), text)
		assert.Error(t, interval.UnmarshalText([]byte(text)), text)
	}
}

func TestDistributionsHaveExpectedShape(t *testing.T) {
	const sampleCount = 100_000
	random := rand.New(rand.NewPCG(1, 2))
	popularity, sizes := newZipf(1000, manifestExponent), NewSizeRange(1<<10, 64<<10)
	var hottestCount, belowMedianCount float64
	permuted := map[int]bool{}
	for rank := range sampleCount {
		if popularity.sampleIndex(random) == 0 {
			hottestCount++
		}
		if sizes.selectSize(random.Uint64()) < 8<<10 {
			belowMedianCount++
		}
		permuted[permuteIndex(rank, sampleCount, 3)] = true
	}
	assert.InDelta(t, 0.1794, hottestCount/sampleCount, 0.005)
	assert.InDelta(t, 0.5, belowMedianCount/sampleCount, 0.005)
	assert.Len(t, permuted, sampleCount)
	assert.Equal(t, []int64{1 << 10, 64 << 10}, []int64{sizes.selectSize(0), sizes.selectSize(^uint64(0))})
}
