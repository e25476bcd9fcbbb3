package histogram_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/base/histogram"
)

func TestQuantilesMatchSortedSamples(t *testing.T) {
	const sampleCount = 10_000
	random := rand.New(rand.NewPCG(1, 2))
	var merged histogram.Histogram
	var recorder histogram.Recorder
	samples := make([]time.Duration, sampleCount)
	for index := range samples {
		samples[index] = time.Duration(math.Exp2(24*random.Float64())) * time.Microsecond
		if index%2 == 0 {
			merged.Add(samples[index])
		} else {
			recorder.Add(samples[index])
		}
	}
	merged.Merge(recorder.Drain())
	assert.Zero(t, recorder.Drain().Quantile(1))

	slices.Sort(samples)
	for _, rank := range []int{1, 100, 5000, 9900, sampleCount} {
		expected := samples[rank-1]
		actual := merged.Quantile(float64(rank) / sampleCount)
		assert.GreaterOrEqual(t, actual, expected, "rank=%d", rank)
		assert.LessOrEqual(t, actual, expected+expected/64, "rank=%d", rank)
		firstAbove, _ := slices.BinarySearch(samples, actual+1)
		assert.EqualValues(t, sampleCount-firstAbove, merged.CountAbove(expected), "rank=%d", rank)
	}
	merged.Scale(0.25)
	assert.EqualValues(t, sampleCount/4, merged.Count())
}
