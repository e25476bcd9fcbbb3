package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/base/clock"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/protocol"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
	"skerry/test/history/versions"
)

const (
	// A seed from firstVersionSeed on has buckets with versions, and the moves of the seed that is lower by firstVersionSeed.
	firstVersionSeed = 3_000_000
	// collectionTime covers the search for the garbage of a change, the minimum age of an extent, and the grace period.
	collectionTime = 25 * time.Second
	// collectionTimeout covers several scans for the garbage that a crash has left.
	collectionTimeout = 10 * time.Minute
)

// versionPlan is the part of a scenario that uses versions.
type versionPlan struct {
	// enablingDelay is 0 if versioning is enabled before the faults. That needs the newest format.
	enablingDelay time.Duration
	// maxModeInterval is 0 if versioning is never suspended.
	maxModeInterval time.Duration
	// endsEmpty selects the last check: the removal of all versions and buckets, or the loss of ParityCount servers.
	endsEmpty      bool
	scheduleIndex  int   // in listVersionSchedules, or -1
	requestWeights []int // parallel to listVersionRequestKinds
}

func (s *scenario) addVersions(random generator) {
	s.versions = &versionPlan{
		enablingDelay:   drawElement(random, 0, random.drawDuration(time.Second, s.faultDuration)),
		maxModeInterval: drawElement(random, 0, 0, time.Second, s.faultDuration),
		endsEmpty:       random.drawBool(0.4),
	}
	// Like most other schedules, these assume that each server has a disk in every set.
	if s.versions.scheduleIndex = findForcedVersionSchedule(); *forcedSchedule == "" && random.drawBool(0.3) && (s.moves == nil || s.moves.addedDisksPerServer == 0) {
		s.versions.scheduleIndex = random.IntN(len(listVersionSchedules()))
	}
	if s.versions.scheduleIndex >= 0 {
		s.formatVersion = format.Newest
	}
	if s.versions.scheduleIndex == 0 && random.drawBool(0.5) {
		s.versions.enablingDelay = time.Hour // The schedule enables it.
	}
	for _, kind := range listVersionRequestKinds() {
		s.versions.requestWeights = append(s.versions.requestWeights, kind.weight*drawElement(random, 1, 3, 9))
	}
	// A head keeps its entries only while its key is busy, and has commits in flight only under concurrent writes.
	s.maxThinkTime /= drawElement[time.Duration](random, 1, 3, 10)
}

func findForcedVersionSchedule() int {
	return slices.IndexFunc(listVersionSchedules(), func(s schedule) bool { return s.name == *forcedSchedule })
}

// prepareVersions stores objects that become null versions, and enables versioning if that is due.
func (c *client) prepareVersions() {
	for _, key := range c.listKeys(0) {
		if c.random.drawBool(0.5) {
			c.putContent(key, c.drawSize())
		}
	}
	if c.plan.versions.enablingDelay == 0 && c.plan.formatVersion == format.Newest {
		_ = c.setMode(objectKey{}, versions.Enabled) // The verifier reports its failures.
	}
}

// changeModes enables versioning amid a burst of writes, and then suspends it for short periods.
func (c *client) changeModes() {
	plan := c.plan.versions
	changeMode := func(mode versions.Mode, delay time.Duration) bool {
		for clock.Sleep(c.lifetime, delay) {
			c.startBurst(*c.latestKey.Load(), c.random.drawDuration(c.plan.link.Delay, 20*c.plan.link.Delay+4*c.plan.maxFsyncLatency), true)
			if c.setMode(objectKey{}, mode) == nil {
				return true
			}
			delay = time.Second
		}
		return false
	}
	for delay := plan.enablingDelay; changeMode(versions.Enabled, delay) && plan.maxModeInterval > 0; {
		changeMode(versions.Suspended, c.random.drawDuration(plan.maxModeInterval/5, 2*plan.maxModeInterval))
		delay = c.random.drawDuration(plan.maxModeInterval/10, plan.maxModeInterval)
	}
}

func (c *client) setMode(key objectKey, mode versions.Mode) error {
	if key.group != temporaryGroup {
		c.hasChangedMode.Store(true)
	}
	op := operation{kind: setVersioning, key: key, versionFields: versionFields{mode: mode}}
	stored := map[versions.Mode]protocol.VersioningMode{versions.Enabled: protocol.VersioningEnabled, versions.Suspended: protocol.VersioningSuspended}
	return c.sendMutation("SetVersioning", op, func(ctx context.Context, gateway *process) ([]string, error) {
		return nil, gateway.Buckets.SetVersioning(ctx, key.getBucket(), stored[mode])
	})
}

// addOlderVersions gives key a row of each kind: inline, with extents, and a delete marker.
func (c *client) addOlderVersions(key objectKey) {
	_ = c.setMode(key, versions.Enabled)
	c.putContent(key, 100)
	c.putContent(key, 200<<10)
	c.removeObject(operation{kind: writeObject, key: key})
	c.putContent(key, 100)
}

// deleteKey deletes an object. With versions, it may remove some or all of them instead.
func (c *client) deleteKey(key objectKey) {
	if c.plan.versions == nil || c.random.drawBool(0.2) {
		c.removeObject(operation{kind: writeObject, key: key})
	} else {
		c.removeListedVersions(key, drawElement(c.random, 0.5, 1))
	}
}

// verifyVersionsAfterCollection removes some versions, whose extents others may share, and reads the rest after a garbage collection.
func (in *injector) verifyVersionsAfterCollection(verifier *client) {
	verifier.downloadAllVersions()
	for _, key := range in.load.listKeys(temporaryGroup) {
		verifier.removeListedVersions(key, 0.3)
	}
	if in.plan.hasExtents || in.hasAuditedExtent {
		time.Sleep(collectionTime)
		verifier.downloadAllVersions()
	}
}

// verifyUsage requires that the usage of an idle bucket comes to count each version once, and no delete marker.
// It must follow a sweep, which stores the last rows of a holder that has failed.
func (c *client) verifyUsage() {
	var expected, actual codec.Usage
	for _, key := range c.listKeys(0) {
		for _, listed := range c.listAllVersions(key, key.String(), maxPageSize) {
			if !listed.IsDeleteMarker {
				expected = expected.Add(codec.Usage{ObjectCount: 1, ObjectBytes: listed.Size})
			}
		}
	}
	for startTime := time.Now(); time.Since(startTime) < recoveryTimeout; time.Sleep(2 * time.Second) {
		gateway := c.selectGateway()
		var report admin.UsageReport
		gateway.runInProcess(func() { report, _ = gateway.Admin.ReportUsage(context.Background()) }) // It fails while a disk counts.
		for _, usage := range report.Buckets {
			if usage.Bucket == (objectKey{}).getBucket() {
				actual = codec.Usage{ObjectCount: usage.ObjectCount, ObjectBytes: usage.ObjectBytes}
			}
		}
		if actual == expected {
			return
		}
	}
	for key, stored := range c.listCommittedRevisions() {
		if value, err := record.ParseValue(stored); err == nil && stored.Flags&revisioned.Tombstone == 0 {
			c.logEvent("name=%q revision=%v flags=%b dataSize=%d version=%+v head=%+v", key.Name, stored.Revision, stored.Flags, value.DataSize, value.Version, value.Head)
		}
	}
	c.reportViolation("usage: the bucket has %+v, expected %+v", actual, expected)
}

// verifyRemovalOfEverything requires that the removal of all versions leaves no row and no extent, and lets the buckets be deleted.
func (in *injector) verifyRemovalOfEverything(verifier *client) {
	if in.plan.locks != nil {
		verifier.endProtections()
	}
	for _, key := range in.load.listKeys(temporaryGroup) {
		verifier.removeListedVersions(key, 1)
	}
	verifier.sendBucketDeletion(objectKey{})
	verifier.sendBucketDeletion(objectKey{group: temporaryGroup})
	for startTime := time.Now(); !in.hasViolation(); time.Sleep(2 * time.Second) {
		remnants := in.listRemnants(in.hasAuditedExtent)
		if len(remnants) == 0 {
			return
		}
		if time.Since(startTime) > collectionTimeout {
			in.reportViolation("garbage: the deleted buckets have %d remnants after timeout=%v: %s", len(remnants), collectionTimeout, remnants[0])
		}
	}
}

// listRemnants describes the live objects, rows and extent shards of the workload's buckets, and the packs unless one may hold another object.
func (c *cluster) listRemnants(hasAuditedPack bool) (remnants []string) {
	isOfWorkload := func(name string) bool {
		parsed, _ := recordname.Parse(name)
		return parsed.Key != "" && parsed.Bucket != auditedBucket || parsed.Kind == recordname.KindPack && !hasAuditedPack
	}
	// A part whose write overlapped the deletion of its bucket stays until it expires.
	isLivePart := map[string]bool{}
	for key, stored := range c.listCommittedRevisions() {
		switch kind := recordname.GetKind(key.Name); {
		case stored.Flags&revisioned.Tombstone != 0 || !isOfWorkload(key.Name):
		case kind == recordname.KindPart:
			isLivePart[key.Name] = true
		case kind == recordname.KindObject || kind == recordname.KindPack || recordname.IsRow(key.Name):
			remnants = append(remnants, fmt.Sprintf("set=%d has name=%q with revision=%v", key.Set, key.Name, stored.Revision))
		}
	}
	for _, p := range c.listProcesses() {
		for _, set := range c.listSets(p.host) {
			if store := p.Replicas.Store(set); store != nil {
				// A disk that fails is replaced.
				_ = store.ScanExtentParents("", func(parent string, id disk.ExtentID) bool {
					if isOfWorkload(parent) && !isLivePart[parent] {
						remnants = append(remnants, fmt.Sprintf("server=%d set=%d has extent=%x of name=%q", p.host.index, set, id, parent))
					}
					return true
				})
			}
		}
	}
	slices.Sort(remnants)
	return remnants
}

// listFinalVersions ends the history of each key.
func (c *client) listFinalVersions() {
	violationCount := c.countViolations()
	for _, key := range []objectKey{{}, {group: temporaryGroup}} {
		c.listAllVersions(key, "", maxPageSize)
	}
	c.history.isComplete = c.countViolations() == violationCount
}
