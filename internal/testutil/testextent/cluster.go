// Package testextent runs the disk side of the extent protocol on one set in memory.
package testextent

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/quorum"
	"skerry/internal/cluster/topology"
	"skerry/internal/cluster/transport"
	"skerry/internal/extent"
	"skerry/internal/extent/fetch"
	"skerry/internal/extent/localshard"
	"skerry/internal/extent/repair"
	"skerry/internal/extent/server"
	"skerry/internal/format"
	"skerry/internal/kv/lock"
	"skerry/internal/kv/replica"
	"skerry/internal/maintenance/pace"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/media"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/virtualtime"
)

// The shape of a Cluster and of its extents.
const (
	DiskCount  = 8
	DataShards = 6
	UnitSize   = 4 * extent.BlockSize // keeps the tests quick under the race detector
	StripeSize = DataShards * UnitSize
	Parent     = "obucket\x00key"
)

// Node is a server with one disk.
type Node struct {
	localshard.Disk
	Address       string
	FS            *HangingFS
	Transport     *transport.Transport
	Sets          *quorum.Sets
	Locks         *lock.Manager
	Replicas      *replica.Registry
	Fetcher       *fetch.Fetcher
	Reconstructor *repair.Reconstructor
	Server        *server.Server
}

// Cluster is one set. It has no healer, so damage stays until a test repairs it.
type Cluster struct {
	*testing.T
	Network *memnet.Network
	Nodes   []*Node // by position
}

// Run runs test in virtual time.
func Run(t *testing.T, test func(c *Cluster)) { RunWithOptions(t, server.Options{}, test) }

// RunWithOptions is Run with the limits of options.
func RunWithOptions(t *testing.T, options server.Options, test func(c *Cluster)) {
	runOnMedia(t, media.Auto, options, test)
}

// RunOnHardDisks is Run with disks that schedule their I/O as hard disks do. It still takes no time.
func RunOnHardDisks(t *testing.T, test func(c *Cluster)) {
	runOnMedia(t, media.HDD, server.Options{}, test)
}

func runOnMedia(t *testing.T, medium media.Type, options server.Options, test func(c *Cluster)) {
	virtualtime.Test(t, func(t *testing.T) {
		layout, err := topology.New(DiskCount, 1, DiskCount-DataShards, [16]byte{})
		require.NoError(t, err)
		c := &Cluster{T: t, Network: memnet.New(1)}
		c.Network.SetDefaultLink(memnet.Link{Delay: time.Millisecond})
		for position := range DiskCount {
			c.Nodes = append(c.Nodes, c.startNode(layout, position, medium, options))
		}
		for _, node := range c.Nodes {
			require.Eventually(t, func() bool { return node.Replicas.Status(0).Voting }, time.Minute, 100*time.Millisecond)
		}
		time.Sleep(time.Second)
		test(c)
	})
}

func (c *Cluster) startNode(layout *topology.Topology, position int, medium media.Type, options server.Options) *Node {
	logger, self := slog.New(slog.DiscardHandler), layout.Sets[0].Disks[position].Server
	var addresses []string
	for index := range DiskCount {
		addresses = append(addresses, fmt.Sprintf("server%d:1", index))
	}
	node := &Node{Address: addresses[self], FS: newHangingFS()}
	listener, err := c.Network.Listen(node.Address)
	require.NoError(c, err)
	peers, err := transport.New(transport.Options{
		Self: self, Addresses: addresses, Listener: listener, Dial: c.Network.Dialer(node.Address),
		ClusterID: "test", Secret: make([]byte, 32), Logger: logger,
	})
	require.NoError(c, err)
	require.NoError(c, node.FS.MkdirAll("disk", 0o755))
	require.NoError(c, disk.Format(node.FS, "disk", disk.Identity{ClusterID: "test", Position: position}, format.Newest))
	node.Store, err = disk.Open(disk.Options{FS: node.FS, Directory: "disk", Media: medium, Logger: logger})
	require.NoError(c, err)
	tracker := topology.NewTracker(layout)
	locks := lock.NewManager(peers, tracker, logger)
	replicas := replica.NewRegistry(replica.Options{
		Transport: peers, Sets: quorum.NewSets(peers, tracker), Locks: locks, Pacer: pace.New(), Logger: logger,
	})
	node.Transport = peers
	node.Locks = locks
	node.Replicas = replicas
	node.Sets = replicas.Sets()
	node.Set = node.Sets.Get(0)
	node.Fetcher = fetch.New(peers, node.Sets)
	node.Reconstructor = repair.New(peers, node.Sets, node.Fetcher)
	node.Server = server.New(server.Options{
		Transport: peers, Sets: node.Sets, Disks: replicas, Reconstructor: node.Reconstructor,
		UploadIdleTimeout: options.UploadIdleTimeout, MaxQueuedBytes: options.MaxQueuedBytes,
	})
	peers.Start()
	locks.Start()
	replicas.Attach(node.Store)
	c.Cleanup(func() {
		node.FS.IsHung.Store(false)
		node.Server.Close()
		node.Fetcher.Close()
		replicas.Close()
		locks.Close()
		peers.Close()
		_ = node.Store.Close() // A test may have closed it already.
		// Close does not wait for a call that has timed out, and virtual time stops when the test ends.
		time.Sleep(hangPollInterval)
	})
	return node
}

// SumOverNodes adds up measure.
func (c *Cluster) SumOverNodes(measure func(*Node) int) (sum int) {
	for _, node := range c.Nodes {
		sum += measure(node)
	}
	return sum
}

// CountReads returns the number of reads that all disks have made.
func (c *Cluster) CountReads() int {
	return c.SumOverNodes(func(node *Node) int { return int(node.Store.Stats().Reads) })
}
