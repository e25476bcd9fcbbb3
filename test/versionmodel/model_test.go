package versionmodel

import (
	"flag"
	"maps"
	"slices"
	"testing"

	"skerry/internal/testutil/interleave"
)

var (
	seedCount    = flag.Uint64("seeds", 200, "number of schedules")
	searchesSeed = flag.Bool("search", false, "search -seeds schedules for the first that detects each removed rule")
)

const (
	rowsHoldOnlyCommittedFacts    interleave.Rule = "a recovery writes no rows for the entries of an unmarked head"
	recoveryResendsRows           interleave.Rule = "a recovery sends the rows of the base again"
	recoveryAcceptsNewerBase      interleave.Rule = "a recovery takes the marked head as the base"
	writeSeesRowsInFlight         interleave.Rule = "a write sees the rows of the commits in flight"
	currentVersionLeavesRemoval   interleave.Rule = "the deletion of the current version writes a removal"
	tombstoneFollowsLastRemoval   interleave.Rule = "a head with entries is no tombstone"
	rowsObeyPurgeEpoch            interleave.Rule = "a disk refuses rows from before a purge"
	headPrecedesRows              interleave.Rule = "a read takes the head before the rows"
	nullReadRepeats               interleave.Rule = "a read of the null version repeats if that was replaced"
	collectorRewritesFirst        interleave.Rule = "the collector rewrites the head before it reads the rows"
	relocationRemovesReference    interleave.Rule = "a relocation removes the row of the former extents"
	diskChecksVersioningState     interleave.Rule = "a disk with versioning refuses unversioned writes"
	successorInheritsRefusal      interleave.Rule = "a commit is refused with the unversioned write that it contains"
	firstVersionedCommitHasNoRows interleave.Rule = "the first versioned commit of a key has no rows"
	diskRefusesSpeculation        interleave.Rule = "a disk with a versioned head refuses speculative writes"
	refusalReplacesDiscard        interleave.Rule = "recovery cannot discard a speculative write instead"
	importKeepsEntries            interleave.Rule = "an import drops no entries"
	importMergesRows              interleave.Rule = "a read during a move merges the rows of both sets"
	copyKeepsRevision             interleave.Rule = "a copied row keeps its revision"
	copyNeedsRunningMove          interleave.Rule = "rows are copied only under a lock of the running move"
	purgeSkipsMovingKey           interleave.Rule = "a purge skips a moving key"
	rowReadObeysPurgeEpoch        interleave.Rule = "a read of rows needs the purge epoch of its head"
	sourceRefusesDroppedRows      interleave.Rule = "the source refuses reads after it has dropped the rows"
)

// detectingSeeds has, for each rule, a schedule that fails without it. -search finds them.
var detectingSeeds = map[interleave.Rule]uint64{
	rowsHoldOnlyCommittedFacts:    17,
	recoveryResendsRows:           36,
	recoveryAcceptsNewerBase:      4992,
	writeSeesRowsInFlight:         0,
	currentVersionLeavesRemoval:   0,
	tombstoneFollowsLastRemoval:   49,
	rowsObeyPurgeEpoch:            15539,
	headPrecedesRows:              3,
	nullReadRepeats:               341,
	collectorRewritesFirst:        119,
	relocationRemovesReference:    5,
	diskChecksVersioningState:     3,
	successorInheritsRefusal:      338,
	firstVersionedCommitHasNoRows: 0,
	diskRefusesSpeculation:        2459,
	importKeepsEntries:            1880,
	importMergesRows:              26,
	copyKeepsRevision:             714,
	copyNeedsRunningMove:          1737,
	purgeSkipsMovingKey:           31,
	rowReadObeysPurgeEpoch:        2362,
	sourceRefusesDroppedRows:      943,
}

// endTime ends the load and the faults.
const endTime = 12_000

// model is one schedule.
type model struct {
	*interleave.Scheduler
	diskCount, parityCount                         int
	lossPercent, markLossPercent, suspendedPercent float64
	putPercent                                     int
	isPipelined                                    bool

	disks                       [2][]*disk
	phase                       phase
	hasEnablingBegun, isEnabled bool
	lastToken, lastDataID       int
	versionIDs                  []int
	quarantinedData             map[int]bool

	// These fields belong to the checker.
	committed                            *step
	committedRevision, acknowledgedIndex int
	removedData                          map[int]bool
	counts                               map[string]int
}

func (m *model) getWriteQuorum() int      { return m.diskCount - m.parityCount }
func (m *model) getLockQuorum() int       { return m.diskCount/2 + 1 }
func (m *model) getValidationQuorum() int { return m.parityCount + 1 }

func newModel(s *interleave.Scheduler) *model {
	m := &model{
		Scheduler: s, parityCount: 1 + s.Random.IntN(8)/7, isPipelined: s.DrawPercent(50), putPercent: 10 + s.Random.IntN(40),
		lossPercent: 15 * s.Random.Float64(), markLossPercent: 60 * s.Random.Float64(), suspendedPercent: 50 * s.Random.Float64(),
		committed: &step{}, quarantinedData: map[int]bool{}, removedData: map[int]bool{}, counts: map[string]int{},
	}
	m.diskCount = 4 * m.parityCount
	for set := range m.disks {
		for range m.diskCount {
			m.disks[set] = append(m.disks[set], &disk{set: set, rows: rowMap{}, isVoting: true})
		}
	}
	return m
}

func (m *model) startClients() {
	interval := int64(40) << m.Random.IntN(5)
	for range 1 + m.Random.IntN(3) {
		h := &holder{model: m}
		m.StartLoop(endTime, interval, func() {
			switch choice := m.Random.IntN(10); {
			case choice < 7:
				h.writeBatch()
			case choice < 9:
				h.listObjectVersions()
			default:
				h.getNullVersion()
			}
		})
	}
	reader := &holder{model: m}
	m.StartLoop(endTime, 400, func() { reader.listObjectVersions() })
	m.StartLoop(endTime, 400, (&holder{model: m}).getNullVersion)
}

func (m *model) startBackgroundWork() {
	m.StartActor(func() {
		m.SleepUpTo(endTime / 2 >> (4 * m.Random.IntN(2)))
		m.enableVersioning()
	})
	if moveTime := 1 + m.Random.Int64N(2*endTime); moveTime < endTime {
		for range 2 {
			m.StartActor(func() {
				m.SleepUpTo(2 * moveTime)
				(&holder{model: m}).moveKey()
			})
		}
	}
	collector := &holder{model: m}
	m.StartLoop(endTime, 500<<m.Random.IntN(4), func() {
		if m.lastDataID > 0 {
			collector.collectData(m.lastDataID - m.Random.IntN(min(m.lastDataID, 6)))
		}
	})
	m.StartLoop(endTime, 200<<m.Random.IntN(5), m.healDisk)
	// test/movemodel covers a disk that is wiped during a purge.
	m.StartLoop(endTime, 200<<m.Random.IntN(4), func() {
		if m.DrawPercent(70) {
			m.purgeTombstones()
		} else {
			m.wipeDisk(m.disks[m.Random.IntN(2)][m.Random.IntN(m.diskCount)])
		}
	})
}

// auditKey runs after the faults have ended. Every version must be readable, and every other extent collectable.
func (h *holder) auditKey() {
	h.lossPercent, h.PausePercent = 0, 0
	if !h.acquireLock(true) || !h.commitHead(h.beginHead(), nil) || !h.listObjectVersions() {
		h.ReportViolation("the key is unavailable without any fault")
	}
	for dataID := max(1, h.lastDataID-10); dataID <= h.lastDataID; dataID++ {
		if !h.collectData(dataID) || !h.removedData[dataID] && !h.committed.referencesData(dataID) {
			h.ReportViolation("dataID=%d is never collected", dataID)
		}
	}
}

func runSchedule(seed uint64, removedRule interleave.Rule) *model {
	m := newModel(interleave.NewScheduler(seed, removedRule))
	m.startClients()
	m.startBackgroundWork()
	m.RunActors(func() {})
	m.StartActor((&holder{model: m}).auditKey)
	m.RunActors(func() {})
	return m
}

func TestProtocolIsSafe(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range *seedCount {
		m := runSchedule(seed, "")
		if m.Violation != nil {
			t.Fatalf("seed=%d: %v", seed, m.Violation)
		}
		for name, count := range m.counts {
			counts[name] += count
		}
	}
	t.Log(counts)
	for _, name := range []string{"commits", "speculative writes", "GET by ID", "GET of null", "collections", "purges", "wipes", "moves"} {
		if uint64(counts[name]) < *seedCount/4 {
			t.Errorf("%s=%d in %d schedules, expected at least one in four", name, counts[name], *seedCount)
		}
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	t.Parallel()
	for _, removedRule := range slices.Sorted(maps.Keys(detectingSeeds)) {
		t.Run(string(removedRule), func(t *testing.T) {
			t.Parallel()
			seed, endSeed := detectingSeeds[removedRule], detectingSeeds[removedRule]+1
			if *searchesSeed {
				seed, endSeed = 0, *seedCount
			}
			for ; seed < endSeed; seed++ {
				if violation := runSchedule(seed, removedRule).Violation; violation != nil {
					t.Logf("seed=%d: %v", seed, violation)
					return
				}
			}
			t.Errorf("no violation before seed=%d; after a change of the model, run with -search", endSeed)
		})
	}
}

// Random schedules hardly ever leave a versioned head on enough disks to be chosen, and on none that confirm a speculative write.
func TestDiscardingASpeculativeWriteWouldLoseAnAcknowledgedOne(t *testing.T) {
	for removedRule, expectsLoss := range map[interleave.Rule]bool{"": false, refusalReplacesDiscard: true} {
		m := &model{Scheduler: interleave.NewScheduler(0, removedRule), diskCount: 4, parityCount: 1}
		disks := []*disk{{isVoting: true}, {isVoting: true}, {isVoting: true}, {isVoting: true}}
		failed := &head{revision: tokenStep, isVersioned: true}
		speculative := &head{revision: 2 * tokenStep, isSpeculative: true, hasUnversionedWrite: true}
		for _, d := range disks[:2] {
			m.acceptCommit(d, failed, nil, 0)
		}
		// The last two disks confirm that the key was absent.
		isAcknowledged := !slices.ContainsFunc(disks[1:], func(d *disk) bool { return !m.acceptCommit(d, speculative, nil, 0) })
		grants := replies{{disk: *disks[0]}, {disk: *disks[1]}, {disk: *disks[2]}}
		heads := grants.mergeHeads()
		if isLost := isAcknowledged && heads[m.recoverHead(grants, heads)].head != speculative; isLost != expectsLoss {
			t.Errorf("without rule=%q: isLost=%v, expected %v", removedRule, isLost, expectsLoss)
		}
	}
}
