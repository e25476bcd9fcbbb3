package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgeBudgetFollowsRequestCount(t *testing.T) {
	var budget HedgeBudget
	budget.Credit(1000) // A full budget does not grow.
	require.True(t, budget.TrySpend(maxHedgeBurst))
	require.False(t, budget.TrySpend(1))
	budget.Credit(12 * creditsPerHedge)
	require.True(t, budget.TrySpend(12))
	require.False(t, budget.TrySpend(1))
}

func TestHedgeDelayFollowsLatency(t *testing.T) {
	var estimator LatencyEstimator
	require.Equal(t, 10*time.Millisecond, estimator.ComputeHedgeDelay(10*time.Millisecond))
	for range 250 {
		estimator.AddSample(40 * time.Millisecond)
	}
	require.InDelta(t, 80*time.Millisecond, estimator.ComputeHedgeDelay(10*time.Millisecond), float64(time.Millisecond))
}
