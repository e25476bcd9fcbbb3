package simulation

import (
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/heal"
	"skerry/internal/testutil/memnet"
)

// scenario holds the parameters that a seed selects. Each seed disables or emphasizes
// some faults and requests, which reaches rare states more often than one uniform mix.
type scenario struct {
	seed uint64
	topology.Geometry
	disksPerServer int
	link           memnet.Link
	heal           heal.Settings

	maxFsyncLatency    time.Duration
	checkpointKeyCount int
	cacheBytes         int64
	maxClockSkew       time.Duration
	preemptionPeriod   uint64

	faultDuration, maxFaultInterval time.Duration
	faultWeights                    []int // parallel to listFaultKinds

	clientCount, groupCount int
	maxThinkTime            time.Duration
	hasExtents              bool
	ifMatchProbability      float64
	requestWeights          []int // parallel to listRequestKinds
}

// newScenario takes the geometry from seed modulo 20. Small sets
// are more frequent because they are cheaper and reach quorum boundaries sooner.
func newScenario(seed uint64, random generator) *scenario {
	diskCount := [...]int{4, 6, 8, 16, 4, 4, 6, 4, 4, 4, 6, 4, 8, 4, 4, 6, 4, 4, 6, 4}[seed%20]
	delay := random.drawDuration(50*time.Microsecond, 3*time.Millisecond)
	plan := &scenario{
		seed:           seed,
		Geometry:       topology.Geometry{DiskCount: diskCount, ParityCount: (diskCount + 2) / 4},
		disksPerServer: 1,
		link:           memnet.Link{Delay: delay, Jitter: drawElement(random, 0, delay, 4*delay)},
		heal: heal.Settings{
			SweepCycle:   drawElement(random, 10*time.Second, time.Hour, time.Hour),
			GarbageGrace: random.drawDuration(time.Millisecond, 2*time.Second),
			UploadExpiry: drawElement(random, 3*time.Second, time.Hour, time.Hour),
			TombstoneAge: drawElement(random, time.Millisecond, time.Second, time.Hour),
		},
		maxFsyncLatency:    random.drawDuration(time.Millisecond, 40*time.Millisecond),
		checkpointKeyCount: drawElement(random, 8, 0, 0),
		cacheBytes:         drawElement[int64](random, 64<<10, 0, 0),
		maxClockSkew:       drawElement(random, 0, time.Second, time.Minute, 24*time.Hour),
		preemptionPeriod:   drawElement[uint64](random, 200, 2000, 2000),
		faultDuration:      random.drawDuration(5*time.Second, 10*time.Second),
		maxFaultInterval:   random.drawDuration(500*time.Millisecond, 4*time.Second),
		clientCount:        2 + random.IntN(3),
		groupCount:         drawElement(random, 1, 3, 12),
		maxThinkTime:       random.drawDuration(500*time.Millisecond, 2*time.Second),
		ifMatchProbability: drawElement(random, 0.1, 0.4, 0.8),
		hasExtents:         random.drawBool(0.35),
	}
	if plan.hasExtents && random.drawBool(0.5) {
		// Garbage collection ignores extents that are younger than 10 s.
		plan.faultDuration, plan.maxFaultInterval, plan.maxThinkTime = 4*plan.faultDuration, 4*plan.maxFaultInterval, 2*plan.maxThinkTime
	}
	if diskCount <= 8 && random.drawBool(0.2) {
		plan.disksPerServer = 2
	}
	for _, kind := range listFaultKinds() {
		plan.faultWeights = append(plan.faultWeights, kind.weight*drawElement(random, 0, 1, 1, 5))
	}
	for _, kind := range listRequestKinds() {
		plan.requestWeights = append(plan.requestWeights, kind.weight*drawElement(random, 1, 3, 9))
	}
	plan.faultWeights[0]++ // The total must be positive.
	return plan
}
