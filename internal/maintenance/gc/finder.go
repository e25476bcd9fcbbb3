package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/format/diskset"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/record"
	"skerry/internal/maintenance/local"
	"skerry/internal/object/reference"
	"skerry/internal/storage/disk"
)

const (
	scanStateName = "heal/garbage"
	// searchInterval lets the changes of a hot key share one lookup.
	searchInterval = 5 * time.Second
	// maxChangedNames bounds memory. The scan finds the garbage of dropped names.
	maxChangedNames = 1 << 16
	// scanPageSize is the number of shards after which a page of the scan
	// ends at the next object.
	scanPageSize = 512
	// scanPauseFactor limits the scan to 0.5% of a disk's time.
	scanPauseFactor = 200
	// scanInterval is the pause between two scans, and the longest within one.
	scanInterval = 2 * time.Minute
)

// Finder passes the collector the local shards that no local record
// references. It looks at the extents of each changed record, and slowly scans
// all extents for those that a crash or a failed upload left behind.
type Finder struct {
	*local.Disk
	collector *Collector
	scan      *local.Traversal

	mutex        sync.Mutex
	changedNames map[string]bool
}

// NewFinder returns a Finder that continues the disk's stored scan.
func NewFinder(c *Collector) *Finder {
	return &Finder{
		Disk: c.Disk, collector: c, changedNames: map[string]bool{},
		scan: c.ResumeTraversal(scanStateName),
	}
}

// isCollector reports whether this disk is the one among candidates that collects
// the garbage of an object. Disks that disagree repeat or delay work, which is safe.
func (f *Finder) isCollector(objectName string, candidates diskset.Mask) bool {
	diskCount := f.Set.DiskCount
	position := int(xxh3.HashString(objectName) % uint64(diskCount))
	for position != f.Set.Position && !candidates.Has(position) {
		position = (position + 1) % diskCount
	}
	return position == f.Set.Position
}

// ObserveChanges notes the changed records whose garbage this disk collects.
func (f *Finder) ObserveChanges(changes []revisioned.Change) {
	serving := f.FindServingDisks()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, change := range changes {
		objectName, canOwnExtents := f.FindObjectName(change.Key)
		if canOwnExtents && mayReleaseExtents(change) && len(f.changedNames) < maxChangedNames && f.isCollector(objectName, serving) {
			f.changedNames[recordname.FindHead(change.Key)] = true
		}
	}
}

// mayReleaseExtents is false for the changes by which a key gains versions, so that those cost nothing however many it has.
// A version that is removed or changed gets a row, with a later revision than its ID.
func mayReleaseExtents(change revisioned.Change) bool {
	if change.Flags&revisioned.Versioned == 0 {
		return true
	}
	name, _ := recordname.Parse(change.Key)
	return name.Kind == recordname.KindVersion && name.VersionID != change.Revision
}

func (f *Finder) takeChangedNames() []string {
	f.mutex.Lock()
	changedNames := f.changedNames
	f.changedNames = map[string]bool{}
	f.mutex.Unlock()
	return slices.Sorted(maps.Keys(changedNames))
}

// ownedShards maps the name of an object to the parent of each of its local shards.
type ownedShards map[string]map[disk.ExtentID]string

func (o ownedShards) add(objectName, parent string, id disk.ExtentID) {
	if o[objectName] == nil {
		o[objectName] = map[disk.ExtentID]string{}
	}
	o[objectName][id] = parent
}

// RunChangesStep looks for the garbage of the records that have changed since its last call.
func (f *Finder) RunChangesStep(ctx context.Context) (time.Duration, error) {
	if !f.IsVoting() {
		return searchInterval, nil
	}
	// The parts of one object can span several chunks, and are due together only if added together.
	var garbage []*candidate
	defer func() { f.collector.addCandidates(ctx, garbage) }()
	for names := range slices.Chunk(f.takeChangedNames(), maxBatchObjects) {
		step := f.BeginStep(ctx)
		shards := ownedShards{}
		for _, name := range names {
			if err := f.listOwnedShards(name, shards); err != nil {
				return 0, err
			}
		}
		garbage = append(garbage, f.findGarbage(ctx, shards)...)
		step.Throttle()
		if len(garbage) >= maxBatchExtents {
			f.collector.addCandidates(ctx, garbage)
			garbage = nil
		}
	}
	return searchInterval, nil
}

// listOwnedShards adds the shards that an earlier revision of a record may have
// referenced: its own and, for an object, those of its parts.
func (f *Finder) listOwnedShards(name string, shards ownedShards) error {
	objectName, _ := f.FindObjectName(name)
	listFrom := func(start string, matches func(parent string) bool) error {
		return f.Store.ScanExtentParents(start, func(parent string, id disk.ExtentID) bool {
			isMatch := matches(parent)
			if isMatch {
				shards.add(objectName, parent, id)
			}
			return isMatch
		})
	}
	if err := listFrom(name, func(parent string) bool { return parent == name }); err != nil || name != objectName {
		return err
	}
	parsed, _ := recordname.Parse(name)
	prefix := recordname.FormatPartPrefix(parsed.Bucket, parsed.Key)
	return listFrom(prefix, func(parent string) bool { return strings.HasPrefix(parent, prefix) })
}

// RunScanStep looks for garbage in one page of the disk's shards.
func (f *Finder) RunScanStep(ctx context.Context) (time.Duration, error) {
	if !f.IsVoting() {
		return searchInterval, nil
	}
	var garbage []*candidate
	var delay time.Duration
	err := f.scan.VisitPage(ctx, func(startParent string) (string, error) {
		step := f.BeginStep(ctx)
		shards, nextParent, err := f.listShardPage(startParent, scanPageSize)
		if err != nil {
			return "", err
		}
		maps.DeleteFunc(shards, f.matchesPartCount)
		garbage = f.findGarbage(ctx, shards)
		delay = min(scanPauseFactor*step.MeasureCost(), scanInterval)
		return nextParent, nil
	})
	f.collector.addCandidates(ctx, garbage)
	if f.scan.IsBetweenPasses() {
		delay = scanInterval
	}
	return delay, err
}

// listShardPage returns the shards from startParent on, up to the first object after pageSize of them.
func (f *Finder) listShardPage(startParent string, pageSize int) (shards ownedShards, nextParent string, err error) {
	shards = ownedShards{}
	shardCount := 0
	err = f.Store.ScanExtentParents(startParent, func(parent string, id disk.ExtentID) bool {
		objectName, canOwnExtents := f.FindObjectName(parent)
		if shardCount >= pageSize && shards[objectName] == nil {
			nextParent = parent
		} else if canOwnExtents {
			shards.add(objectName, parent, id)
			shardCount++
		}
		return nextParent == ""
	})
	return shards, nextParent, err
}

// findGarbage returns those of shards that no local record references and that
// this disk, of all that hold the extent, collects.
func (f *Finder) findGarbage(ctx context.Context, shards ownedShards) []*candidate {
	f.keepUnreferenced(ctx, shards, nil)
	return f.selectCandidates(ctx, shards)
}

// unexaminedShards belong to objects with an unreadable record, so they may or may not be referenced.
type unexaminedShards struct {
	shards    ownedShards
	lastError error
}

// keepUnreferenced deletes from shards those that a local record references, or may reference.
// It adds the latter to unexamined, unless that is nil.
func (f *Finder) keepUnreferenced(ctx context.Context, shards ownedShards, unexamined *unexaminedShards) {
	for objectNames := range slices.Chunk(slices.Sorted(maps.Keys(shards)), local.ExtentMapBatchSize) {
		for index, extentMap := range f.ReadExtentMaps(ctx, objectNames) {
			name := objectNames[index]
			err := f.removeReferenced(ctx, name, extentMap, shards[name])
			if err == nil {
				continue
			}
			if unexamined != nil {
				unexamined.shards.addAll(ownedShards{name: shards[name]})
				unexamined.lastError = fmt.Errorf("read an extent map of record=%q: %w", name, err)
			}
			clear(shards[name])
		}
	}
}

// newCandidates returns a candidate for each of shards that the disk holds and the collector lacks.
func (f *Finder) newCandidates(shards ownedShards) (unreferenced []*candidate) {
	for objectName, parents := range shards {
		for id := range parents {
			if f.collector.isPending(id) {
				continue
			}
			// A shard whose data is lost or unreadable still has a parent, and an entry to remove.
			if info, _ := f.Store.StatExtent(id); len(info.Parent) > 0 {
				unreferenced = append(unreferenced, &candidate{ExtentInfo: info, objectName: objectName})
			}
		}
	}
	return unreferenced
}

// selectCandidates returns those of shards that this disk, of all that hold the extent, collects.
func (f *Finder) selectCandidates(ctx context.Context, shards ownedShards) (garbage []*candidate) {
	unreferenced := f.newCandidates(shards)
	// Placeholders count, or a disk that holds one would elect itself in addition to the first disk with a shard.
	holders := f.Extents.LocateEntries(ctx, f.Set.Index, listIDs(unreferenced))
	for index, c := range unreferenced {
		if f.isCollector(c.objectName, holders[index]) {
			garbage = append(garbage, c)
		}
	}
	return garbage
}

// matchesPartCount spares a multipart object without garbage the read of its extent map, which would cost
// each disk of the set several seeks on other disks in every scan.
func (f *Finder) matchesPartCount(objectName string, parents map[disk.ExtentID]string) bool {
	revisions, err := f.Store.Get(objectName)
	if err != nil || len(revisions) != 1 {
		return false
	}
	value, err := record.ParseValue(revisions[0])
	if err != nil || !reference.MatchesPartCount(value, maps.Keys(parents)) {
		return false
	}
	// Transcoding leaves one such list under the parts' names and one under the object's, which may be on different pages.
	all := ownedShards{}
	return f.listOwnedShards(objectName, all) == nil && len(all[objectName]) == len(parents)
}

// removeReferenced deletes from parents the extents that the local records of the
// object or of their parents reference. After an error, any of the others may be referenced too.
func (f *Finder) removeReferenced(ctx context.Context, objectName string, objectExtentMap local.ExtentMap, parents map[disk.ExtentID]string) error {
	if objectExtentMap.Err != nil {
		return objectExtentMap.Err
	}
	for _, e := range objectExtentMap.Extents {
		delete(parents, e.ID)
	}
	if err := f.removeReferencedByVersions(ctx, objectName, parents); err != nil {
		return err
	}
	partNames := slices.DeleteFunc(slices.Collect(maps.Values(parents)), func(parent string) bool { return parent == objectName })
	for _, extentMap := range f.ReadExtentMaps(ctx, local.RemoveDuplicates(partNames)) {
		if extentMap.Err != nil {
			return extentMap.Err
		}
		for _, e := range extentMap.Extents {
			// A collector that crashed may have left a quarantine, which fails the completion
			// of an upload. The next collector finds the reference and removes the quarantine.
			if !f.isQuarantined(e.ID) {
				delete(parents, e.ID)
			}
		}
	}
	return nil
}

// removeReferencedByVersions deletes from parents the extents that the local rows of the object reference.
func (f *Finder) removeReferencedByVersions(ctx context.Context, objectName string, parents map[disk.ExtentID]string) error {
	for rowNames := range slices.Chunk(f.ListVersionRows(objectName, slices.Collect(maps.Keys(parents))), local.ExtentMapBatchSize) {
		for _, extentMap := range f.ReadExtentMaps(ctx, rowNames) {
			if extentMap.Err != nil {
				return extentMap.Err
			}
			for _, e := range extentMap.Extents {
				delete(parents, e.ID)
			}
		}
	}
	return nil
}

func (f *Finder) isQuarantined(id disk.ExtentID) bool {
	info, err := f.Store.StatExtent(id)
	return err == nil && info.Quarantined
}
