package tablestore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEstimateChangeCount(t *testing.T) {
	const start, entrySize, changeCount = 5000, 100, changesPerSample*maxChangeSampleCount + 10
	s := &Store{}
	require.Zero(t, s.EstimateChangeCount(start))
	for index := range uint64(changeCount) {
		s.changes.counter.add(start + index*entrySize)
	}
	for _, expected := range []uint64{1, 10, 11, 1000, changeCount / 2} {
		actual := s.EstimateChangeCount(start + (changeCount-expected)*entrySize)
		require.GreaterOrEqual(t, actual, expected)
		require.Less(t, actual, expected+changesPerSample)
	}
	require.Zero(t, s.EstimateChangeCount(start), "the oldest samples must have been dropped")
}
