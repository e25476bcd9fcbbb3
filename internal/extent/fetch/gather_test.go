package fetch_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/fetch"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestRangeIsDecodedUntilTooManyShardsAreCorrupt(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		data := testbytes.Generate(0, testextent.StripeSize)
		e := c.StoreExtent(data, testextent.DataShards, 0)
		fetcher := c.Nodes[7].Fetcher
		fetchFirstUnit := func() *fetch.Span {
			gatherer := fetcher.NewGatherer(0, transport.Bulk, 0)
			gatherer.Spans = []*fetch.Span{{Extent: e, Ranges: []extent.ShardRange{e.LocateBytes(0)}}}
			require.NoError(c, gatherer.Run(c.Context()))
			return gatherer.Spans[0]
		}
		for corruptCount := range 3 {
			span := fetchFirstUnit()
			require.NoError(c, span.Err)
			require.True(c, bytes.Equal(data[:testextent.UnitSize], span.Data[0]))
			require.EqualValues(c, corruptCount, fetcher.Stats().DegradedReadCount)
			c.CorruptShard(c.FindNode(e, corruptCount), e)
		}
		require.ErrorIs(c, fetchFirstUnit().Err, extent.ErrUnavailable)
	})
}

func TestSmallReadAvoidsARebuildingDiskUnlessItIsNeeded(t *testing.T) {
	testextent.Run(t, func(c *testextent.Cluster) {
		data := testbytes.Generate(0, testextent.StripeSize)
		e := c.StoreExtent(data, testextent.DataShards, 0)
		gateway := c.FindNode(e, 7)
		rebuilding := c.FindNode(e, 0)
		gateway.Set.Health[rebuilding.Set.Position].RecordDelays(quorum.ComputeDelays(0, 0, true))
		countReadsOfFetch := func() uint64 {
			previousCount := rebuilding.Store.Stats().Reads
			gatherer := gateway.Fetcher.NewGatherer(0, transport.Small, 0)
			gatherer.Spans = []*fetch.Span{{Extent: e, Ranges: []extent.ShardRange{e.LocateBytes(0)}}}
			require.NoError(c, gatherer.Run(c.Context()))
			require.True(c, bytes.Equal(data[:testextent.UnitSize], gatherer.Spans[0].Data[0]))
			return rebuilding.Store.Stats().Reads - previousCount
		}
		require.Zero(c, countReadsOfFetch())
		c.CorruptShard(c.FindNode(e, 1), e)
		c.CorruptShard(c.FindNode(e, 2), e)
		require.Positive(c, countReadsOfFetch())
	})
}
