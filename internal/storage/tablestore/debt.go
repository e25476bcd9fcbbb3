package tablestore

import "skerry/internal/storage/volume"

// minToleratedSegments keeps a small log from slowing writes for garbage that a single round of compaction frees.
const minToleratedSegments = 32

// GetCompactionDebt returns 0 while compaction keeps up with the writes, and up to 1 as the log's garbage at the latest
// checkpoint exceeds its limit by once to twice a tolerance. That is as large as the live bytes, because garbage makes
// compaction cheaper and so bounds itself under most loads. It shrinks to a quarter of the free space, which garbage must not take.
func (s *Store) GetCompactionDebt() float64 {
	freeBytes := s.volume.GetAvailableLogSpace(volume.NewData)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	toleratedBytes := min(max(s.maxLogSize, minToleratedSegments*s.options.SegmentSize), max(freeBytes/4, s.options.SegmentSize))
	excessBytes := min(s.checkpointLogSize, s.log.GetSize()) - s.maxLogSize
	return min(max(float64(excessBytes)/float64(toleratedBytes)-1, 0), 1)
}
