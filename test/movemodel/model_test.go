package movemodel

import (
	"flag"
	"testing"

	"skerry/internal/testutil/interleave"
)

var (
	seedCount    = flag.Uint64("seeds", 200, "number of schedules of each model")
	searchesSeed = flag.Bool("search", false, "search -seeds schedules for the first that detects each removed rule")
)

type rule = interleave.Rule

// docs/protocol.md explains the rules.
const (
	diskChecksEpoch            rule = "a disk needs the layout of its view"
	diskRaisesEpochBeforeDrop  rule = "a disk raises its view before it hides a key"
	joinLearnsEpoch            rule = "a joining disk learns the fenced epoch"
	writeChecksOwnerLast       rule = "a write checks the owner after it is stored"
	validationChecksOwner      rule = "a validation checks the owner"
	exportChecksRole           rule = "only an exporter answers an import"
	purgeSkipsMovingSlots      rule = "a purge skips moving slots"
	dropEndsWithPurge          rule = "a drop ends with a purge"
	dropEpochIsNewToken        rule = "the purge epoch of a drop is a new token"
	dropWaitsForWrites         rule = "a drop waits for running writes"
	dropPrecedesEpochAdoption  rule = "a disk drops before it adopts a purge epoch"
	holderFencesSource         rule = "a holder fences the source"
	holderFencesDestination    rule = "a holder fences the destination"
	holderChecksEpoch          rule = "a holder needs the layout of its grants"
	tokensExceedSource         rule = "tokens exceed those of the source"
	lateImportsFail            rule = "the lock precedes the export or completion fences the destination"
	importRewritesUnmarked     rule = "an unmarked import is rewritten"
	importKeepsRequests        rule = "an import keeps the request list"
	completionRaisesTokenFloor rule = "completion raises the token floor"
	tokenFloorsAreTransitive   rule = "a fence token includes the token floor of its set"
	scanChecksEpoch            rule = "a scan needs the layout of its replies"
	scanAsksImporter           rule = "a scan reads exported keys in the destination"

	uploadCommitsInItsSet       rule = "an upload commits only in the set of its extents"
	completionChecksParts       rule = "a multipart completion checks its parts again"
	moverVisitsObjectOfParts    rule = "the mover visits the object of each part"
	relocationChecksRevision    rule = "a relocation is a compare-and-swap"
	collectorAsksOwner          rule = "the collector asks the owner"
	onlyCollectorRemovesExtents rule = "only the collector removes extents"
	importChecksSourceScope     rule = "an unmarked import needs an open scope in the source"
	deletionRefreshesLayout     rule = "a bucket deletion reads the newest layout"
)

var models = map[string]struct {
	run func(*interleave.Scheduler) (epochCount int)
	// detectingSeeds has, for each rule, a schedule that fails without it. -search finds them.
	detectingSeeds map[rule]uint64
}{
	"records": {run: func(s *interleave.Scheduler) int { return runRecordModel(s, 2) }, detectingSeeds: map[rule]uint64{
		diskChecksEpoch:            8,
		joinLearnsEpoch:            8,
		writeChecksOwnerLast:       1994,
		validationChecksOwner:      6,
		exportChecksRole:           1225,
		purgeSkipsMovingSlots:      18,
		dropEndsWithPurge:          10,
		holderFencesSource:         778,
		holderFencesDestination:    20,
		holderChecksEpoch:          58,
		tokensExceedSource:         486,
		lateImportsFail:            29511,
		importRewritesUnmarked:     513,
		importKeepsRequests:        6,
		completionRaisesTokenFloor: 15,
		dropEpochIsNewToken:        7567,
		dropWaitsForWrites:         7525,
		dropPrecedesEpochAdoption:  5744,
		scanChecksEpoch:            6,
		scanAsksImporter:           6,
	}},
	"three sets": {run: func(s *interleave.Scheduler) int { return runRecordModel(s, 3) }, detectingSeeds: map[rule]uint64{
		tokenFloorsAreTransitive: 562,
	}},
	"objects": {run: runObjectModel, detectingSeeds: map[rule]uint64{
		uploadCommitsInItsSet:       2,
		completionChecksParts:       3,
		moverVisitsObjectOfParts:    8,
		relocationChecksRevision:    1438,
		collectorAsksOwner:          3755,
		onlyCollectorRemovesExtents: 299,
		importChecksSourceScope:     849,
		deletionRefreshesLayout:     0,
	}},
}

func TestProtocolIsSafe(t *testing.T) {
	for name, model := range models {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			epochCount := 0
			for seed := range *seedCount {
				s := interleave.NewScheduler(seed, "")
				epochCount += model.run(s)
				if s.Violation != nil {
					t.Fatalf("seed=%d: %v", seed, s.Violation)
				}
			}
			const epochsPerMove = 3
			if moveCount := uint64(epochCount / epochsPerMove); moveCount < *seedCount {
				t.Errorf("moveCount=%d, expected at least one for each of %d schedules", moveCount, *seedCount)
			}
		})
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	for _, model := range models {
		for removedRule, detectingSeed := range model.detectingSeeds {
			t.Run(string(removedRule), func(t *testing.T) {
				t.Parallel()
				firstSeed, endSeed := detectingSeed, detectingSeed+1
				if *searchesSeed {
					firstSeed, endSeed = 0, *seedCount
				}
				for seed := firstSeed; seed < endSeed; seed++ {
					s := interleave.NewScheduler(seed, removedRule)
					model.run(s)
					if s.Violation != nil {
						t.Logf("seed=%d: %v", seed, s.Violation)
						return
					}
				}
				t.Errorf("no violation in seeds %d to %d; after a change of the model, run with -search", firstSeed, endSeed-1)
			})
		}
	}
}

// Random schedules hardly ever have a whole validation quorum drop the key before the mover's fence.
func TestListingThatSpansAMoveNeedsTheEpochOfTheDrop(t *testing.T) {
	for removedRule, expectsLostKey := range map[rule]bool{"": false, diskRaisesEpochBeforeDrop: true} {
		s := interleave.NewScheduler(0, removedRule)
		s.PausePercent = 0
		m := newRecordModel(s, 2)
		m.lossPercent = 0
		g := &gateway{recordModel: m, holder: m.newHolder()}
		s.StartActor(func() {
			g.writeKey(1)
			m.newHolder().advanceMove()
			g.refreshLayouts()
		})
		s.RunActors(func() {})

		s.StartActor(func() {
			value, isAnswered := g.listKey()
			if isLost := isAnswered && value == 0; isLost != expectsLostKey {
				t.Errorf("without rule=%q: isLost=%v, expected %v", removedRule, isLost, expectsLostKey)
			}
		})
		stepCount := 0
		s.RunActors(func() {
			stepCount++
			if hasReadDestination := stepCount == 1+validationQuorum; !hasReadDestination {
				return
			}
			s.DelayRunningActor(recordEndTime)
			s.StartActor(func() {
				m.newHolder().advanceMove()
				for _, d := range m.disks[0] {
					m.learnLayout(&d.process, m.layouts.getNewest().epoch)
				}
			})
		})
	}
}
