package repair

import (
	"cmp"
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

// loadRecords reads the records that may reference shards, except those that it has read before.
func (c *layoutCache) loadRecords(ctx context.Context, shards []disk.ExtentInfo) (err error) {
	if len(c.extents)+len(c.isLoaded) > maxCachedExtents {
		clear(c.extents)
		clear(c.isLoaded)
	}
	var names []string
	for _, shard := range shards {
		for _, name := range c.disk.ListReferrers(shard.Owner) {
			if _, isCached := c.extents[shard.ID]; !isCached && !c.isLoaded[name] {
				c.isLoaded[name] = true
				names = append(names, name)
			}
		}
	}
	for _, layout := range c.disk.ReadLayouts(ctx, names) {
		err = cmp.Or(err, layout.Err)
		for index, e := range layout.Extents {
			c.extents[e.ID] = referencedExtent{Extent: e, isLastOfRecord: index == len(layout.Extents)-1}
		}
	}
	return err
}

// inspectListedShards returns those of listed that are absent or corrupt, and the errors of those that it
// could not inspect. An extent that no local record references is garbage, or its record has yet to arrive.
func (r *Repairer) inspectListedShards(
	ctx context.Context, layouts *layoutCache, listed []disk.ExtentInfo,
) (shards []*missingShard, failures map[disk.ExtentID]error) {
	failures = map[disk.ExtentID]error{}
	loadErr := layouts.loadRecords(ctx, listed)
	for _, info := range listed {
		e, isReferenced := layouts.extents[info.ID]
		if !isReferenced {
			failures[info.ID] = loadErr
			continue
		}
		shard, err := r.inspectShard(ctx, e.Extent, true)
		failures[info.ID] = err
		if shard != nil {
			shard.owner = info.Owner
			shard.completesObject = e.isLastOfRecord
			shards = append(shards, shard)
		}
	}
	return shards, failures
}
