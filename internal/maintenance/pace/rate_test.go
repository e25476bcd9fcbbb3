package pace_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/pace"
	"skerry/internal/testutil/virtualtime"
)

// docs/healing.md states these rates for the default floor.
const (
	floorRecordRate       = 3300
	floorByteRate         = 62e6
	floorRotatingByteRate = 280e6
)

func assertFloorRate(t *testing.T, documented, actual float64) {
	t.Helper()
	assert.GreaterOrEqual(t, actual, documented)
	assert.Less(t, actual, 1.02*documented)
}

func newPacerAtFloor(t *testing.T) *pace.Pacer {
	pacer, floor := pace.New(), pace.DefaultLimits().MinDutyCycle
	require.NoError(t, pacer.SetLimits(pace.Limits{MinDutyCycle: floor, MaxDutyCycle: floor}))
	return pacer
}

// measureAdmission runs one worker whose batches take latency, whatever their size.
func measureAdmission(latency time.Duration, admit func() int) (rate float64, lastBatchSize int) {
	startTime, total := time.Now(), 0
	for ; time.Since(startTime) < 5*time.Minute; time.Sleep(latency) {
		lastBatchSize = admit()
		total += lastBatchSize
	}
	return float64(total) / time.Since(startTime).Seconds(), lastBatchSize
}

func TestBatchSizeKeepsFloorRateAtAnySourceLatency(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		for latency, maxBatchSize := range map[time.Duration]int{time.Millisecond: 64, 100 * time.Millisecond: 384} {
			pacer := newPacerAtFloor(t)
			rate, batchSize := measureAdmission(latency, func() int { return pacer.AdmitRecords(t.Context(), 0, 1024) })
			assertFloorRate(t, floorRecordRate, rate)
			assert.LessOrEqual(t, batchSize, maxBatchSize, "latency=%v", latency)

			rate, _ = measureAdmission(latency, func() int {
				size := pacer.AdmitBytes(t.Context(), 0, 16<<20)
				require.Zero(t, size%pace.ByteBatchUnit)
				return size
			})
			assertFloorRate(t, floorByteRate, rate)
		}
	})
}

func TestAdmissionIsUnlimitedWithoutClients(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer, startTime := pace.New(), time.Now()
		for range 1000 {
			require.Equal(t, 1024, pacer.AdmitRecords(t.Context(), 0, 1024))
		}
		assert.Zero(t, time.Since(startTime))
	})
}

func TestAdmissionDoesNotWaitAfterCancellation(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		pacer, startTime := newPacerAtFloor(t), time.Now()
		for range 1000 {
			require.Positive(t, pacer.AdmitRecords(ctx, 0, 1024))
		}
		assert.Zero(t, time.Since(startTime))
	})
}
