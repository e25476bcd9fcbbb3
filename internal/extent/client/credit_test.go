package client

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/base/worker"
	"skerry/internal/extent"
	"skerry/internal/extent/message"
	"skerry/internal/extent/server"
	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func (c *testCluster) setDisksHung(isHung bool) {
	for _, node := range c.Nodes {
		node.FS.IsHung.Store(isHung)
	}
}

// writeConcurrently writes data count times, through all gateways.
func (c *testCluster) writeConcurrently(count int, data []byte) ([][]extent.Extent, []error) {
	uploads, errs := make([][]extent.Extent, count), make([]error, count)
	worker.RunConcurrently(errs, count, func(index int, _ error) {
		uploads[index], errs[index] = c.clients[index%len(c.clients)].Write(c.Context(), WriteRequest{
			DataID: extent.NewDataID(), Parent: []byte(testextent.Parent), Body: bytes.NewReader(data), Size: int64(len(data)),
		})
	})
	return uploads, errs
}

func TestFullQueuesOfTheDisksFailNoUploadAndNoOtherRequest(t *testing.T) {
	const queuedBytes = 4 * (testextent.UnitSize + 33<<10) // four units, and too little for any other request
	testextent.RunWithOptions(t, server.Options{MaxQueuedBytes: queuedBytes}, func(cluster *testextent.Cluster) {
		c, data := startClients(cluster, 0), testbytes.Generate(0, 4*testextent.StripeSize+1000)
		c.setDisksHung(true)
		time.AfterFunc(time.Second, func() {
			defer c.setDisksHung(false)
			replies, _ := c.gateway.gatherBatch(c.Context(), 0, message.ActionStat, nil, c.gateway.hasWriteQuorum)
			assert.True(t, c.gateway.hasWriteQuorum(replies))
		})
		uploads, errs := c.writeConcurrently(12, data)
		for index, extents := range uploads {
			require.NoError(t, errs[index])
			c.requireSurvivesLoss(extents, data)
		}
		for _, client := range c.clients {
			require.Zero(t, client.Stats().ReencodedCount)
		}
	})
}

func TestStalledClientHoldsNoCredit(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		data := testbytes.Generate(0, 4*testextent.StripeSize)
		_, err := c.writeBody(newInterruptedReader(data, 3*testextent.StripeSize/2, func() {
			time.Sleep(time.Second)
			for position := range c.Nodes {
				permit, err := c.gateway.getWindow(0, position).TryAcquire(c.Context(), 100*baseCreditBytes) // fits only an empty window
				assert.NoError(t, err, "position=%d", position)
				permit.Release()
			}
		}), len(data))
		require.NoError(t, err)
	})
}

func TestUploadsThatWaitForCreditFailWithHungDisks(t *testing.T) {
	runCluster(t, 0, func(c *testCluster) {
		c.clients = c.clients[:1]
		c.setDisksHung(true)
		startTime := time.Now()
		_, errs := c.writeConcurrently(70, make([]byte, 3*testextent.StripeSize))
		require.Less(t, time.Since(startTime), 2*message.QuorumTimeout, "virtual time")
		for _, err := range errs {
			require.ErrorIs(t, err, extent.ErrUnavailable)
		}
	})
}
