package quorum

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/memnet"
)

func TestWritesToAnOverloadedServerAreDeferredWhileASpareRemains(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		require.Zero(t, s.selectDeferred(s.AllPositions(), s.WriteQuorum()))
		// The link to server 0 stays fast, so only the announcement reveals the overload there.
		for server := 2; server < scriptedDiskCount; server++ {
			s.network.SetLink("server1", fmt.Sprint("server", server), memnet.Link{Delay: 20 * time.Millisecond})
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, MaskOf(1), s.selectDeferred(s.AllPositions(), s.WriteQuorum()))
		require.Zero(t, s.selectDeferred(s.AllPositions(), scriptedDiskCount))
		result, _ := s.runRound(Plan{Initial: 3, Minimum: 3})
		require.Equal(t, Mask(0b1101), result.Asked)

		var write Round
		result = write.Run(s.Set, Plan{Method: scriptedMethod, Initial: scriptedDiskCount, Minimum: s.WriteQuorum()}, emptyExchange{})
		require.NoError(t, result.Err)
		time.Sleep(25 * time.Millisecond)
		accepted, _ := write.GetProgress()
		require.Equal(t, s.AllPositions(), accepted)

		s.network.Pause("server2")
		time.Sleep(time.Second)
		require.Zero(t, s.selectDeferred(s.AllPositions(), s.WriteQuorum()))
	})
}
