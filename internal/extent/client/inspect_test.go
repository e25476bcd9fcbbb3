package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/extent"
	"skerry/internal/format/diskset"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

const lastPosition = testextent.DiskCount - 1

func (c *testCluster) requireIntactShards(e extent.Extent) {
	for position, state := range c.gateway.Inspect(c.Context(), 0, e, true) {
		require.NoError(c, state.Err, "position=%d", position)
	}
}

// writeIndexedExtent returns an extent whose lookup reads the disk at lastPosition.
func (c *testCluster) writeIndexedExtent() extent.Extent {
	e := c.writeData(testbytes.Generate(1, testextent.StripeSize))[0]
	time.Sleep(time.Second)
	require.NoError(c, c.Nodes[lastPosition].Store.Checkpoint())
	return e
}

func TestInspectWaitsForADiskThatRepliesLate(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		e := c.writeIndexedExtent()
		fs := c.Nodes[lastPosition].FS
		fs.IsHung.Store(true)
		time.AfterFunc(time.Second, func() { fs.IsHung.Store(false) })
		c.requireIntactShards(e)
	})
}

func TestInspectKeepsRepliesThatPrecedeAPurge(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		const replyDelay = 40 * time.Millisecond
		e := c.writeIndexedExtent()
		c.Network.SetLink(c.Nodes[lastPosition].Address, c.Nodes[0].Address, memnet.Link{Delay: replyDelay})
		time.AfterFunc(replyDelay/2, func() { c.gateway.sets.Get(0).View.Merge(diskset.SetState{PurgeFloor: 1}) })
		c.requireIntactShards(e)
	})
}

func TestInspectVerifiesTheOtherShardsDuringAFault(t *testing.T) {
	for name, injectFault := range testextent.ListFaults() {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				e := c.writeIndexedExtent()
				injectFault(c.Cluster, lastPosition)
				startTime := time.Now()
				for position, state := range c.gateway.Inspect(c.Context(), 0, e, true) {
					assert.Equal(c, position == lastPosition, state.Err != nil, "position=%d err=%v", position, state.Err)
				}
				assert.Less(c, time.Since(startTime), 3*time.Second, "virtual time")
			})
		})
	}
}
