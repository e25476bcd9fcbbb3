package shardstore

import (
	"time"

	"skerry/internal/storage/scheduler"
)

const (
	MinBatchedExtentSize = minBatchedExtentSize
	ReclaimInterval      = reclaimInterval
)

func (s *Store) ObserveUpload(priority scheduler.Class) time.Duration {
	return s.observeUpload(priority)
}
