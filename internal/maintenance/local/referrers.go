package local

import (
	"slices"

	"skerry/internal/extent"
	"skerry/internal/format/recordname"
	"skerry/internal/format/revisioned"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/storage/disk"
)

// ListReferrers returns the names of the records that may reference shard.
func (d *Disk) ListReferrers(shard disk.ExtentInfo) []string {
	objectName, canOwnExtents := d.FindObjectName(string(shard.Parent))
	if !canOwnExtents {
		return nil
	}
	return append(slices.Compact([]string{string(shard.Parent), objectName}), d.ListVersionRows(objectName, []disk.ExtentID{shard.ID})...)
}

// ListVersionRows returns the names of the local rows of an object's versions that may reference
// any of ids. It omits what it cannot read, which only delays a repair or makes a collector check.
func (d *Disk) ListVersionRows(objectName string, ids []disk.ExtentID) (rowNames []string) {
	if len(ids) == 0 {
		return nil
	}
	heads, _ := d.Store.Get(objectName)
	isVersioned := false
	for _, stored := range heads {
		if stored.Flags&revisioned.Versioned == 0 {
			continue
		}
		isVersioned = true
		if value, err := record.ParseValue(stored); err == nil && !value.Head.NullID.IsZero() {
			rowNames = append(rowNames, recordname.FormatVersion(objectName, value.Head.NullID))
		}
	}
	if !isVersioned {
		return nil
	}
	dataIDs := make([]extent.DataID, len(ids))
	for index, id := range ids {
		dataIDs[index] = extent.GetDataID(id)
	}
	for _, dataID := range RemoveDuplicates(dataIDs) {
		prefix := recordname.FormatRowPrefix(recordname.KindDataReference, objectName) + string(dataID[:])
		_ = d.Store.Scan(prefix, message.ComputePrefixEnd(prefix), func(name string, revisions []revisioned.Record) (string, bool) {
			if parsed, _ := recordname.Parse(name); revisions[len(revisions)-1].Flags&revisioned.Tombstone == 0 {
				rowNames = append(rowNames, recordname.FormatVersion(objectName, parsed.VersionID))
			}
			return "", true
		})
	}
	slices.Sort(rowNames)
	return slices.Compact(rowNames)
}

// FindStrayRow returns the row that a failed commit has left of the current version of a record. The usage
// counts that version twice until the row is stored again. The row of a commit in flight costs only a rewrite.
func (d *Disk) FindStrayRow(name string, revisions []revisioned.Record) (rowName string, isStray bool) {
	const committedHead = revisioned.Versioned | revisioned.Marked
	if len(revisions) != 1 || revisions[0].Flags&committedHead != committedHead || recordname.IsRow(name) {
		return "", false
	}
	value, err := record.ParseValue(revisions[0])
	if err != nil || value.Version.ID.IsZero() || value.Head.IsCurrentInRow {
		return "", false
	}
	rowName = recordname.FormatVersion(name, value.Version.ID)
	rows, _ := d.Store.Get(rowName)
	return rowName, len(rows) > 0
}
