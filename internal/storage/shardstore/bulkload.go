package shardstore

import (
	"skerry/internal/storage/container"
)

// EncodeLoadedExtent returns the record header of a shard for tablestore.BulkLoader. The shard is in the
// log if containerRange is empty.
func EncodeLoadedExtent(info ExtentInfo, containerRange container.Range) []byte {
	stored := storedExtent{ExtentInfo: info, placement: placedInLog, containerRange: containerRange}
	if containerRange.Size > 0 {
		stored.placement = placedInContainer
	}
	return stored.encodeHeader()
}
