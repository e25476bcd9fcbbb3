package heal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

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

func TestRecordsThatAwaitInspectionKeepTheEstimateOfExtents(t *testing.T) {
	const missingBytes = 128 << 20
	f := facts{
		records: replica.Status{Attached: true, Joined: true, Voting: true, Progress: catchup.Progress{RepairedCount: 1500}},
		extents: repair.Status{InspectedRecordCount: 1000},
	}
	assert.EqualValues(t, missingBytes, f.estimateRemainingWork(missingBytes).byteCount)
	f.extents = repair.Status{InspectedRecordCount: 1500, Backlog: repair.Amount{ByteCount: 5}}
	assert.EqualValues(t, 5, f.estimateRemainingWork(missingBytes).byteCount)
}

func TestProgressAndETAFollowTheLatestEstimate(t *testing.T) {
	var tracker progressTracker
	now := time.Now()
	assert.Zero(t, tracker.estimateRemainingTime(now, work{cost: 1000}))
	for doneCost := uint64(10); doneCost <= 500; doneCost += 10 {
		now = now.Add(time.Second)
		tracker.observeTotal(now, work{cost: doneCost})
	}
	assert.InDelta(t, maxFraction, tracker.computeFraction(work{}), 1e-9)
	assert.InDelta(t, 0.25, tracker.computeFraction(work{cost: 1500}), 1e-9)
	assert.InEpsilon(t, 150*time.Second, tracker.estimateRemainingTime(now, work{cost: 1500}), 0.02)

	tracker.observeTotal(now, work{})
	assert.InDelta(t, 0.25, tracker.computeFraction(work{cost: 1500}), 1e-9, "the replica's counters have restarted")
	assert.Zero(t, tracker.estimateRemainingTime(now.Add(30*time.Second), work{cost: 1500}), "an interrupted rebuild has no ETA")
}

func TestExtentBytesAreExtrapolatedFromTheCurrentHealing(t *testing.T) {
	lastIdle := facts{
		records: replica.Status{Progress: catchup.Progress{RepairedCount: 500}},
		extents: repair.Status{Repaired: repair.Amount{ByteCount: 9000}},
	}
	f := facts{
		records: replica.Status{Progress: catchup.Progress{RepairedCount: 600, Backlog: catchup.Backlog{CopyCount: 300}}},
		extents: repair.Status{Repaired: repair.Amount{ByteCount: 9010}, Backlog: repair.Amount{ByteCount: 40}},
	}
	assert.EqualValues(t, 40+3*50, f.extrapolateExtentBytes(lastIdle))
}
