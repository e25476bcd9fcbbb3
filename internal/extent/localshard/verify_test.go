package localshard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/extent/localshard"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestVerifyShardsFindsExactlyTheDamagedOnes(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		extents := c.StoreParts(testbytes.Generate(0, 4*testextent.PartSize+(900<<10)))
		c.StoreExtent(testbytes.Generate(1, 200_000), 2, 0b11111)
		flipped, logged, truncated := extents[1], extents[4], extents[2]
		c.CorruptShard(c.Nodes[0], flipped)
		c.CorruptShard(c.Nodes[0], logged)
		c.StoreShard(c.Nodes[0], truncated, c.LoadShard(c.Nodes[0], truncated)[:extent.StoredBlockSize+3])

		var damaged []disk.ExtentID
		callCount := 0
		for result := (localshard.VerifyResult{}); callCount == 0 || result.NextCursor != ""; callCount++ {
			var err error
			result, err = c.Nodes[0].VerifyShards(c.Context(), result.NextCursor, 300_000)
			require.NoError(c, err)
			for _, info := range result.Damaged {
				damaged = append(damaged, info.ID)
			}
		}
		require.ElementsMatch(c, []disk.ExtentID{flipped.ID, logged.ID, truncated.ID}, damaged)
		require.Equal(c, 4, callCount, "one for each shard in the container, and one for those in the log")
	})
}
