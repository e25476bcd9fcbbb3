package device

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLatencyOfAnIdleDiskExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latency movingAverage
		latency.observeSince(time.Now().Add(-16 * time.Second))
		assert.Equal(t, time.Second, latency.Get())
		time.Sleep(2 * time.Minute)
		assert.Zero(t, latency.Get())
	})
}
