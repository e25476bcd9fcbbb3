package extent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testbytes"
)

func TestRepairStopsReadingADiskThatLacksShardsToo(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		e := c.writeParts(testbytes.Generate(0, testPartSize))[0]
		other := c.servers[3]
		require.NoError(c, other.store.RemoveExtents(e.ID))
		for range 20 {
			_, err := c.gateway.RepairShard(c.Context(), 0, e, []byte(testOwner), nil)
			require.NoError(c, err)
		}
		require.LessOrEqual(c, other.Stats().DamagedShardCount, uint64(1))
	})
}
