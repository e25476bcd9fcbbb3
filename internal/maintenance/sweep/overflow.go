package sweep

import (
	"context"
	"errors"
	"time"

	"skerry/internal/kv/repairqueue"
)

const overflowPollInterval = 5 * time.Second

// RunOverflowStep verifies all inline or extent shards if reads have found more corrupt ones than the repair queue holds.
func (s *Sweeper) RunOverflowStep(ctx context.Context) (time.Duration, error) {
	if !s.IsVoting() {
		return overflowPollInterval, nil
	}
	inlineErr := s.verifyAfterOverflow(ctx, repairqueue.CorruptInlineShard, stageLog)
	extentErr := s.verifyAfterOverflow(ctx, repairqueue.CorruptShard, stageShards)
	return overflowPollInterval, errors.Join(inlineErr, extentErr)
}

func (s *Sweeper) verifyAfterOverflow(ctx context.Context, kind repairqueue.Kind, selected stage) error {
	if !s.Queue.IsScanDue(kind) {
		return nil
	}
	overflowCount := s.Queue.CountOverflows(kind)
	for current := (pass{stage: selected}); current.stage == selected; {
		if err := s.advancePass(ctx, &current); err != nil {
			return err
		}
	}
	s.Queue.FinishScan(kind, overflowCount)
	return nil
}
