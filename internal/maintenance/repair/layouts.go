package repair

import (
	"context"

	"skerry/internal/extent"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

// maxCachedExtents covers the layouts of several dozen uploads of 10,000 parts, which were
// written at the same time and therefore alternate on the disks.
const maxCachedExtents = 1 << 18

// layoutCache finds the extent of a shard in the local records. A shard does not store its extent's
// size and code. A stale result only repairs garbage or skips a shard, which later passes correct.
// It is not safe for concurrent use.
type layoutCache struct {
	disk     *local.Disk
	isLoaded map[string]bool // by record name
	extents  map[disk.ExtentID]referencedExtent
}

type referencedExtent struct {
	extent.Extent
	isLastOfRecord bool
}

func newLayoutCache(d *local.Disk) *layoutCache {
	return &layoutCache{disk: d, isLoaded: map[string]bool{}, extents: map[disk.ExtentID]referencedExtent{}}
}

// findExtent reports false if no readable local record references the shard.
func (c *layoutCache) findExtent(ctx context.Context, shard disk.ExtentInfo) (e referencedExtent, found bool) {
	if len(c.extents)+len(c.isLoaded) > maxCachedExtents {
		clear(c.extents)
		clear(c.isLoaded)
	}
	for _, name := range c.disk.ListReferrers(shard.Owner) {
		if _, isCached := c.extents[shard.ID]; !isCached && !c.isLoaded[name] {
			c.loadRecord(ctx, name)
		}
	}
	e, found = c.extents[shard.ID]
	return e, found
}

func (c *layoutCache) loadRecord(ctx context.Context, name string) {
	extents, _ := c.disk.ListExtents(ctx, name) // The pass in record order reports the error.
	for index, e := range extents {
		c.extents[e.ID] = referencedExtent{Extent: e, isLastOfRecord: index == len(extents)-1}
	}
	c.isLoaded[name] = true
}
