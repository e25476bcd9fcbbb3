package repair

import (
	"cmp"
	"context"

	"skerry/internal/extent"
	"skerry/internal/maintenance/local"
	"skerry/internal/storage/disk"
)

// maxCachedExtents covers the extent maps of several dozen uploads of 10,000 parts, which were
// written at the same time and therefore alternate on the disks.
const maxCachedExtents = 1 << 18

// extentMapCache finds the extent of a shard in the local records. A shard does not store its extent's
// size and code. A stale result only repairs garbage or skips a shard, which later passes correct.
// It is not safe for concurrent use.
type extentMapCache struct {
	disk     *local.Disk
	isLoaded map[string]bool // by record name
	extents  map[disk.ExtentID]referencedExtent
}

type referencedExtent struct {
	extent.Extent
	isLastOfRecord bool
}

func newExtentMapCache(d *local.Disk) *extentMapCache {
	return &extentMapCache{disk: d, isLoaded: map[string]bool{}, extents: map[disk.ExtentID]referencedExtent{}}
}

// loadRecords reads the records that may reference shards, except those that it has read before.
func (c *extentMapCache) loadRecords(ctx context.Context, shards []disk.ExtentInfo) (err error) {
	if len(c.extents)+len(c.isLoaded) > maxCachedExtents {
		clear(c.extents)
		clear(c.isLoaded)
	}
	var names []string
	for _, shard := range shards {
		for _, name := range c.disk.ListReferrers(shard) {
			if _, isCached := c.extents[shard.ID]; !isCached && !c.isLoaded[name] {
				c.isLoaded[name] = true
				names = append(names, name)
			}
		}
	}
	for _, extentMap := range c.disk.ReadExtentMaps(ctx, names) {
		err = cmp.Or(err, extentMap.Err)
		for index, e := range extentMap.Extents {
			c.extents[e.ID] = referencedExtent{Extent: e, isLastOfRecord: index == len(extentMap.Extents)-1}
		}
	}
	return err
}

// inspectListedShards returns those of listed that are absent or corrupt, and the errors of those that it
// could not inspect. An extent that no local record references is garbage, or its record has yet to arrive.
func (r *Repairer) inspectListedShards(
	ctx context.Context, extentMaps *extentMapCache, listed []disk.ExtentInfo,
) (shards []*missingShard, failures map[disk.ExtentID]error) {
	failures = map[disk.ExtentID]error{}
	loadErr := extentMaps.loadRecords(ctx, listed)
	for _, info := range listed {
		e, isReferenced := extentMaps.extents[info.ID]
		if !isReferenced {
			failures[info.ID] = loadErr
			continue
		}
		shard, err := r.inspectShard(ctx, e.Extent, true)
		failures[info.ID] = err
		if shard != nil {
			shard.parent = info.Parent
			shard.completesObject = e.isLastOfRecord
			shards = append(shards, shard)
		}
	}
	return shards, failures
}
