package client

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"skerry/internal/extent"
	"skerry/internal/testutil/testextent"
)

// testMinMemoryBytes leaves writes the memory for one encoded stripe.
const testMinMemoryBytes = 2 * testextent.DiskCount * testextent.UnitSize

type testCluster struct {
	*testextent.Cluster
	clients []*Client // by position
	gateway *Client   // position 0
}

// runCluster runs test in virtual time.
func runCluster(t *testing.T, memoryBytes int64, test func(c *testCluster)) {
	testextent.Run(t, func(cluster *testextent.Cluster) { test(startClients(cluster, memoryBytes)) })
}

func startClients(cluster *testextent.Cluster, memoryBytes int64) *testCluster {
	c := &testCluster{Cluster: cluster}
	for _, node := range c.Nodes {
		client := New(Options{
			Transport: node.Transport, Sets: node.Sets, Locks: node.Locks, Fetcher: node.Fetcher,
		})
		client.unitSize = testextent.UnitSize
		if memoryBytes > 0 {
			client.writeMemory = newUploadMemory(memoryBytes / 2)
			client.readMemory = semaphore.NewWeighted(memoryBytes / 2)
		}
		c.Cleanup(client.Close)
		c.clients = append(c.clients, client)
	}
	c.gateway = c.clients[0]
	return c
}

func (c *testCluster) markDisksRotating() {
	for position := range c.Nodes {
		for _, client := range c.clients {
			client.fetcher.RecordRotation(0, position, true)
		}
	}
}

func (c *testCluster) writeBody(body io.Reader, size int) ([]extent.Extent, error) {
	return c.gateway.Write(c.Context(), WriteRequest{DataID: extent.NewDataID(), Parent: []byte(testextent.Parent), Body: body, Size: int64(size)})
}

// writeData also waits for the shards beyond the required count.
func (c *testCluster) writeData(data []byte) []extent.Extent {
	extents, err := c.writeBody(bytes.NewReader(data), len(data))
	require.NoError(c, err)
	time.Sleep(50 * time.Millisecond)
	return extents
}

func (c *testCluster) requireRange(extents []extent.Extent, data []byte, offset, length int) {
	c.Helper()
	actual := bytes.NewBuffer(make([]byte, 0, length))
	require.NoError(c, c.gateway.Read(c.Context(), 0, extents, int64(offset), int64(length), actual))
	require.True(c, bytes.Equal(data[offset:offset+length], actual.Bytes()), "offset=%d, length=%d", offset, length)
}

// requireSurvivesLoss removes ParityCount shards of each extent from the disks
// after the gateway's, and reads data back.
func (c *testCluster) requireSurvivesLoss(extents []extent.Extent, data []byte) {
	c.Helper()
	for _, e := range extents {
		require.NoError(c, c.Nodes[1].Store.RemoveExtents(e.ID))
		require.NoError(c, c.Nodes[2].Store.RemoveExtents(e.ID))
	}
	c.requireRange(extents, data, 0, len(data))
}

// streamFunc is an io.Reader or an io.Writer.
type streamFunc func([]byte) (int, error)

func (f streamFunc) Read(b []byte) (int, error)  { return f(b) }
func (f streamFunc) Write(b []byte) (int, error) { return f(b) }

// newInterruptedReader returns a reader of data that calls interrupt at offset.
func newInterruptedReader(data []byte, offset int, interrupt func()) io.Reader {
	return io.MultiReader(bytes.NewReader(data[:offset]), streamFunc(func([]byte) (int, error) {
		interrupt()
		return 0, io.EOF
	}), bytes.NewReader(data[offset:]))
}

func (c *testCluster) countReadBytes() int {
	return c.SumOverNodes(func(node *testextent.Node) int { return int(node.Store.Stats().ReadBytes) })
}
