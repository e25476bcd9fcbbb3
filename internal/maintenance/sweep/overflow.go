package sweep

import (
	"context"
	"time"

	"skerry/internal/kv/repairqueue"
)

const overflowPollInterval = 5 * time.Second

// RunOverflowStep verifies all extent shards if reads have found more corrupt ones than the repair queue holds.
func (s *Sweeper) RunOverflowStep(ctx context.Context) (time.Duration, error) {
	if !s.Queue.IsScanDue(repairqueue.CorruptShard) || !s.IsVoting() {
		return overflowPollInterval, nil
	}
	overflowCount := s.Queue.CountOverflows(repairqueue.CorruptShard)
	for current := (pass{stage: stageShards}); current.stage != stageDone; {
		if err := s.advancePass(ctx, &current); err != nil {
			return 0, err
		}
	}
	s.Queue.FinishScan(repairqueue.CorruptShard, overflowCount)
	return 0, nil
}
