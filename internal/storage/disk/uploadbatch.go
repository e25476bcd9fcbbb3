package disk

import "time"

// observeUpload notes the arrival of a whole shard, and returns how long it waits for others.
func (s *Store) observeUpload(priority Priority) (flushDelay time.Duration) {
	if priority != Bulk || !s.IsRotating() {
		return 0
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.containers.cadence.ObserveArrival(now)
	return s.containers.cadence.ComputeFlushDelay(now)
}

// tryDelayCommitLocked requests a later commit for a record with flags, if that belongs to a batch of
// uploads. Any earlier commit includes the record, so a disk with small writes delays nothing.
func (s *Store) tryDelayCommitLocked(flags Flags) bool {
	if !isBatchedRecord(flags) || !s.device.IsFileRotating(s.log.getActiveSegment().path) {
		return false
	}
	delay := s.containers.cadence.ComputeCommitDelay(time.Now())
	if delay == 0 {
		return false
	}
	time.AfterFunc(delay, func() { notify(s.commitSignal) })
	return true
}

// isBatchedRecord selects the records of uploads, and the tombstones that garbage collection rewrites.
func isBatchedRecord(flags Flags) bool {
	const rewrittenTombstone = Tombstone | Essential
	return flags&HasExtents != 0 || flags&rewrittenTombstone == rewrittenTombstone
}

// expectRewrites follows the fencing of shardCount shards, whose records garbage collection rewrites next.
func (s *Store) expectRewrites(shardCount int) {
	const minBatchedRewrites = 8
	if shardCount < minBatchedRewrites {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.containers.cadence.StartBatching(time.Now())
}
