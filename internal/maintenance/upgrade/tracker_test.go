package upgrade

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
)

func TestPeersMustKnowARevealedDiskVersionBeforeTheGateReachesIt(t *testing.T) {
	prepared := format.Versions{Disk: format.Version5, Cluster: format.Version4}
	active := format.Versions{Disk: format.Version5, Cluster: format.Version5}
	for _, isActiveAStep := range []bool{false, true} {
		gate := format.NewGate(format.Version4)
		tracker := NewVersionTracker(gate, slog.New(slog.DiscardHandler))
		var requiredVersions []format.Version
		tracker.InformPeers = func(announced format.Versions, requiredDisk format.Version) {
			require.Equal(t, format.Version4, gate.Version())
			require.True(t, announced.Includes(prepared))
			requiredVersions = append(requiredVersions, requiredDisk)
		}
		tracker.RaiseVersions(prepared)
		if isActiveAStep {
			require.ErrorIs(t, tracker.RecordVersions(active), ErrNoDisk)
		} else {
			tracker.RaiseVersions(active)
		}
		require.Equal(t, []format.Version{format.Version4, format.Version5}, requiredVersions)
	}
}
