package heal

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/kv/catchup"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/repair"
)

func TestPhaseIsIdleOnlyAfterCopiedRecordsAreInspected(t *testing.T) {
	f := facts{
		records: replica.Status{Attached: true, Joined: true, Voting: true, Progress: catchup.Progress{RepairedCount: 7}},
		extents: repair.Status{IsComplete: true, CopiedRecordCount: 6},
	}
	assert.Equal(t, PhaseExtents, f.selectPhase())
	f.extents.CopiedRecordCount = 7
	assert.Equal(t, PhaseIdle, f.selectPhase())
	f.queuedExtentCount = 1
	assert.Equal(t, PhaseExtents, f.selectPhase())
	assert.Equal(t, PhaseExtents, facts{records: replica.Status{Attached: true, Joined: true, Voting: true}}.selectPhase())
}

// advanceTracker adds the sample of one more second, in which copiedCount records were copied.
func advanceTracker(tracker *progressTracker, copiedCount, remainingCount float64) {
	tracker.addSample(progressSample{
		time:      tracker.latest.time.Add(time.Second),
		done:      work{copiedRecords: tracker.latest.done.copiedRecords + copiedCount},
		remaining: work{copiedRecords: remainingCount},
		isKnown:   true,
	})
	tracker.markDurable(*tracker)
}

func TestProgressAndETAAtConstantRate(t *testing.T) {
	tracker := newProgressTracker(time.Now(), 0)
	assert.Nil(t, tracker.getProgress())
	assert.Zero(t, tracker.estimateRemainingTime())
	for second := 1.0; second <= 50; second++ {
		advanceTracker(&tracker, 10, 1000-10*second)
		assert.InDelta(t, second/100, *tracker.getProgress(), 1e-9)
		assert.InDelta(t, 100-second, (tracker.estimateRemainingTime() - finalPollDuration).Seconds(), 1e-3)
	}
	for range stallTimeout/time.Second + 1 {
		advanceTracker(&tracker, 0, 500)
	}
	assert.Zero(t, tracker.estimateRemainingTime(), "a stalled rebuild has no ETA")
}

func TestProgressNeverFallsUnderErraticEstimates(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tracker := newProgressTracker(time.Now(), 0)
	previous := 0.0
	for range 1000 {
		// A negative count is the restart of a replica's counters.
		advanceTracker(&tracker, float64(random.IntN(100)-10), float64(random.IntN(1e5)))
		require.GreaterOrEqual(t, *tracker.getProgress(), previous)
		previous = *tracker.getProgress()
	}
	assert.Less(t, previous, 1.0)
}

func TestLateSyncDoesNotReportProgressOfEndedHealing(t *testing.T) {
	tracker := newProgressTracker(time.Now(), 0)
	advanceTracker(&tracker, 90, 10)
	saved := tracker
	tracker.addSample(progressSample{time: tracker.latest.time, isIdle: true})
	tracker.addSample(progressSample{time: tracker.latest.time, isKnown: true})
	tracker.markDurable(saved)
	assert.Zero(t, *tracker.getProgress())
}
