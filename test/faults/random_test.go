package faults

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/testutil/faultfs"
	"skerry/test/cluster"
	"skerry/test/history"
	"skerry/test/history/versions"
)

var (
	faultSeed      = flag.Uint64("faults.seed", 1, "seed of the faults and the workload in TestRandomFaults")
	faultDuration  = flag.Duration("faults.duration", 0, "minimum length of TestRandomFaults, which always injects each kind of fault")
	faultParity    = flag.Int("faults.parity", 0, "parity count in TestRandomFaults; 0 selects the default")
	faultsUsePacks = flag.Bool("faults.packs", false, "pack objects and erase deleted content within seconds in TestRandomFaults")
	requestRate    = flag.Float64("faults.rate", 150, "requests per second in TestRandomFaults")
)

// rapidReclamation makes sweeps, garbage collection and purges run during the faults.
const rapidReclamation = "heal: {sweep_cycle: 2m, garbage_grace: 2s, tombstone_age: 2s, upload_expiry: 2m}\n"

// The seed determines the faults and the requests, but not their interleaving.
func TestRandomFaults(t *testing.T) { testRandomFaults(t, false) }

// Versioning is enabled under load, and suspended during one round of faults in four.
func TestRandomFaultsWithVersions(t *testing.T) { testRandomFaults(t, true) }

func testRandomFaults(t *testing.T, usesVersions bool) {
	extraConfig := rapidReclamation
	if *faultsUsePacks {
		extraConfig = strings.Replace(extraConfig, "}", ", "+rapidPacking+"}", 1)
	}
	f := startFixture(t, cluster.Options{
		ServerCount: *serverCount, DisksPerServer: 2, ParityCount: *faultParity, ExtraConfig: extraConfig, InjectsFaults: true,
	}, 2*time.Second)
	in := &injector{fixture: f, random: rand.New(rand.NewPCG(*faultSeed, 0)), parityCount: f.config.Topology.Geometry.ParityCount}
	in.usesVersions = usesVersions
	in.startClients()
	hotKey := history.FormatSharedKey(0)
	f.waitForWrites(hotKey, 5)
	in.takeSnapshot()
	for deadline, isFirstPass := time.Now().Add(*faultDuration), true; isFirstPass || time.Now().Before(deadline); isFirstPass = false {
		faults := in.listFaults()
		in.random.Shuffle(len(faults), func(a, b int) { faults[a], faults[b] = faults[b], faults[a] })
		for len(faults) > 0 {
			if usesVersions {
				in.chooseVersioning()
			}
			faults = in.runRound(faults)
			f.waitForWrites(hotKey, 1)
		}
		in.takeSnapshot()
	}
	in.restoreRedundancy()
	in.killUntilOutcomesAreFinal()
	f.readBack()
	f.purgeTombstone()
	in.logEvent("restart with empty disks")
	f.restartWithEmptyDisks(in.random.Perm(*serverCount)[:in.parityCount], nil)
	f.waitUntilHealthy()
	f.writeWithSkewedClocks("skewed/")
	f.Logf("%d reads met a bad sector", f.CountFailedReads())
	if *faultsUsePacks {
		f.requirePackedObjects()
	}
	in.restartWithout(in.random.Perm(*serverCount)[:in.parityCount])
	f.readBack()
}

func (in *injector) chooseVersioning() {
	mode := versions.Enabled
	if in.recorder.HasVersions() && in.random.IntN(4) == 0 {
		mode = versions.Suspended
	}
	in.logEvent("versioning " + string(mode))
	require.NoError(in, in.recorder.SetVersioning(newRecoveryContext(in.T), mode))
}

// killUntilOutcomesAreFinal kills parityCount servers of a healthy cluster under load, and reads every
// key after history.FinalityLimit. The failed writes on their disks must not appear when they return.
func (in *injector) killUntilOutcomesAreFinal() {
	if *serverCount < 4*in.parityCount {
		return // The limit does not hold for such a set.
	}
	in.startClients()
	in.waitForWrites(history.FormatSharedKey(0), 5)
	servers := in.random.Perm(*serverCount)[:in.parityCount]
	in.logEvent("kill until outcomes are final", servers...)
	restartServers := in.killServers(servers)
	in.stopClients()
	in.recorder.WaitForFinality()
	in.readBack()
	restartServers()
	in.waitUntilHealthy()
}

// restartWithout kills all servers and starts all but absent.
func (in *injector) restartWithout(absent []int) {
	in.Kill(in.ListServers()...)
	in.Start(in.listServersExcept(absent...)...)
	if *serverCount < 4*in.parityCount {
		// After a restart of all its disks, such a set needs more than a write quorum to catch up.
		in.Start(absent...)
		in.waitUntilHealthy()
		in.Kill(absent...)
	}
}

// injector keeps within the fault model: at most parityCount servers have lost data and not regained it.
type injector struct {
	*fixture
	random           *rand.Rand
	parityCount      int
	damagedCount     int
	needsSweep       bool
	usesVersions     bool
	snapshotServer   int
	stopClients      func()
	clientsStartTime time.Time
	// snapshotNeedsSweep is set if the snapshot may contain corruption, which a rollback restores.
	snapshotNeedsSweep bool
}

type fault struct {
	name        string
	serverCount int
	losesData   bool
	// start returns the function that ends the fault.
	start func(servers []int) (end func())
}

const rollbackName = "roll back"

func (in *injector) listFaults() []fault {
	return []fault{
		{"kill", 1, false, in.killServers},
		{"kill", in.parityCount, false, in.killServers},
		{"kill", in.parityCount + 1, false, in.killServers},
		{"kill", *serverCount, false, in.killServers},
		{"terminate", 1, false, in.terminateServers},
		{"pause", 1, false, in.pauseServers},
		{"pause", in.parityCount, false, in.pauseServers},
		{"stutter", in.parityCount, false, in.stutterServers},
		{"replace disks", 1, true, in.replaceDisks},
		{"corrupt", 1, true, in.corruptDisks},
		{"bad sectors", 1, true, in.addBadSectors},
		{"freeze behind a proxy", 1, false, in.freezeBehindProxy},
		{"cut client links", 1, false, func(servers []int) func() { return in.cutClientLinks(servers[0], in.drawPrefix("delayed")) }},
		{"fill disks", in.parityCount + 1, false, func(servers []int) func() { return in.fillDisks(servers, in.drawPrefix("full")) }},
		{"step clock", 1, false, in.stepClock},
		{"exhaust descriptors", 1, false, func(servers []int) func() { return in.ExhaustDescriptors(servers[0]) }},
		{rollbackName, 1, true, in.restoreSnapshot},
	}
}

// runRound overlaps up to three of faults, on different servers, and returns the others.
func (in *injector) runRound(faults []fault) (remaining []fault) {
	available := in.random.Perm(*serverCount)
	var endFunctions []func()
	for range min(1+in.random.IntN(3), len(faults)) {
		next := faults[0]
		servers := slices.Clone(available[:min(next.serverCount, len(available))])
		if next.name == rollbackName {
			servers = slices.DeleteFunc(slices.Clone(available), func(server int) bool { return server != in.snapshotServer })
		}
		exceedsModel := next.losesData && in.damagedCount == in.parityCount
		if len(servers) < next.serverCount || exceedsModel && len(endFunctions) > 0 {
			break
		}
		if exceedsModel {
			in.restoreRedundancy()
			in.startClients()
		}
		if next.losesData {
			in.damagedCount++
		}
		in.logEvent(next.name, servers...)
		endFunctions = append(endFunctions, next.start(servers))
		faults, available = faults[1:], slices.DeleteFunc(available, func(server int) bool { return slices.Contains(servers, server) })
		in.sleepUpTo(500 * time.Millisecond)
	}
	// The limits lie on both sides of failure detection, lease expiry and the disconnection of a silent peer.
	in.sleepUpTo([]time.Duration{200 * time.Millisecond, 2 * time.Second, 2 * time.Second, 8 * time.Second}[in.random.IntN(4)])
	for _, index := range in.random.Perm(len(endFunctions)) {
		endFunctions[index]()
		in.sleepUpTo(500 * time.Millisecond)
	}
	in.logEvent("end of round")
	in.WaitUntilReady()
	return faults
}

func (in *injector) logEvent(name string, servers ...int) {
	in.Logf("%.3f: %s %v", time.Since(in.recorder.StartTime).Seconds(), name, servers)
}

// drawPrefix returns a prefix of keys that nothing else writes.
func (in *injector) drawPrefix(name string) string {
	return fmt.Sprintf("%s/%d/", name, in.random.Uint32())
}

func (in *injector) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(in.random.Int64N(int64(limit))))
}

func (in *injector) startClients() {
	in.clientsStartTime = time.Now()
	in.stopClients = in.startWorkload(history.Workload{
		Seed: in.random.Uint64(), ClientCount: 32, SkewedClientCount: 8, Rate: *requestRate, UsesVersions: in.usesVersions,
	})
	if *faultsUsePacks {
		in.addMediumClients()
	}
}

// restoreRedundancy requires healing to complete under load. It then stops the
// clients, and checks that the state healthy is true of the keys that they wrote.
func (in *injector) restoreRedundancy() {
	in.waitUntilHealthy()
	if in.needsSweep {
		_, err := in.admin.StartSweep(in.Context(), admin.SweepRequest{})
		require.NoError(in, err)
		in.waitUntilHealthy()
	}
	in.stopClients()
	in.waitUntilHealthy()
	for _, key := range in.recorder.ListKeys() {
		if len(in.listWrites(key, history.Succeeded, in.clientsStartTime)) > 0 {
			assert.NoError(in, in.checkShards(key))
		}
	}
	in.damagedCount, in.needsSweep = 0, false
	in.logEvent("healthy")
	if status, err := in.admin.GetStatus(in.Context()); err == nil && *faultsUsePacks {
		in.Logf("packs=%+v", status.Space.Packs)
	}
}

func (in *injector) killServers(servers []int) (end func()) {
	in.Kill(servers...)
	return func() { in.Start(servers...) }
}

func (in *injector) terminateServers(servers []int) (end func()) {
	in.Stop(servers...)
	return func() { in.Start(servers...) }
}

func (in *injector) pauseServers(servers []int) (end func()) {
	in.Pause(servers...)
	return func() { in.Resume(servers...) }
}

func (in *injector) stutterServers(servers []int) (end func()) {
	var processIDs []int
	for _, server := range servers {
		processIDs = append(processIDs, in.ProcessID(server))
	}
	seed := in.random.Uint64()
	return startTasks(in.T, len(servers), func(ctx context.Context, index int) {
		for random := rand.New(rand.NewPCG(seed, uint64(index))); ctx.Err() == nil; {
			for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
				assert.NoError(in, syscall.Kill(processIDs[index], signal))
				time.Sleep(time.Millisecond << random.IntN(10))
			}
		}
	})
}

func (in *injector) replaceDisks(servers []int) (end func()) {
	in.visitDisks(servers, in.ReplaceDisk)
	return func() {}
}

// getServerDirectory returns the parent of the server's disk directories.
func (f *fixture) getServerDirectory(server int) string { return filepath.Dir(f.DiskPath(server, 0)) }

func (in *injector) getSnapshotDirectory() string { return filepath.Join(in.Directory, "snapshot") }

func (in *injector) takeSnapshot() {
	in.snapshotServer, in.snapshotNeedsSweep = in.random.IntN(*serverCount), in.needsSweep
	in.logEvent("kill and copy", in.snapshotServer)
	in.Kill(in.snapshotServer)
	require.NoError(in, os.CopyFS(in.getSnapshotDirectory(), os.DirFS(in.getServerDirectory(in.snapshotServer))))
	in.Start(in.snapshotServer)
	in.WaitUntilReady()
}

func (in *injector) restoreSnapshot(servers []int) (end func()) {
	end, in.needsSweep = in.killServers(servers), in.needsSweep || in.snapshotNeedsSweep
	require.NoError(in, os.RemoveAll(in.getServerDirectory(servers[0])))
	require.NoError(in, os.Rename(in.getSnapshotDirectory(), in.getServerDirectory(servers[0])))
	return end
}

// corruptDisks inverts bytes in a third of a running server's files. It ends
// with a restart, which exposes damage to files that are read only at the start.
func (in *injector) corruptDisks(servers []int) (end func()) {
	in.needsSweep = true
	random := rand.New(rand.NewPCG(in.random.Uint64(), 0))
	for path, size := range in.listFileSizes(servers[0]) {
		if random.IntN(3) == 0 {
			in.invertByte(path, random.Int64N(size))
		}
	}
	return func() { in.killServers(servers)() }
}

// addBadSectors makes a sector unreadable in a third of a server's files. It often
// ends with a restart, which reads files that the running server has cached.
func (in *injector) addBadSectors(servers []int) (end func()) {
	in.needsSweep = true
	random := rand.New(rand.NewPCG(in.random.Uint64(), 0))
	var sectors []faultfs.Sector
	for path, size := range in.listFileSizes(servers[0]) {
		// A disk that starts without a readable identity has to be replaced.
		if random.IntN(3) == 0 && filepath.Base(path) != "identity" {
			sectors = append(sectors, faultfs.Sector{Path: path, Offset: random.Int64N(size)})
		}
	}
	in.AddBadSectors(servers[0], sectors...)
	if in.random.IntN(2) == 0 {
		return func() {}
	}
	return func() { in.killServers(servers)() }
}

// stepClock moves a wall clock past the expiry of every upload and tombstone, and back again.
func (in *injector) stepClock(servers []int) (end func()) {
	in.SetClockOffset(servers[0], 8*24*time.Hour)
	return func() { in.SetClockOffset(servers[0], 0) }
}

// freezeBehindProxy freezes a server for longer than ReorderingLimit, with writes whose connections stay
// open. Their keys are overwritten meanwhile and not afterwards, so the final reads show a late write.
func (in *injector) freezeBehindProxy(servers []int) (end func()) {
	in.Freeze(servers[0])
	overwriteTime := time.Now().Add(history.ReorderingLimit + 500*time.Millisecond)
	keys := formatKeys(in.drawPrefix("proxied"), *serverCount)
	waitForWrites := startTasks(in.T, len(keys), func(_ context.Context, index int) {
		in.recorder.Put(servers[0], history.Write{Key: keys[index], Interruption: history.Interruption{KeepsConnection: true}})
	})
	return func() {
		time.Sleep(time.Until(overwriteTime))
		others := in.listServersExcept(servers...)
		sendConcurrently(len(others), func(index int) *history.Operation {
			return in.recorder.Put(others[index], history.Write{Key: keys[index]})
		})
		in.Resume(servers...)
		waitForWrites()
	}
}
