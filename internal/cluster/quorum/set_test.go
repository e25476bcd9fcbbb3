package quorum

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format/diskset"
	"skerry/internal/testutil/memnet"
)

func TestRangesAreDecodedAroundAnOverloadedServerOnlyWithSpareSeeks(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		for server := 2; server < scriptedDiskCount; server++ {
			s.network.SetLink("server1", fmt.Sprint("server", server), memnet.Link{Delay: 30 * time.Millisecond})
		}
		time.Sleep(5 * time.Second)
		require.Equal(t, s.AllPositions()&^diskset.MaskOf(1), s.FindFastPositions(RangeRead, MaxDelayMargin))
		s.reportBusyDisks(s.ParityCount + 1)
		s.reportSlowDisk(7)
		require.Equal(t, s.AllPositions()&^diskset.MaskOf(7), s.FindFastPositions(RangeRead, MaxDelayMargin))
	})
}

func TestRoundsAvoidAnOverloadedServer(t *testing.T) {
	runScriptedSet(t, func(t *testing.T, s *scriptedSet) {
		// The link to server 0 stays fast, so only the announcement reveals the overload there.
		for server := 2; server < scriptedDiskCount; server++ {
			s.network.SetLink("server1", fmt.Sprint("server", server), memnet.Link{Delay: 20 * time.Millisecond})
		}
		time.Sleep(5 * time.Second)
		result, _ := s.runRound(Plan{Initial: 3, Minimum: 3})
		require.Equal(t, diskset.Mask(0b1101), result.Asked)
	})
}
