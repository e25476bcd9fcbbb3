package repairqueue

import (
	"slices"

	"skerry/internal/storage/disk"
)

// maxSelectedIDs bounds one entry. A larger Selection becomes one of all shards.
const maxSelectedIDs = 32

// Selection is a subset of a record's extent shards. The zero value is empty.
type Selection struct {
	IDs         []disk.ExtentID
	IncludesAll bool
}

// SelectOne returns the Selection of the shard of id.
func SelectOne(id disk.ExtentID) Selection { return Selection{IDs: []disk.ExtentID{id}} }

// Contains reports whether the shard of id is selected.
func (s Selection) Contains(id disk.ExtentID) bool {
	return s.IncludesAll || slices.Contains(s.IDs, id)
}

func (s Selection) listAddedIDs(other Selection) []disk.ExtentID {
	return slices.DeleteFunc(slices.Clone(other.IDs), s.Contains)
}

func (s Selection) covers(other Selection) bool {
	return s.IncludesAll || !other.IncludesAll && len(s.listAddedIDs(other)) == 0
}

// merge returns the union, which shares no memory with s or other.
func (s Selection) merge(other Selection) Selection {
	ids := slices.Concat(s.IDs, s.listAddedIDs(other))
	if s.IncludesAll || other.IncludesAll || len(ids) > maxSelectedIDs {
		return Selection{IncludesAll: true}
	}
	return Selection{IDs: ids}
}
