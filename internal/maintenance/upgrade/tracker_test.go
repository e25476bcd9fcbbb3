package upgrade

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
)

func TestPeersMustKnowARevealedDiskVersionBeforeTheGateReachesIt(t *testing.T) {
	prepared := format.Versions{Disk: format.Version4, Cluster: format.Version3}
	active := format.Versions{Disk: format.Version4, Cluster: format.Version4}
	for _, isActiveAStep := range []bool{false, true} {
		gate := format.NewGate(format.Version3)
		tracker := NewVersionTracker(gate, slog.New(slog.DiscardHandler))
		var requiredVersions []format.Version
		tracker.InformPeers = func(announced format.Versions, requiredDisk format.Version) {
			require.Equal(t, format.Version3, gate.Version())
			require.True(t, announced.Includes(prepared))
			requiredVersions = append(requiredVersions, requiredDisk)
		}
		tracker.RaiseVersions(prepared)
		if isActiveAStep {
			require.ErrorIs(t, tracker.RecordVersions(active), ErrNoDisk)
		} else {
			tracker.RaiseVersions(active)
		}
		require.Equal(t, []format.Version{format.Version3, format.Version4}, requiredVersions)
	}
}
