package simulation

import (
	"fmt"
	"slices"
	"time"

	"skerry/internal/cluster/topology"
	"skerry/internal/format"
	"skerry/internal/kv/catchup"
	"skerry/internal/maintenance/heal"
	"skerry/internal/testutil/memnet"
)

const day = 24 * time.Hour

// scenario holds the parameters that a seed selects. Each seed disables or emphasizes
// some faults and requests, which reaches rare states more often than one uniform mix.
type scenario struct {
	seed uint64
	topology.Geometry
	disksPerServer int
	link           memnet.Link
	heal           heal.Settings
	// A cluster that starts at format.OldestWritable is finalized during the faults.
	formatVersion format.Version
	moves         *movePlan // nil if no slot moves
	movesHardware bool
	versions      *versionPlan // nil if no bucket has versions
	locks         *lockPlan    // nil if no bucket has object lock
	packs         *packPlan    // nil if nothing is packed

	maxFsyncLatency    time.Duration
	checkpointKeyCount int
	checkpointInterval time.Duration
	catchUpLimits      catchup.Limits
	cacheBytes         int64
	maxClockSkew       time.Duration
	preemptionPeriod   uint64
	// wrongClockCount servers, a minority, have clocks that are up to 30 days off, whatever maxClockSkew is.
	wrongClockCount int

	faultDuration, maxFaultInterval time.Duration
	faultWeights                    []int // parallel to listFaultKinds
	scheduleIndex                   int   // in listSchedules; a larger value selects none

	clientCount, groupCount int
	maxThinkTime            time.Duration
	hasExtents              bool
	ifMatchProbability      float64
	proxyProbability        float64
	// skewProbability is the share of the clients whose clocks are wrong.
	skewProbability float64
	requestWeights  []int // parallel to listRequestKinds
}

// selectGeometry depends on seed modulo 20, and the first 8 seeds cover every geometry.
// Small sets are the most frequent because they are cheaper and reach quorum boundaries sooner.
func selectGeometry(seed uint64) topology.Geometry {
	switch seed % 20 {
	case 1, 10, 18:
		return topology.Geometry{DiskCount: 6, ParityCount: 2}
	case 2, 12:
		return topology.Geometry{DiskCount: 8, ParityCount: 2}
	case 4, 14:
		return topology.Geometry{DiskCount: 8, ParityCount: 3}
	case 6:
		return topology.Geometry{DiskCount: 12, ParityCount: 4}
	case 3, 9, 13, 19:
		return topology.Geometry{DiskCount: 16, ParityCount: 4}
	default:
		return topology.Geometry{DiskCount: 4, ParityCount: 1}
	}
}

func newScenario(seed uint64, random generator) *scenario {
	delay := random.drawDuration(50*time.Microsecond, 3*time.Millisecond)
	plan := &scenario{
		seed:           seed,
		Geometry:       selectGeometry(seed),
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
		checkpointInterval: drawElement(random, 300*time.Millisecond, 0),
		formatVersion:      drawElement(random, format.OldestWritable, format.Newest, format.Newest, format.Newest),
		scheduleIndex:      random.IntN(2 * len(listSchedules())),
		proxyProbability:   drawElement(random, 0, 0.5, 1),
		skewProbability:    drawElement(random, 0, 0, 0.3),
		cacheBytes:         drawElement[int64](random, 64<<10, 0, 0),
		maxClockSkew:       drawElement(random, 0, time.Second, time.Minute, 10*day),
		preemptionPeriod:   drawElement[uint64](random, 200, 2000, 2000),
		faultDuration:      random.drawDuration(5*time.Second, 10*time.Second),
		maxFaultInterval:   random.drawDuration(500*time.Millisecond, 4*time.Second),
		clientCount:        2 + random.IntN(3),
		groupCount:         drawElement(random, 1, 3, 12),
		maxThinkTime:       random.drawDuration(500*time.Millisecond, 2*time.Second),
		ifMatchProbability: drawElement(random, 0.1, 0.4, 0.8),
		hasExtents:         random.drawBool(0.35),
	}
	if seed%3 == 1 {
		plan.catchUpLimits = catchup.Limits{MissedWriteCount: 2, ChangePageSize: 8, RangeKeyCount: 2}
	}
	if *forcedSchedule != "" {
		plan.scheduleIndex = slices.IndexFunc(listSchedules(), func(s schedule) bool { return s.name == *forcedSchedule })
		if plan.scheduleIndex < 0 && findForcedVersionSchedule() < 0 && findForcedPackSchedule() < 0 &&
			*forcedSchedule != lateReleaseSchedule && (seed%firstVersionSeed < firstMoveSeed || findForcedMoveSchedule() < 0) {
			panic(fmt.Sprintf("unknown schedule=%q", *forcedSchedule))
		}
	}
	if plan.hasExtents && random.drawBool(0.5) {
		// Garbage collection ignores extents that are younger than 10 s.
		plan.faultDuration *= 4
		plan.maxFaultInterval *= 4
		plan.maxThinkTime *= 2
	}
	if random.drawBool(0.3) {
		plan.wrongClockCount = 1 + random.IntN((plan.DiskCount-1)/2)
	}
	if plan.DiskCount <= 8 && random.drawBool(0.2) {
		plan.disksPerServer = 2
	}
	for _, kind := range listFaultKinds() {
		plan.faultWeights = append(plan.faultWeights, kind.weight*drawElement(random, 0, 1, 1, 5))
	}
	for _, kind := range listRequestKinds() {
		plan.requestWeights = append(plan.requestWeights, kind.weight*drawElement(random, 1, 3, 9))
	}
	plan.faultWeights[0]++ // The total must be positive.
	if seed%firstVersionSeed >= firstHardwareSeed {
		plan.movesHardware = true
		plan.formatVersion = format.Newest
	}
	if seed%firstVersionSeed >= firstMoveSeed && (!plan.movesHardware || random.drawBool(0.1)) {
		plan.addMoves(random)
	}
	if seed%firstPackSeed >= firstVersionSeed {
		plan.addVersions(random)
	}
	if seed%firstPackSeed >= firstLockSeed {
		plan.addLocks(random)
	}
	if seed >= firstPackSeed {
		plan.addPacks(random)
	}
	return plan
}

// keepsUploads reports whether no upload is old enough to expire, by the clocks of a majority.
func (s *scenario) keepsUploads() bool {
	return s.heal.UploadExpiry >= time.Hour && s.maxClockSkew <= time.Minute
}
