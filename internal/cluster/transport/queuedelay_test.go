package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestQueueDelayGrowsUntilTheSampledMessageLeaves(t *testing.T) {
	sampler := delaySampler{enqueuedAt: time.Second, remainingBytes: 100}
	sampler.observeDequeue(60, 500, 2*time.Second)
	assert.Equal(t, 4*time.Second, sampler.estimateDelay(5*time.Second))
	sampler.observeDequeue(60, 440, 9*time.Second)
	assert.Equal(t, time.Second, sampler.estimateDelay(time.Minute), "one sample of 8 s, with weight 1/8")
}
