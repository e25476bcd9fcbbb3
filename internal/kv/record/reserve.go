package record

import (
	"skerry/internal/format/recordname"
)

// MayUseReserve reports whether w, a write of key, may use the reserve of a full disk. That holds
// for each step by which a full cluster gets space: adding servers, deleting objects, uploads and
// buckets, and setting rules and quotas. Such a record is small, and replaces one or is one per bucket.
func (w *Write) MayUseReserve(key Key) bool {
	if w.Delete || key.Name == recordname.Layout || key.Name == recordname.KeyTable {
		return true
	}
	name, isBucketRecord := recordname.Parse(key.Name)
	if !isBucketRecord {
		return false
	}
	switch name.Kind {
	case recordname.KindObject, recordname.KindPart:
		return false
	case recordname.KindBucket, recordname.KindUpload:
		replacesRecord := w.Condition.IfMatch != ""
		return replacesRecord
	default:
		return true
	}
}
