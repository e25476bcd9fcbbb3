package shardstore

import (
	"bytes"
	"time"

	"skerry/internal/storage/scheduler"
)

// putPart appends the shard of a client that sends one part at a time, and writes it again with the last shard of its group.
func (s *Store) putPart(shard WholeShard) error {
	sequence, isBatched := shard.getSequence(), !s.isServingClients()
	s.mutex.Lock()
	isStaged, staged := s.staging.BeginWrite(sequence, int64(len(shard.Data)), isBatched && s.cadence.ComputeFlushDelay(time.Now()) > 0)
	if isStaged {
		s.staging.Stage(sequence, WholeShard{NewShard: shard.NewShard, Data: bytes.Clone(shard.Data)})
		shard.PartNumber = 0
	}
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.staging.EndWrite(sequence)
	}()
	var shards []WholeShard
	for _, earlier := range staged {
		if source, err := s.getExtent(earlier.ID); err == nil {
			earlier.Parent, earlier.source = source.Parent, &source
			shards = append(shards, earlier)
		}
	}
	return s.putShards(scheduler.Bulk, append(shards, shard))
}
