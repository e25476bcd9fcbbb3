package reference

import (
	"iter"

	"skerry/internal/extent"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/storage/disk"
)

// MatchesPartCount reports whether value is a multipart object, and ids are as many extents of its
// upload as it has parts. It needs no Data. Every part but an empty last one has an extent, so on a
// disk that lacks no shard, all of ids are then referenced.
func MatchesPartCount(value record.Value, ids iter.Seq[disk.ExtentID]) bool {
	if !value.HasExtents {
		return false
	}
	stored, err := codec.DecodeObject(value)
	if err != nil || stored.FindPackRange() != nil {
		return false
	}
	count := 0
	for id := range ids {
		if extent.GetDataID(id) != stored.UploadDataID {
			return false
		}
		count++
	}
	return count == stored.PartCount
}
