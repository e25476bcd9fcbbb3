package simulation

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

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
	// background counts abandoned requests, fault timers and processes that are closing.
	background sync.WaitGroup

	// These channels offer the fault injector the server on which something has just happened.
	fsyncStarts, writeStarts, acknowledgments chan int
}

// host is the part of a server that outlives a crash.
type host struct {
	index   int
	address string
	fs      *vfs.MemFS
	process atomic.Pointer[process] // nil while the host is down
}

// process is one run of a server.
type process struct {
	scheduler
	*server.Node
	host      *host
	listener  net.Listener
	faults    *faultfs.FS
	closeNode func()
	isPaused  bool // used only by the injector
	// lifetime ends with the crash, after which nothing that the process does is visible.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

func startCluster(t *testing.T, plan *scenario, random generator, events *trace) *cluster {
	c := &cluster{
		trace: events, t: t, plan: plan, random: random, network: memnet.New(plan.seed),
		config: testnode.NewConfig(t, testnode.Options{
			ServerCount: plan.DiskCount, DisksPerServer: plan.disksPerServer, ParityCount: plan.ParityCount, Heal: plan.heal,
		}),
		fsyncStarts: make(chan int), writeStarts: make(chan int), acknowledgments: make(chan int),
	}
	c.config.Memory.ObjectCache = config.ByteSize(plan.cacheBytes)
	c.network.SetDefaultLink(plan.link)
	for index, member := range c.config.Servers {
		h := &host{index: index, address: member.PeerAddress}
		c.hosts = append(c.hosts, h)
		c.formatHost(h)
		c.startHost(h)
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
	_, err := server.DescribeDisks(c.config, h.index).FormatDisks(h.fs)
	require.NoError(c.t, err)
}

func (c *cluster) startHost(h *host) {
	listener, err := c.network.Listen(h.address)
	require.NoError(c.t, err)
	p := &process{host: h, listener: listener, faults: faultfs.New(c.addDiskLatency(h))}
	p.lifetime, p.endLifetime = context.WithCancel(context.Background())
	skew := time.Duration((2*c.random.Float64() - 1) * float64(c.plan.maxClockSkew))
	c.logEvent("start server=%d clockSkew=%v", h.index, skew)
	c.resetConnections(h)
	p.setClockSkew(skew)
	p.runInProcess(func() {
		p.Node, err = server.NewNode(server.NodeOptions{
			Config: c.config, Self: h.index, Logger: c.newLogger(h.index), Listener: globalClockListener{listener}, Dial: c.newDialer(p),
			Store: disk.Options{FS: p.faults, SegmentSize: testnode.SegmentSize, CheckpointKeyCount: c.plan.checkpointKeyCount},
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

// addDiskLatency leaves out fsyncs of the index, because Pebble holds mutexes across
// them, and a goroutine that waits for a mutex stops the standard virtual clock.
func (c *cluster) addDiskLatency(h *host) vfs.FS {
	random := c.random.forkGenerator()
	return hookfs.Wrap(h.fs, func(call hookfs.Call) (int, error) {
		if call.Operation == hookfs.Sync && (strings.HasSuffix(call.Path, ".log") || strings.Contains(call.Path, "/extents/")) {
			offerEvent(c.fsyncStarts, h.index)
			time.Sleep(random.drawDuration(c.plan.maxFsyncLatency/10, c.plan.maxFsyncLatency))
		}
		if call.Operation == hookfs.Lookup && strings.HasSuffix(call.Path, ".sst") {
			// Pebble reopens a corrupt table until the store is closed. The clock must advance meanwhile.
			time.Sleep(100 * time.Microsecond)
		}
		return call.Run()
	})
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
	h.fs = h.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivalPercent, RNG: c.random.forkGenerator().Rand})
	c.runInBackground(p, p.closeNode)
}

func (c *cluster) runInBackground(p *process, function func()) {
	c.background.Go(func() { p.runInProcess(function) })
}

func (c *cluster) listProcesses() (processes []*process) {
	for _, h := range c.hosts {
		if p := h.process.Load(); p != nil {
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
	c.addCount("revocations", int(stats.RevocationCount))
	for set := range c.config.Topology.Sets {
		status := p.Healer.Status(set)
		c.addCount("repairedObjects", int(status.RepairedObjects))
		c.addCount("removedExtents", int(status.Space.RemovedExtents))
		c.addCount("purgedTombstones", int(status.Space.PurgedTombstones))
		c.addCount("expiredUploads", int(status.Space.ExpiredUploads))
	}
}

func (c *cluster) stopHosts() {
	for _, h := range c.hosts {
		c.crashHost(h, 0)
	}
	c.background.Wait()
	time.Sleep(time.Second) // for timer callbacks that were preempted
}
