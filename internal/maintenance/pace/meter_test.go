package pace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"skerry/internal/maintenance/pace"
)

func TestMeterOmitsInterruptions(t *testing.T) {
	var meter pace.Meter
	now := time.Now()
	addWork := func(secondCount int) {
		for range secondCount {
			now = now.Add(time.Second)
			meter.AddWork(now, 10, pace.LongWindow)
		}
	}
	assert.Zero(t, meter.GetRate(now))
	addWork(20)
	assert.InEpsilon(t, 10, meter.GetRate(now), 0.02)

	now = now.Add(2 * time.Minute)
	assert.Zero(t, meter.GetRate(now))
	addWork(5)
	assert.InEpsilon(t, 10, meter.GetRate(now), 0.1)
}
