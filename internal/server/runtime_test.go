package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestProcessorsAreDividedAmongColocatedServers(t *testing.T) {
	assert.Equal(t, 4, computeProcessorCount(4, 1))
	assert.Equal(t, 32, computeProcessorCount(32, 2))
	assert.Equal(t, 8, computeProcessorCount(32, 8))
	assert.Equal(t, 6, computeProcessorCount(32, 12))
	assert.Equal(t, 2, computeProcessorCount(2, 16))
}

func TestGCPercentFallsAsTheHeapGrows(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 1600, 64 << 20: 400, 256 << 20: 100, 8 << 30: 100, 16 << 30: 100, 20 << 30: 80, 32 << 30: 40, 100 << 30: 20} {
		assert.Equal(t, expected, computeGCPercent(liveBytes, 128<<30/heapGrowthDivisor), "liveBytes=%d", liveBytes)
	}
}
