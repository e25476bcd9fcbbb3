package disk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDeferredReclamationLeavesContainersUnchanged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		removed := f.putShards(2, 2*maxLoggedExtentSize)[0].ID
		sectorCount := f.countUsedSectors()
		f.DeferReclamation(5 * reclaimInterval)
		require.NoError(t, f.SetExtentFences(true, removed))
		require.NoError(t, f.RemoveFencedExtents(removed))
		time.Sleep(4 * reclaimInterval)
		require.Equal(t, sectorCount, f.countUsedSectors())
		time.Sleep(4 * reclaimInterval)
		require.Less(t, f.countUsedSectors(), sectorCount)
	})
}
