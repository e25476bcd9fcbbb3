package traffic

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/virtualtime"
)

func TestQuantilesCoverTheRequestsOfAllServers(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var fast, slow History
		start := time.Now().Unix()
		for range 970 {
			fast.RecordRequest("GetObject", http.StatusOK, time.Millisecond, false)
		}
		for range 10 {
			slow.RecordRequest("PutObject", http.StatusPreconditionFailed, 80*time.Millisecond, false)
			slow.RecordRequest("ListObjectsV2", http.StatusOK, 80*time.Millisecond, false)
			slow.RecordRequest("GetObject", http.StatusServiceUnavailable, 80*time.Millisecond, false)
			slow.RecordRequest("UploadPart", http.StatusOK, time.Hour, true)
			slow.RecordRequest("GetObject", http.StatusOK, time.Hour, true)
		}
		assert.Empty(t, MergeSamples(fast.ListSamples(start), start).Points, "the current interval is incomplete")

		time.Sleep(2 * IntervalSeconds * time.Second)
		points := MergeSamples(slices.Concat(fast.ListSamples(start), slow.ListSamples(start)), start).Points
		require.Len(t, points, 2)
		assert.Equal(t, Counts{Reads: 980, Writes: 20, Listings: 10, Errors: 10}, points[0].Counts)
		assert.InEpsilon(t, time.Millisecond, points[0].P50, 0.091)
		assert.InEpsilon(t, 80*time.Millisecond, points[0].P99, 0.091)
		assert.Equal(t, Point{Start: start + IntervalSeconds}, points[1])
	})
}

func TestHistoryOverwritesExpiredSamples(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var history History
		for range 3*RetentionSeconds + 1 {
			history.RecordRequest("HeadObject", http.StatusOK, 0, false)
			time.Sleep(time.Second)
		}
		points := MergeSamples(history.ListSamples(0), 0).Points
		require.Len(t, points, RetentionSeconds/IntervalSeconds)
		for _, point := range points {
			assert.Equal(t, Counts{Reads: IntervalSeconds}, point.Counts)
		}
	})
}

func TestSamplesAreConvertedToTheClockOfTheRequester(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		var history History
		history.RecordRequest("HeadObject", http.StatusOK, 0, false)
		for _, skew := range []int64{-3600, 0, 840} {
			otherNow := time.Now().Unix() + skew
			samples := history.ListSamplesForClock(otherNow, otherNow+1)
			require.Len(t, samples, 1, "skew=%d", skew)
			assert.Equal(t, otherNow, samples[0].Start)
		}
	})
}

func BenchmarkRecordRequest(b *testing.B) {
	var history History
	for b.Loop() {
		history.RecordRequest("GetObject", http.StatusOK, 3*time.Millisecond, false)
	}
}
