package extent

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/format"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/disk"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/virtualtime"
)

// The test cluster is one set of 8 disks with 2 parity shards. It has no healer,
// so damage stays until a test repairs it.
const (
	testDiskCount  = 8
	testDataShards = 6
	testUnitSize   = 4 * blockSize // keeps the tests quick under the race detector
	testStripeSize = testDataShards * testUnitSize
	// testMinMemoryBytes leaves writes the memory for one encoded stripe.
	testMinMemoryBytes = 2 * testDiskCount * testUnitSize
	testOwner          = "obucket\x00key"
)

type testServer struct {
	*Service
	address string
	store   *disk.Store
	fs      *stallingFS
}

type testCluster struct {
	*testing.T
	network *memnet.Network
	servers []*testServer // by position
	gateway *testServer   // position 0
}

// runCluster runs test in virtual time.
func runCluster(t *testing.T, memoryBytes int64, test func(c *testCluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		layout, err := topology.New(testDiskCount, 1, testDiskCount-testDataShards, [16]byte{})
		require.NoError(t, err)
		c := &testCluster{T: t, network: memnet.New(1)}
		c.network.SetDefaultLink(memnet.Link{Delay: time.Millisecond})
		for position := range testDiskCount {
			c.servers = append(c.servers, c.startServer(layout, position, memoryBytes))
		}
		c.gateway = c.servers[0]
		for _, server := range c.servers {
			require.Eventually(t, func() bool { return server.replicas.Status(0).Voting }, time.Minute, 100*time.Millisecond)
		}
		time.Sleep(time.Second)
		test(c)
	})
}

func (c *testCluster) startServer(layout *topology.Topology, position int, memoryBytes int64) *testServer {
	logger, self := slog.New(slog.DiscardHandler), layout.Sets[0].Disks[position].Server
	var addresses []string
	for index := range testDiskCount {
		addresses = append(addresses, fmt.Sprintf("server%d:1", index))
	}
	server := &testServer{address: addresses[self], fs: newStallingFS()}
	listener, err := c.network.Listen(server.address)
	require.NoError(c, err)
	peers, err := transport.New(transport.Options{
		Self: self, Addresses: addresses, Listener: listener, Dial: c.network.Dialer(server.address),
		ClusterID: "test", Secret: make([]byte, 32), Logger: logger,
	})
	require.NoError(c, err)
	require.NoError(c, server.fs.MkdirAll("disk", 0o755))
	require.NoError(c, disk.Format(server.fs, "disk", disk.Identity{ClusterID: "test", Position: position}, format.Newest))
	server.store, err = disk.Open(disk.Options{FS: server.fs, Directory: "disk", Logger: logger})
	require.NoError(c, err)
	tracker := topology.NewTracker(layout)
	locks := lock.NewService(peers, tracker, logger)
	replicas := replica.NewService(replica.Options{
		Transport: peers, Layout: tracker, Locks: locks, Pacer: pace.New(), Logger: logger,
	})
	server.Service = NewService(Options{Transport: peers, Layout: tracker, Locks: locks, Replicas: replicas, Gate: format.NewGate(format.Newest)})
	server.unitSize = testUnitSize
	if memoryBytes > 0 {
		server.writeMemory = newUploadMemory(memoryBytes / 2)
		server.readMemory = semaphore.NewWeighted(memoryBytes / 2)
	}
	peers.Start()
	locks.Start()
	replicas.Attach(server.store)
	c.Cleanup(func() {
		server.fs.stalled.Store(false)
		server.Close()
		replicas.Close()
		locks.Close()
		peers.Close()
		_ = server.store.Close() // A test may have closed it already.
		// Close does not wait for a call that has timed out, and virtual time stops when the test ends.
		time.Sleep(stallPollInterval)
	})
	return server
}

const stallPollInterval = 100 * time.Millisecond

// stallingFS blocks every operation while stalled is set.
type stallingFS struct {
	vfs.FS
	stalled atomic.Bool
}

func newStallingFS() *stallingFS {
	fs := &stallingFS{}
	fs.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		for fs.stalled.Load() {
			time.Sleep(stallPollInterval)
		}
		return nil
	}))
	return fs
}

// listFaults returns the ways in which a disk can stop serving.
func listFaults() map[string]func(c *testCluster, position int) {
	return map[string]func(*testCluster, int){
		"paused server": func(c *testCluster, position int) { c.network.Pause(c.servers[position].address) },
		"hung disk":     func(c *testCluster, position int) { c.servers[position].fs.stalled.Store(true) },
		"offline disk":  (*testCluster).detachDisk,
	}
}

func (c *testCluster) detachDisk(position int) { c.servers[position].replicas.Detach(0) }

func (c *testCluster) writeBody(body io.Reader, size int) ([]Extent, error) {
	return c.gateway.Write(c.Context(), WriteRequest{DataID: NewDataID(), Owner: []byte(testOwner), Body: body, Size: int64(size)})
}

// writeData also waits for the shards beyond the required count.
func (c *testCluster) writeData(data []byte) []Extent {
	extents, err := c.writeBody(bytes.NewReader(data), len(data))
	require.NoError(c, err)
	time.Sleep(50 * time.Millisecond)
	return extents
}

func (c *testCluster) requireRange(extents []Extent, data []byte, offset, length int) {
	c.Helper()
	actual := bytes.NewBuffer(make([]byte, 0, length))
	require.NoError(c, c.gateway.Read(c.Context(), 0, extents, int64(offset), int64(length), actual))
	require.True(c, bytes.Equal(data[offset:offset+length], actual.Bytes()), "offset=%d, length=%d", offset, length)
}

// requireSurvivesLoss removes ParityCount shards of each extent from the disks
// after the gateway's, and reads data back.
func (c *testCluster) requireSurvivesLoss(extents []Extent, data []byte) {
	c.Helper()
	for _, e := range extents {
		require.NoError(c, c.servers[1].store.RemoveExtents(e.ID))
		require.NoError(c, c.servers[2].store.RemoveExtents(e.ID))
	}
	c.requireRange(extents, data, 0, len(data))
}

func (c *testCluster) findHolder(e Extent, shardIndex int) *testServer {
	return c.servers[e.findPosition(shardIndex, testDiskCount)]
}

func (c *testCluster) loadShard(server *testServer, e Extent) []byte {
	stored := make([]byte, e.storedShardSize())
	_, err := server.store.ReadExtent(c.Context(), e.ID, stored, 0, disk.Client)
	require.NoError(c, err)
	return stored
}

func (c *testCluster) storeShard(server *testServer, e Extent, stored []byte) {
	require.NoError(c, server.store.PutExtent(e.ID, []byte(testOwner), stored, disk.Client))
}

func (c *testCluster) corruptShard(server *testServer, e Extent) {
	stored := c.loadShard(server, e)
	stored[len(stored)/2] ^= 1
	c.storeShard(server, e, stored)
}

func (c *testCluster) sumOverServers(measure func(*testServer) int) (sum int) {
	for _, server := range c.servers {
		sum += measure(server)
	}
	return sum
}

func (c *testCluster) countShards() int {
	return c.sumOverServers(func(server *testServer) int {
		infos, err := server.store.ScanExtents(disk.ExtentID{}, 1000)
		require.NoError(c, err)
		return len(infos)
	})
}

func (c *testCluster) countOpenWriters() int {
	return c.sumOverServers(func(server *testServer) int { return server.Stats().OpenWriterCount })
}

func (c *testCluster) countReadBytes() int {
	return c.sumOverServers(func(server *testServer) int { return int(server.store.Stats().ReadBytes) })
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
