package pace

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// simulateMove returns the mean duty cycle of ten minutes of a move that follow one minute without.
// computeSlowdown gives the factor by which a duty cycle raises the latency.
func simulateMove(requestsPerWindow int, computeSlowdown func(dutyCycle float64) float64) (meanDutyCycle float64) {
	const idleWindowCount, moveWindowCount = 600, 6000
	random := rand.New(rand.NewPCG(1, 2))
	limits := DefaultLimits()
	var c requestController
	now := time.Unix(1e9, 0)
	for index := range idleWindowCount + moveWindowCount {
		slowdown := 1.0
		if index >= idleWindowCount && !isCalibrating(now) {
			dutyCycle := c.selectDutyCycle(now, limits)
			c.activity = dutyCycle
			slowdown = computeSlowdown(dutyCycle)
			meanDutyCycle += dutyCycle / moveWindowCount
		}
		for range requestsPerWindow {
			c.samples.Add(time.Duration(slowdown * float64(10*time.Millisecond) * math.Exp(random.NormFloat64()/2)))
		}
		now = now.Add(controlInterval)
		c.update(now, limits)
	}
	return meanDutyCycle
}

func TestMoveDutyCycleFollowsItsEffectAtAnyRequestRate(t *testing.T) {
	for _, requestsPerWindow := range []int{3, 80} {
		harmless := simulateMove(requestsPerWindow, func(float64) float64 { return 1 })
		assert.Greater(t, harmless, 0.6, "requestsPerWindow=%d", requestsPerWindow)
		harmful := simulateMove(requestsPerWindow, func(dutyCycle float64) float64 { return 1.2 + 1.5*dutyCycle })
		t.Logf("requestsPerWindow=%d harmless=%.2f harmful=%.2f", requestsPerWindow, harmless, harmful)
		assert.Less(t, harmful, 0.14, "requestsPerWindow=%d", requestsPerWindow)
	}
}
