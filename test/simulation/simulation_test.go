package simulation

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/format"
	"skerry/internal/maintenance/upgrade"
	"skerry/internal/testutil/virtualtime"
)

var (
	firstSeed      = flag.Uint64("seed", 0, "first seed")
	seedCount      = flag.Uint64("seeds", 8, "number of consecutive seeds")
	forcedSchedule = flag.String("schedule", "", "schedule that every seed runs, instead of a random one or none")
	tracePath      = flag.String("trace-file", "", "file that receives the trace of the last seed")
)

func TestSimulation(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { checkSeed(t, seed) })
	}
}

// TestSimulationWithMoves runs one short scenario. scripts/simulate.sh runs the others.
func TestSimulationWithMoves(t *testing.T) { checkSeed(t, firstMoveSeed+5) }

func TestSimulationWithVersions(t *testing.T) { checkSeed(t, firstVersionSeed) }

func TestSimulationWithObjectLock(t *testing.T) { checkSeed(t, firstLockSeed) }

func checkSeed(t *testing.T, seed uint64) {
	random := newGenerator(seed)
	plan, events, operations := newScenario(seed, random), &trace{counters: map[string]int{}}, &history{}
	cryptotest.SetGlobalRandom(t, seed)
	stopRuntime := seedRuntime(plan)
	virtualtime.Test(t, func(t *testing.T) {
		events.startTime = time.Now()
		events.logEvent("scenario %s", formatFields(*plan, plan.moves, plan.versions, plan.locks, plan.packs))
		runScenario(startCluster(t, plan, random, events), operations)
		// This value depends on the number of all earlier scheduling decisions.
		events.logEvent("end random=%x", rand.Uint64())
		events.addCount("virtualSeconds", int(events.getElapsed().Seconds()))
	})
	stopRuntime()

	if *tracePath != "" {
		require.NoError(t, os.WriteFile(*tracePath, events.text.Bytes(), 0o600))
	}
	summary := fmt.Sprintf("summary seed=%d n=%d trace=%.8x", seed, plan.DiskCount, sha256.Sum256(events.text.Bytes()))
	for _, name := range slices.Sorted(maps.Keys(events.counters)) {
		summary += fmt.Sprintf(" %s=%d", name, events.counters[name])
	}
	t.Log(summary)
	checkHistory := operations.checkConsistency
	if plan.versions != nil {
		checkHistory = operations.checkVersions
	}
	for _, violation := range append(events.violations, checkHistory()...) {
		t.Errorf("VIOLATION %s", violation)
	}
	if t.Failed() {
		t.Logf("run this seed on the deterministic runtime: scripts/simulate.sh replay %d", seed)
	}
}

// runScenario injects faults under load, and then requires the cluster to recover
// by itself and to serve every object after the loss of ParityCount servers.
func runScenario(c *cluster, operations *history) {
	defer c.stopHosts()
	defer func() { operations.serverClockError = c.getMajorityClockError() }()
	if !c.waitForStatus(isHealthy) {
		return
	}
	load := newWorkload(c, operations)
	verifier := load.newClient()
	verifier.mustSucceed = true
	verifier.createBucket(objectKey{})

	if c.plan.packs != nil {
		c.logEvent("packs %+v", *c.plan.packs)
		verifier.preparePacks()
	}
	if c.plan.versions != nil {
		c.logEvent("versions %+v", *c.plan.versions)
		verifier.prepareVersions()
		defer verifier.listFinalVersions()
	}
	if c.plan.locks != nil {
		c.logEvent("locks %+v", *c.plan.locks)
		verifier.prepareLock()
	}
	if c.plan.moves != nil {
		c.logEvent("moves %s", formatFields(*c.plan.moves, c.plan.moves.schedule))
		verifier.prepareMoves()
	}
	faults := &injector{cluster: c, load: load, faults: make([]hostFaults, len(c.hosts))}
	load.startClients()
	faults.injectFaults()
	load.stopClients()
	if c.hasViolation() || !faults.checkHealthy() || c.plan.moves != nil && !faults.finishMoves() {
		return
	}
	if c.plan.formatVersion != format.Newest && c.random.drawBool(0.5) {
		faults.finalizeAfterRecovery(verifier)
	}
	if c.random.drawBool(0.3) {
		faults.waitForFinality()
	}
	for _, key := range load.listKeys(temporaryGroup) {
		verifier.getObject(key)
	}
	if c.plan.packs != nil {
		faults.verifyPacks(verifier)
	}
	if c.plan.versions != nil {
		faults.verifyVersionsAfterCollection(verifier)
	}
	c.checkFullRedundancy()
	if c.plan.versions != nil {
		verifier.verifyUsage()
	}
	if c.plan.versions != nil && c.plan.versions.endsEmpty {
		faults.verifyRemovalOfEverything(verifier)
		return
	}

	for group := range slices.Chunk(c.hosts, c.plan.DiskCount) {
		faults.loseParityCount(group)
	}
	for _, key := range load.listKeys(temporaryGroup) {
		verifier.getObject(key)
	}
	verifier.putObject(objectKey{})
	verifier.listObjects(objectKey{})
	if c.plan.versions != nil {
		verifier.downloadAllVersions()
	}
}

// finalizeAfterRecovery requires finalizing to succeed. That needs a disk on every server, and undetected
// damage of an index can take one out of service at any time. It must then succeed once that disk has returned.
func (in *injector) finalizeAfterRecovery(verifier *client) {
	for index := range in.faults {
		if !in.faults[index].hasBitRot {
			continue
		}
		operator := in.load.newClient()
		operator.timeout = requestTimeout
		err := operator.finalizeUpgrade()
		lacksDisk := err != nil && strings.Contains(err.Error(), upgrade.ErrNoDisk.Error())
		if err != nil && !lacksDisk {
			in.reportViolation("availability: FinalizeUpgrade failed: %v", err)
		}
		if !lacksDisk || !in.checkHealthy() {
			return
		}
	}
	_ = verifier.finalizeUpgrade() // The verifier reports its failures.
}

// loseParityCount crashes ParityCount hosts of group.
func (in *injector) loseParityCount(group []*host) {
	// Bit rot that no sweep reads, such as in a cached index block, still counts as a loss.
	hosts := in.drawGroup(drawElement(in.random, group...), len(group))
	damaged := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return !in.faults[h.index].hasBitRot })
	intact := slices.DeleteFunc(hosts, func(h *host) bool { return in.faults[h.index].hasBitRot })
	for _, h := range slices.Concat(damaged, intact)[:in.plan.ParityCount] {
		in.crashHost(h, 0)
	}
}
