// Package testnode runs a cluster of server.Node values in one test process,
// over an in-memory network and in-memory disks. It works inside and outside a
// testing/synctest bubble.
package testnode

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/internal/format"
	"skerry/internal/maintenance/heal"
	"skerry/internal/maintenance/health"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/localdisk"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/modeldisk"
	"skerry/internal/testutil/sparsefs"
)

// The root access key of every Cluster.
const (
	AccessKey = "TESTNODEROOT"
	SecretKey = "testnode-root-secret"
)

const (
	// SegmentSize is small because each fsync of a crashable MemFS copies the whole file.
	SegmentSize  = 64 << 10
	stateTimeout = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

// Options configures a Cluster. The zero value is 8 servers with 1 disk each.
type Options struct {
	ServerCount, DisksPerServer, ParityCount int
	Heal                                     heal.Settings
	// FormatVersion is the cluster's initial format version. The default is format.Newest.
	// A cluster from before format.OldestWritable is migrated before its start.
	FormatVersion format.Version
	// HasHardDisks gives every disk the service times of package modeldisk. It requires virtual time, and rules out Crash.
	HasHardDisks bool
	// IsSparse turns encryption off and applies package sparsefs, so that large objects of zeros take little memory. It rules out restarts.
	IsSparse bool
	// IsUnencrypted lets a test search the files for content.
	IsUnencrypted bool
	// Seed determines the network's jitter.
	Seed   uint64
	Logger *slog.Logger
	// Configure, if set, may change a node's options before each of its starts.
	Configure func(*server.NodeOptions)
}

// Cluster is a set of nodes that are closed when the test ends. Its methods
// must not be called concurrently.
type Cluster struct {
	Config   *config.Config
	Topology *topology.Topology
	Network  *memnet.Network
	// Nodes has nil for each stopped server.
	Nodes []*server.Node

	t           testing.TB
	options     Options
	filesystems []*vfs.MemFS
	hardDisks   map[int]map[string]*modeldisk.Disk // by server and path
}

// DiskPath returns the directory of a disk in its server's filesystem.
func DiskPath(diskIndex int) string { return fmt.Sprintf("/disk%d", diskIndex) }

// NewConfig returns the configuration of a cluster with the geometry and heal settings of options.
func NewConfig(t testing.TB, options Options) *config.Config {
	t.Helper()
	serverCount, diskCount := cmp.Or(options.ServerCount, 8), cmp.Or(options.DisksPerServer, 1)
	file := config.File{
		InitialFormatVersion: int(options.FormatVersion),
		RequireEncryption:    options.FormatVersion != format.Version1 && !options.IsSparse && !options.IsUnencrypted,
		Servers:              []config.ServerGroup{describeGroup(0, serverCount, diskCount)},
		S3:                   config.S3{AllowHTTP: true, DrainDelay: new(time.Duration)},
		Heal: config.Heal{
			SweepCycle: options.Heal.SweepCycle, GarbageGrace: options.Heal.GarbageGrace,
			UploadExpiry: options.Heal.UploadExpiry, TombstoneAge: options.Heal.TombstoneAge,
			ErasureLimit: options.Heal.ErasureLimit,
			PackAge:      options.Heal.Packs.MinAge,
		},
		// A fixed placement key puts each key in the same set in every run.
		Layout:  config.Layout{Parity: options.ParityCount, PlacementKey: strings.Repeat("0", 32)},
		Secrets: config.Secrets{AccessKey: AccessKey, SecretKey: SecretKey},
	}
	cluster, err := file.Generate("/")
	require.NoError(t, err)
	return cluster
}

// Start formats and starts a cluster, and returns once it is healthy.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	cluster := NewConfig(t, options)
	serverCount := len(cluster.Servers)
	c := &Cluster{
		Config: cluster, Topology: cluster.Topology, Network: memnet.New(options.Seed),
		Nodes: make([]*server.Node, serverCount), t: t, options: options, hardDisks: map[int]map[string]*modeldisk.Disk{},
	}
	t.Cleanup(c.Close)
	for index := range serverCount {
		c.filesystems = append(c.filesystems, c.newFilesystem())
		disks := server.DescribeDisks(cluster, index)
		_, err := disks.FormatDisks(c.FS(index))
		require.NoError(t, err)
		if cluster.InitialFormatVersion < format.OldestWritable {
			for _, path := range disks.Paths {
				require.NoError(t, localdisk.MigrateDisk(c.FS(index), path))
			}
		}
		c.Restart(index)
	}
	c.WaitUntilHealthy()
	return c
}

// Close stops all nodes.
func (c *Cluster) Close() {
	for index := range c.Nodes {
		c.Stop(index)
	}
}

// Address returns a server's address in Network.
func (c *Cluster) Address(index int) string { return c.Config.Servers[index].PeerAddress }

// FS returns a server's filesystem. Crash replaces it.
func (c *Cluster) FS(index int) *vfs.MemFS { return c.filesystems[index] }

// SetFS replaces the filesystem of a stopped server, for example by an older clone.
func (c *Cluster) SetFS(index int, fs *vfs.MemFS) { c.filesystems[index] = fs }

// Restart stops a server if it is running, and starts it without waiting for its disks.
func (c *Cluster) Restart(index int) {
	c.t.Helper()
	c.Stop(index)
	listener, err := c.Network.Listen(c.Address(index))
	require.NoError(c.t, err)
	options := server.NodeOptions{
		Config: c.Config, Self: index, Logger: c.options.Logger.With("server", index),
		Listener: listener, Dial: c.Network.Dialer(c.Address(index)),
		Store: disk.Options{FS: c.FS(index), SegmentSize: SegmentSize}, PackPolicy: c.options.Heal.Packs,
	}
	if c.options.IsSparse {
		options.Store.FS = sparsefs.Wrap(options.Store.FS)
	}
	if c.options.HasHardDisks {
		options.Store.FS = modeldisk.Mount(options.Store.FS, c.GetHardDisks(index))
		options.Store.SegmentSize = hardDiskSegmentSize
		UseHardDiskMedia(&options) // A disk may be instant while it starts.
	}
	if c.options.Configure != nil {
		c.options.Configure(&options)
	}
	c.Nodes[index], err = server.NewNode(options)
	require.NoError(c.t, err)
}

// Stop closes a server, if it is running.
func (c *Cluster) Stop(index int) {
	if node := c.Nodes[index]; node != nil {
		c.Nodes[index] = nil
		node.Close()
	}
}

// Crash stops a running server and discards its unsynced writes.
func (c *Cluster) Crash(index int) {
	// Disconnecting first ensures that nothing synced after the clone is acknowledged.
	c.Nodes[index].Transport.Close()
	c.SetFS(index, c.FS(index).CrashClone(vfs.CrashCloneCfg{}))
	c.Stop(index)
}

// ReplaceDisk empties a disk of a running server and adopts it as a new one.
func (c *Cluster) ReplaceDisk(index, diskIndex int) {
	c.t.Helper()
	// Formatting removes the remaining files, after the store has closed them.
	require.NoError(c.t, c.FS(index).RemoveAll(DiskPath(diskIndex)+"/identity"))
	_, err := c.Nodes[index].Disks.Replace(context.Background(), DiskPath(diskIndex))
	require.NoError(c.t, err)
}

// GetStatus returns the status according to the first running server.
func (c *Cluster) GetStatus() *health.ClusterStatus {
	c.t.Helper()
	return c.GetRunningNode().Admin.GetStatus(context.Background())
}

// WaitUntilHealthy waits for full redundancy.
func (c *Cluster) WaitUntilHealthy() {
	c.t.Helper()
	c.WaitForStatus(func(status *health.ClusterStatus) bool { return status.State == health.Healthy })
}

// WaitForStatus returns the first status that isExpected accepts, or fails the test.
func (c *Cluster) WaitForStatus(isExpected func(*health.ClusterStatus) bool) *health.ClusterStatus {
	c.t.Helper()
	for deadline := time.Now().Add(stateTimeout); ; time.Sleep(pollInterval) {
		status := c.GetStatus()
		if isExpected(status) {
			return status
		}
		if time.Now().After(deadline) {
			for member := range status.AllDisks() {
				c.t.Logf("%s %s: state=%s cause=%q heal=%+v", member.Server, member.Path, member.State, member.Cause, member.Heal)
			}
			c.t.Fatalf("cluster has state=%s after timeout=%v", status.State, stateTimeout)
		}
	}
}
