package healing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/heal"
)

// At the lowest rate, a scan of the index takes over 1 s, in which the log grows by over 16 MiB.
func TestRebuildEndsWhileTheLogGrowsFasterThanTheIndexIsScanned(t *testing.T) {
	runWithLargeSegments(t, func(f *fixture) {
		const objectCount = 700
		f.putEqualObjects(2100, 1) // The scan then has two pages.
		f.putEqualObjects(objectCount, loggedExtentSize)
		setLowestRate(f.T, f.cluster.Nodes[damagedServer])
		f.cluster.ReplaceDisk(damagedServer, 0)
		f.waitUntil(time.Minute, "the repair of extents starts", func() bool {
			return f.cluster.Nodes[damagedServer].Reconstructor.Stats().RepairedBytes > 0
		})
		// A state value takes the log space of many inline shards, at a fraction of their CPU time.
		padding := make([]byte, 1<<20)
		f.waitUntil(20*time.Second, "the rebuild ends", func() bool {
			require.NoError(f, f.getStore(damagedServer).SetState("padding", padding))
			f.putObject("overwritten", 1)
			return f.getHealStatus(damagedServer).Phase == heal.PhaseIdle
		})
		require.True(f, f.hasExtentCount(objectCount))
	})
}
