package pace_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/clock"
	"skerry/internal/maintenance/pace"
	"skerry/internal/testutil/virtualtime"
)

const (
	batchDuration   = 20 * time.Millisecond
	requestInterval = time.Millisecond
)

// latencyModel returns the median client latency, or 0 for no request. recentDuty
// is the worker's share of about the last 100 ms.
type latencyModel func(recentDuty float64) time.Duration

// runLoad sends requests for duration, beside a paced worker if hasWorker is set.
// It returns the worker's share of the time and the client p99.
func runLoad(t *testing.T, pacer *pace.Pacer, duration time.Duration, hasWorker bool, model latencyModel) (float64, time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var isWorking atomic.Bool
	var worked time.Duration
	var worker sync.WaitGroup
	worker.Go(func() {
		for hasWorker && ctx.Err() == nil {
			isWorking.Store(true)
			time.Sleep(batchDuration)
			isWorking.Store(false)
			worked += batchDuration
			pacer.Throttle(ctx, 0, batchDuration)
		}
	})
	random, recentDuty, latencies := rand.New(rand.NewPCG(1, 2)), 0.0, []time.Duration{0}
	for clock.Sleep(ctx, requestInterval) {
		if recentDuty *= 0.99; isWorking.Load() {
			recentDuty += 0.01
		}
		if median := model(recentDuty); median > 0 {
			latency := time.Duration(float64(median) * math.Exp(random.NormFloat64()/2))
			pacer.ObserveClientLatency(latency)
			latencies = append(latencies, latency)
		}
	}
	worker.Wait()
	slices.Sort(latencies)
	return float64(worked) / float64(duration), latencies[len(latencies)*99/100]
}

// newLinearModel returns a model whose latency is 1+slope times as high at full duty.
func newLinearModel(median time.Duration, slope float64) latencyModel {
	return func(recentDuty float64) time.Duration { return time.Duration(float64(median) * (1 + slope*recentDuty)) }
}

func TestWorkerRunsAtFullSpeedWithoutClients(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		dutyCycle, _ := runLoad(t, pace.New(), 10*time.Second, true, newLinearModel(0, 0))
		assert.InDelta(t, 1, dutyCycle, 0.01)
	})
}

func TestWorkerApproachesFullSpeedIfClientsAreUnaffected(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer, model := pace.New(), newLinearModel(2*time.Millisecond, 0)
		runLoad(t, pacer, 10*time.Second, false, model)
		dutyCycle, _ := runLoad(t, pacer, time.Minute, true, model)
		assert.Greater(t, dutyCycle, 0.7)
	})
}

func TestClientLatencyStaysWithinTargetAcrossLoadChanges(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer := pace.New()
		runLoad(t, pacer, 10*time.Second, false, newLinearModel(2*time.Millisecond, 0.5))
		for _, median := range []time.Duration{2 * time.Millisecond, 10 * time.Millisecond, 2 * time.Millisecond} {
			model := newLinearModel(median, 0.5)
			_, baseline := runLoad(t, pace.New(), 10*time.Second, false, model)
			runLoad(t, pacer, time.Minute, true, model)
			dutyCycle, actual := runLoad(t, pacer, time.Minute, true, model)
			t.Logf("median=%v dutyCycle=%.2f p99Ratio=%.2f", median, dutyCycle, float64(actual)/float64(baseline))
			assert.LessOrEqual(t, float64(actual), 1.25*float64(baseline), "median=%v", median)
			assert.Greater(t, dutyCycle, 0.15, "median=%v", median)
		}
	})
}

func TestNoLoadPushesWorkerBelowFloor(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer, startTime := pace.New(), time.Now()
		dutyCycle, _ := runLoad(t, pacer, 30*time.Second, true, func(float64) time.Duration {
			return time.Duration(float64(time.Millisecond) * math.Exp(time.Since(startTime).Seconds()/4))
		})
		assert.GreaterOrEqual(t, dutyCycle, pace.DefaultLimits().MinDutyCycle)
		assert.Less(t, dutyCycle, 0.13)
	})
}

func TestLimitsApplyToPausedWorker(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		pacer := pace.New()
		require.NoError(t, pacer.SetLimits(pace.Limits{MinDutyCycle: 0.05, MaxDutyCycle: 0.25}))
		dutyCycle, _ := runLoad(t, pacer, 10*time.Second, true, newLinearModel(0, 0))
		assert.InDelta(t, 0.25, dutyCycle, 0.01)

		time.AfterFunc(time.Second, func() { assert.NoError(t, pacer.SetLimits(pace.DefaultLimits())) })
		startTime := time.Now()
		pacer.Throttle(t.Context(), 0, 2*time.Second)
		assert.InDelta(t, time.Second, time.Since(startTime), float64(200*time.Millisecond))
		assert.Equal(t, pace.Status{Limits: pace.DefaultLimits(), DutyCycle: 1}, pacer.Status())
	})
}

func TestSetLimitsRejectsInvalidValues(t *testing.T) {
	for _, limits := range [][2]float64{{0, 1}, {0.5, 0.4}, {0.1, 1.1}, {math.NaN(), 1}, {0.1, math.NaN()}} {
		assert.Error(t, pace.New().SetLimits(pace.Limits{MinDutyCycle: limits[0], MaxDutyCycle: limits[1]}), "limits=%v", limits)
	}
}
