package object

import (
	"time"

	"skerry/internal/format"
)

// findUntimedChangeLimit returns the time of set until which tags may have changed without a record of when, or the zero Time.
// Changes left no time before format.Version4, which a cluster must have reached before this release starts in it.
func (s *Store) findUntimedChangeLimit(set int) time.Time {
	if s.initialFormatVersion >= format.Version4 {
		return time.Time{}
	}
	return s.records.GetSetTime(set).Add(-time.Since(s.createdAt))
}
