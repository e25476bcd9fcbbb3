package simulation

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/config"
	"skerry/internal/server"
	"skerry/internal/storage/disk"
	"skerry/internal/storage/hookfs"
	"skerry/internal/testutil/faultfs"
	"skerry/internal/testutil/memnet"
	"skerry/internal/testutil/testnode"
)

// cluster is a set of hosts. Unlike in testnode.Cluster, a crash takes no virtual
// time. One goroutine starts and stops hosts; any goroutine may use their processes.
type cluster struct {
	*trace
	t       *testing.T
	plan    *scenario
	random  generator
	config  *config.Config
	network *memnet.Network
	hosts   []*host
	layout  *topology.Tracker
	// installedLayouts has each value of layout after the first. The mutex of trace protects it.
	installedLayouts []*topology.Topology
	hasRandomMoves   atomic.Bool
	isRecovering     atomic.Bool // no fault may start, which includes the delay of a layout
	// background counts abandoned requests, fault timers and processes that are closing.
	background sync.WaitGroup

	// These channels offer the fault injector the server on which something has just happened.
	fsyncStarts, writeStarts, acknowledgments, layoutChanges chan int
}

// host is the part of a server that outlives a crash.
type host struct {
	index      int
	address    string
	fs         *vfs.MemFS
	badSectors *faultfs.BadSectors
	maxEpoch   atomic.Uint64           // of the layouts that it receives; 0 for no limit
	process    atomic.Pointer[process] // nil while the host is down
	freeBytes  atomic.Uint64           // of each disk; 0 for no limit
	// clientOutageEnd is the value of getElapsed before which no request of a client arrives.
	clientOutageEnd atomic.Int64
	// maxClockError covers the wall clocks of all its processes so far.
	maxClockError time.Duration
}

// process is one run of a server.
type process struct {
	scheduler
	*server.Node
	host        *host
	listener    *processListener
	faults      *faultfs.FS
	closeNode   func()
	isPaused    atomic.Bool // set only by the injector
	latestPause atomic.Pointer[pause]
	clockError  atomic.Int64 // see getClockError
	// cloneMutex keeps a crash image from starting during a filesystem call. MemFS.Link and MemFS.Lock
	// take their read lock twice, and deadlock if MemFS.CrashClone starts to wait in between.
	cloneMutex sync.RWMutex
	// dialFaultCount is the number of active faults that keep the process from opening connections.
	dialFaultCount atomic.Int32
	// lifetime ends with the crash, after which nothing that the process does is visible.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

func startCluster(t *testing.T, plan *scenario, random generator, events *trace) *cluster {
	c := &cluster{
		trace: events, t: t, plan: plan, random: random, network: memnet.New(plan.seed),
		config: testnode.NewConfig(t, testnode.Options{
			ServerCount: plan.DiskCount, DisksPerServer: plan.disksPerServer, ParityCount: plan.ParityCount, Heal: plan.heal,
			FormatVersion: plan.formatVersion,
		}),
		fsyncStarts: make(chan int), writeStarts: make(chan int), acknowledgments: make(chan int), layoutChanges: make(chan int),
	}
	c.config.Memory.ObjectCache = config.ByteSize(plan.cacheBytes)
	c.config.Memory.ExtentCache = config.ByteSize(cmp.Or(4*plan.cacheBytes, 8<<20))
	c.layout = topology.NewTracker(c.config.Topology)
	c.network.SetDefaultLink(plan.link)
	for index, member := range c.config.Servers {
		h := &host{index: index, address: member.PeerAddress}
		c.hosts = append(c.hosts, h)
		c.formatHost(h)
		c.startHost(h)
		require.Equal(t, plan.formatVersion, h.process.Load().Gate.Version())
	}
	return c
}

// offerEvent wakes the fault injector if it is waiting for events.
func offerEvent(events chan<- int, server int) {
	select {
	case events <- server:
	default:
	}
}

func (c *cluster) formatHost(h *host) {
	h.fs = vfs.NewCrashableMem()
	h.badSectors = &faultfs.BadSectors{}
	disks := server.DescribeDisks(c.config, h.index)
	if h.index >= c.plan.DiskCount {
		disks.Layout = c.layout
	}
	_, err := disks.FormatDisks(h.fs)
	require.NoError(c.t, err)
}

func (c *cluster) startHost(h *host) {
	p := &process{host: h, listener: newProcessListener(c.openListener(h))}
	p.faults = faultfs.NewWithBadSectors(c.addDiskLatency(p), h.badSectors)
	p.lifetime, p.endLifetime = context.WithCancel(context.Background())
	skew := c.drawClockSkew(h)
	c.logEvent("start server=%d clockSkew=%v", h.index, skew)
	c.resetConnections(h)
	p.setClockSkew(skew)
	p.addClockError(skew)
	var err error
	p.runInProcess(func() {
		p.Node, err = server.NewNode(server.NodeOptions{
			Config: c.config, Self: h.index, Logger: c.newLogger(h.index), Listener: p.listener, Dial: c.newDialer(p),
			CatchUpLimits: c.plan.catchUpLimits, PackPolicy: c.plan.heal.Packs,
			BeforeStart: func(node *server.Node) {
				if c.plan.moves != nil {
					c.followLayouts(p, node.Layout)
				}
			},
			Store: disk.Options{
				FS: p.faults, SegmentSize: testnode.SegmentSize,
				CheckpointKeyCount: c.plan.checkpointKeyCount, CheckpointInterval: c.plan.checkpointInterval,
			},
		})
	})
	require.NoError(c.t, err)
	var isClosing atomic.Bool
	p.closeNode = func() {
		if !isClosing.Swap(true) {
			c.collectCounters(p)
			p.Close()
		}
	}
	h.process.Store(p)
}

// addDiskLatency leaves out fsyncs of the index and the identity, because mutexes are held
// across them, and a goroutine that waits for a mutex stops the standard virtual clock.
func (c *cluster) addDiskLatency(p *process) vfs.FS {
	h := p.host
	random := c.random.forkGenerator()
	return hookfs.Wrap(faultfs.WithDiskUsage(h.fs, h.getDiskUsage), func(call hookfs.Call) (int, error) {
		if call.Operation == hookfs.Sync && isDataFile(call.Path) {
			offerEvent(c.fsyncStarts, h.index)
			time.Sleep(random.drawDuration(c.plan.maxFsyncLatency/10, c.plan.maxFsyncLatency))
		}
		if call.Operation == hookfs.Lookup && strings.HasSuffix(call.Path, ".sst") {
			// Pebble reopens a corrupt table until the store is closed. The clock must advance meanwhile.
			time.Sleep(100 * time.Microsecond)
		}
		p.cloneMutex.RLock()
		defer p.cloneMutex.RUnlock()
		return call.Run()
	})
}

// cloneDisks returns a crash image of h. p is the process that uses its disks, or nil.
func (h *host) cloneDisks(p *process, options vfs.CrashCloneCfg) *vfs.MemFS {
	if p != nil {
		p.cloneMutex.Lock()
		defer p.cloneMutex.Unlock()
	}
	return h.fs.CrashClone(options)
}

func (h *host) cloneSyncedData() *vfs.MemFS {
	return h.cloneDisks(h.process.Load(), vfs.CrashCloneCfg{})
}

// dataDirectories hold the records and shards of a disk.
var dataDirectories = []string{"/log", "/extents"}

func isDataFile(path string) bool {
	if strings.Contains(path, "identity") {
		return false
	}
	return slices.ContainsFunc(dataDirectories, func(directory string) bool { return strings.Contains(path, directory+"/") })
}

// copyBadSectors returns a set that the remaining I/O of a crashed process does not change.
func copyBadSectors(original *faultfs.BadSectors) *faultfs.BadSectors {
	copied := &faultfs.BadSectors{}
	for _, sector := range original.List() {
		copied.Add(sector.Path, sector.Offset)
	}
	return copied
}

// crashHost cuts the power of a host, if it is running, and keeps each unsynced block
// with probability survivalPercent. Its peers see only silence until resetConnections.
func (c *cluster) crashHost(h *host, survivalPercent int) {
	p := h.process.Swap(nil)
	if p == nil {
		return
	}
	c.logEvent("crash server=%d survivalPercent=%d", h.index, survivalPercent)
	p.endLifetime()
	c.network.Pause(h.address)
	p.listener.Close()
	p.resumeGoroutines()
	h.fs = h.cloneDisks(p, vfs.CrashCloneCfg{UnsyncedDataPercent: survivalPercent, RNG: c.random.forkGenerator().Rand})
	h.badSectors = copyBadSectors(h.badSectors)
	if isPowerCut := survivalPercent < 100; isPowerCut {
		c.destroyWrittenSectors(h, p.faults.ListUnsyncedSectors())
	}
	c.runInBackground(p, p.closeNode)
}

// destroyWrittenSectors destroys one of the unsynced sectors on each disk of a crashed host.
func (c *cluster) destroyWrittenSectors(h *host, unsynced []faultfs.Sector) {
	hasDestroyedSector := map[string]bool{}
	for _, sector := range unsynced {
		diskName, _, _ := strings.Cut(sector.Path[1:], "/")
		if hasDestroyedSector[diskName] {
			continue
		}
		isDestroyed, err := faultfs.DestroySector(h.fs, sector)
		require.NoError(c.t, err)
		if isDestroyed {
			hasDestroyedSector[diskName] = true
			c.logEvent("destroy sector server=%d path=%s offset=%d", h.index, sector.Path, sector.Offset)
			c.addCount("destroyedSectors", 1)
		}
	}
}

func (c *cluster) runInBackground(p *process, function func()) {
	c.background.Go(func() { p.runInProcess(function) })
}

// listProcesses omits retired servers, to which a load balancer would send nothing.
func (c *cluster) listProcesses() (processes []*process) {
	for _, h := range c.hosts {
		if p := h.process.Load(); p != nil && !c.isRetired(h) {
			processes = append(processes, p)
		}
	}
	return processes
}

// collectCounters records how often a process took the paths that the simulation is meant to reach.
func (c *cluster) collectCounters(p *process) {
	stats := p.Records.Stats()
	c.addCount("recoveries", int(stats.RecoveryCount))
	c.addCount("settlements", int(stats.SettlementCount))
	c.addCount("speculativeWrites", int(stats.SpeculativeWriteCount))
	c.addCount("revocations", int(stats.RevocationCount))
	c.addCount("failedSectorReads", p.faults.BadSectors.GetFailedReadCount())
	for set := range p.Layout.Current().Sets {
		if store := p.Replicas.Store(set); store != nil {
			c.addCount("compactedKiB", int(store.Stats().ReclaimedBytes>>10))
		}
		status := p.Healer.Status(set)
		c.addCount("repairedObjects", int(status.RepairedObjects))
		c.addCount("removedExtents", int(status.Space.RemovedExtents))
		c.addCount("purgedTombstones", int(status.Space.PurgedTombstones))
		c.addCount("expiredUploads", int(status.Space.ExpiredUploads))
		if c.plan.packs != nil {
			c.addCount("packs.swapsByServers", int(status.Packs.SwappedCount))
			c.addCount("packs.removalsByServers", int(status.Packs.RemovedCount))
		}
	}
}

func (c *cluster) stopHosts() {
	for _, h := range c.hosts {
		c.crashHost(h, 0)
	}
	c.background.Wait()
	time.Sleep(time.Second) // for timer callbacks that were preempted
}
