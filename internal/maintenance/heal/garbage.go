package heal

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"skerry/internal/base/wire"
	"skerry/internal/cluster/quorum"
	"skerry/internal/object"
	"skerry/internal/storage/disk"
)

const (
	garbageScanStateName = "heal/garbage"
	// searchInterval lets the changes of a hot key share one lookup.
	searchInterval = 5 * time.Second
	// maxChangedNames bounds memory. The scan finds the garbage of dropped names.
	maxChangedNames = 1 << 16
	// garbageScanPageSize is the number of shards after which a page of the scan
	// ends at the next object.
	garbageScanPageSize = 512
	// garbageScanPauseFactor limits the scan to 0.5% of the time.
	garbageScanPauseFactor = 200
	// garbageScanInterval is the pause between two scans, and the longest within one.
	garbageScanInterval = 2 * time.Minute
)

// garbageFinder passes the collector the local shards that no local record
// references. It looks at the extents of each changed record, and slowly scans
// all extents for those that a crash or a failed upload left behind.
type garbageFinder struct {
	*localDisk
	collector *collector
	nextOwner string // position of the scan

	mutex        sync.Mutex
	changedNames map[string]bool
}

func newGarbageFinder(c *collector) *garbageFinder {
	return &garbageFinder{
		localDisk: c.localDisk, collector: c, changedNames: map[string]bool{},
		nextOwner: loadState(c.store, garbageScanStateName, (*wire.Decoder).Text),
	}
}

// isCollector reports whether this disk is the one among candidates that collects
// the garbage of an object. Disks that disagree repeat or delay work, which is safe.
func (g *garbageFinder) isCollector(objectName string, candidates quorum.Mask) bool {
	diskCount := g.Topology.Geometry.DiskCount
	position := int(xxh3.HashString(objectName) % uint64(diskCount))
	for position != g.position && !candidates.Has(position) {
		position = (position + 1) % diskCount
	}
	return position == g.position
}

// observeChanges notes the changed records whose garbage this disk collects.
func (g *garbageFinder) observeChanges(changes []disk.Change) {
	responsive := g.Replicas.Sets()[g.set].ResponsivePositions()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, change := range changes {
		objectName, canOwnExtents := g.findObjectName(change.Key)
		if canOwnExtents && len(g.changedNames) < maxChangedNames && g.isCollector(objectName, responsive) {
			g.changedNames[change.Key] = true
		}
	}
}

func (g *garbageFinder) takeChangedNames() []string {
	g.mutex.Lock()
	changedNames := g.changedNames
	g.changedNames = map[string]bool{}
	g.mutex.Unlock()
	return slices.Sorted(maps.Keys(changedNames))
}

// ownedShards maps the name of an object to the owner of each of its local shards.
type ownedShards map[string]map[disk.ExtentID]string

func (o ownedShards) add(objectName, owner string, id disk.ExtentID) {
	if o[objectName] == nil {
		o[objectName] = map[disk.ExtentID]string{}
	}
	o[objectName][id] = owner
}

func (g *garbageFinder) runChangesStep(ctx context.Context) (time.Duration, error) {
	if !g.isVoting() {
		return searchInterval, nil
	}
	for names := range slices.Chunk(g.takeChangedNames(), repairBatchSize) {
		startTime, shards := time.Now(), ownedShards{}
		for _, name := range names {
			if err := g.listOwnedShards(name, shards); err != nil {
				return 0, err
			}
		}
		garbage, err := g.findGarbage(ctx, shards)
		if err != nil {
			return 0, err
		}
		g.throttleSince(ctx, startTime)
		g.collector.addCandidates(ctx, garbage)
	}
	return searchInterval, nil
}

// listOwnedShards adds the shards that an earlier version of a record may have
// referenced: its own and, for an object, those of its parts.
func (g *garbageFinder) listOwnedShards(name string, shards ownedShards) error {
	objectName, _ := g.findObjectName(name)
	listFrom := func(start string, matches func(owner string) bool) error {
		return g.store.ScanExtentOwners(start, func(owner string, id disk.ExtentID) bool {
			isMatch := matches(owner)
			if isMatch {
				shards.add(objectName, owner, id)
			}
			return isMatch
		})
	}
	if err := listFrom(name, func(owner string) bool { return owner == name }); err != nil || name != objectName {
		return err
	}
	parsed, _ := object.ParseName(name)
	prefix := object.FormatPartPrefix(parsed.Bucket, parsed.Key)
	return listFrom(prefix, func(owner string) bool { return strings.HasPrefix(owner, prefix) })
}

func (g *garbageFinder) runScanStep(ctx context.Context) (time.Duration, error) {
	if !g.isVoting() {
		return searchInterval, nil
	}
	startTime, shards, shardCount, nextOwner := time.Now(), ownedShards{}, 0, ""
	err := g.store.ScanExtentOwners(g.nextOwner, func(owner string, id disk.ExtentID) bool {
		objectName, canOwnExtents := g.findObjectName(owner)
		if shardCount >= garbageScanPageSize && shards[objectName] == nil {
			nextOwner = owner
		} else if canOwnExtents {
			shards.add(objectName, owner, id)
			shardCount++
		}
		return nextOwner == ""
	})
	if err != nil {
		return 0, err
	}
	garbage, err := g.findGarbage(ctx, shards)
	if err != nil {
		return 0, err
	}
	delay := min(garbageScanPauseFactor*time.Since(startTime), garbageScanInterval)
	g.collector.addCandidates(ctx, garbage)
	if nextOwner == "" {
		delay = garbageScanInterval
	}
	if nextOwner == g.nextOwner {
		return delay, nil
	}
	g.nextOwner = nextOwner
	return delay, g.saveState(garbageScanStateName, wire.AppendString(nil, nextOwner))
}

// findGarbage returns those of shards that no local record references and that
// this disk, of all that hold the extent, collects.
func (g *garbageFinder) findGarbage(ctx context.Context, shards ownedShards) (garbage []*candidate, err error) {
	var unreferenced []*candidate
	for objectName, owners := range shards {
		g.removeReferenced(ctx, objectName, owners)
		for id := range owners {
			if g.collector.isPending(id) {
				continue
			}
			// A shard whose file is lost still has an owner, and an entry to remove.
			info, err := g.store.StatExtent(id)
			if err != nil && !errors.Is(err, disk.ErrNotFound) {
				return nil, err
			} else if len(info.Owner) > 0 {
				unreferenced = append(unreferenced, &candidate{ExtentInfo: info, objectName: objectName})
			}
		}
	}
	holders, _ := g.Extents.Locate(ctx, g.set, listIDs(unreferenced))
	for index, c := range unreferenced {
		if g.isCollector(c.objectName, holders[index]) {
			garbage = append(garbage, c)
		}
	}
	return garbage, nil
}

// removeReferenced deletes from owners the extents that the local records of the
// object or of their owners reference, and all of them if a record is unreadable.
func (g *garbageFinder) removeReferenced(ctx context.Context, objectName string, owners map[disk.ExtentID]string) {
	names := removeDuplicates(slices.AppendSeq([]string{objectName}, maps.Values(owners)))
	for ; len(names) > 0 && len(owners) > 0; names = names[1:] {
		extents, err := g.listExtents(ctx, names[0])
		if err != nil {
			clear(owners)
		}
		for _, e := range extents {
			// A collector that crashed may have left a fence, which fails the completion
			// of an upload. The next collector finds the reference and removes the fence.
			if names[0] == objectName || !g.isFenced(e.ID) {
				delete(owners, e.ID)
			}
		}
	}
}

func (g *garbageFinder) isFenced(id disk.ExtentID) bool {
	info, err := g.store.StatExtent(id)
	return err == nil && info.Fenced
}
