package pace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/pace"
	"skerry/internal/testutil/virtualtime"
)

// convergeSet reports a disk latency that rises by 30 ms from an idle to an unlimited rebuild.
func convergeSet(pacer *pace.Pacer, idleLatency time.Duration, lostDiskCount int) float64 {
	for range 30 {
		latency := idleLatency + time.Duration(pacer.DutyCycle(0)*float64(30*time.Millisecond))
		pacer.ObserveSet(0, pace.SetLoad{TailLatency: latency, LostDiskCount: lostDiskCount})
	}
	return pacer.DutyCycle(0)
}

func TestDutyCycleFollowsDisksOfSet(t *testing.T) {
	pacer := pace.New()
	floor := pace.DefaultLimits().MinDutyCycle
	assert.InDelta(t, floor, convergeSet(pacer, 60*time.Millisecond, 1), 1e-9, "peak")
	assert.EqualValues(t, 1, pacer.DutyCycle(1), "another set")
	assert.InDelta(t, 0.5, convergeSet(pacer, 40*time.Millisecond, 1), 0.02, "moderate load")
	assert.EqualValues(t, 1, convergeSet(pacer, 10*time.Millisecond, 1), "off-peak")
	assert.InDelta(t, 3*floor, convergeSet(pacer, 60*time.Millisecond, 3), 1e-9, "peak with three lost disks")

	require.NoError(t, pacer.SetLimits(pace.Limits{MinDutyCycle: floor, MaxDutyCycle: floor}))
	assert.InDelta(t, floor, pacer.DutyCycle(0), 1e-9, "the operator's maximum")
}

func TestHardDisksGetLargeBatchesAtFloorRate(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer := pace.New()
		pacer.ObserveSet(0, pace.SetLoad{TailLatency: time.Second, LostDiskCount: 1, IsRotating: true})
		rate, batchSize := measureAdmission(time.Millisecond, func() int { return pacer.AdmitBytes(t.Context(), 0, 16<<20) })
		assertFloorRate(t, floorByteRate, rate)
		assert.GreaterOrEqual(t, batchSize, 2<<20)
	})
}

func TestOnlyHardDisksStartAtFloorAfterIdlePeriod(t *testing.T) {
	pacer := pace.New()
	pacer.ObserveSet(0, pace.SetLoad{TailLatency: time.Millisecond})
	assert.EqualValues(t, 1, pacer.DutyCycle(0))
	pacer.ObserveSet(1, pace.SetLoad{TailLatency: 55 * time.Millisecond, IsRotating: true})
	assert.InDelta(t, pace.DefaultLimits().MinDutyCycle, pacer.DutyCycle(1), 1e-9)
}
