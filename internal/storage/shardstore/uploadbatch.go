package shardstore

import (
	"context"
	"time"

	"skerry/internal/format/revisioned"
	"skerry/internal/storage/scheduler"
)

// trackUpload makes WaitForUpload wait for id until finish is called.
func (s *Store) trackUpload(id ExtentID) (finish func()) {
	done := make(chan struct{})
	s.uploads.Store(id, done)
	return func() {
		s.uploads.CompareAndDelete(id, done)
		close(done)
	}
}

// WaitForUpload returns once no upload is storing the whole shard id, or ctx ends. An upload does not wait for
// its slowest disk, so the record can arrive there while the shard still waits for its flush.
func (s *Store) WaitForUpload(ctx context.Context, id ExtentID) {
	if done, found := s.uploads.Load(id); found {
		select {
		case <-done.(chan struct{}):
		case <-ctx.Done():
		}
	}
}

// observeUpload notes the arrival of a whole shard, and returns how long it waits for others.
func (s *Store) observeUpload(priority scheduler.Class) (flushDelay time.Duration) {
	if priority != scheduler.Bulk || !s.volume.IsRotating() {
		return 0
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cadence.ObserveArrival(now)
	return s.cadence.ComputeFlushDelay(now)
}

// ObserveAwaitedPut implements tablestore.Options.ObserveAwaitedPut. It delays the commit of a record that belongs
// to a batch of uploads. Any earlier commit includes the record, so a disk with small writes delays nothing.
func (s *Store) ObserveAwaitedPut(flags revisioned.Flags) (commitDelay time.Duration) {
	if flags&revisioned.HasExtents == 0 {
		s.hasSmallWrites.Store(true)
	}
	if !isBatchedRecord(flags) || !s.log.CommitsToRotatingDisk() {
		return 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cadence.ComputeCommitDelay(time.Now())
}

// isBatchedRecord selects the records of uploads, and the tombstones that garbage collection rewrites.
func isBatchedRecord(flags revisioned.Flags) bool {
	const rewrittenTombstone = revisioned.Tombstone | revisioned.Essential
	return flags&revisioned.HasExtents != 0 || flags&rewrittenTombstone == rewrittenTombstone
}

// expectRewrites follows the quarantine of shardCount shards, whose records garbage collection rewrites next.
func (s *Store) expectRewrites(shardCount int) {
	const minBatchedRewrites = 8
	if shardCount < minBatchedRewrites {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cadence.StartBatching(time.Now())
}
