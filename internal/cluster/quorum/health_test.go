package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/diskset"
)

func TestFailureAffectsWritesUntilOneSucceeds(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		s.Health[1].RecordFailure()
		s.Health[2].RecordFailure()
		require.Equal(t, s.AllPositions(), s.ReadablePositions())
		s.Health[1].RecordDurableWrite()
		require.Equal(t, s.AllPositions()&^diskset.MaskOf(2), s.WritablePositions())
		time.Sleep(failurePenalty)
		require.Equal(t, s.AllPositions(), s.WritablePositions())
	})
}
