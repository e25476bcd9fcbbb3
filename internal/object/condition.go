package object

import (
	"context"
	"errors"

	"skerry/internal/kv/intent"
	"skerry/internal/kv/record"
	"skerry/internal/object/reference"
)

// waitForCondition precedes the write of extents for target, and fails if a linearizable read contradicts its condition.
// While another write with that condition runs, it waits for the outcome. The caller must call endIntent after its commit.
func (s *Store) waitForCondition(ctx context.Context, target reference.Target, sizeBytes int64) (endIntent func(), err error) {
	// Only the holder can tell record.ErrOverwritten from another failure of IfRevision.
	if target.Condition == (record.Condition{}) || !target.Condition.IfRevision.IsZero() {
		return func() {}, nil
	}
	waitContext, cancel := context.WithTimeout(ctx, intent.Lifetime)
	defer cancel()
	for endIntent == nil {
		endIntent = s.records.Intents.Declare(waitContext, target.Key, target.Condition, max(sizeBytes, MaxInlineBytes))
		if err := s.checkCondition(ctx, target); err != nil {
			if endIntent != nil {
				endIntent()
			}
			return nil, err
		}
	}
	return endIntent, nil
}

func (s *Store) checkCondition(ctx context.Context, target reference.Target) error {
	return s.buckets.RunInScope(ctx, target.Bucket, target.GetObjectKey(), func() error {
		value, err := s.records.Get(ctx, target.Key, false)
		if err != nil && !errors.Is(err, record.ErrNotFound) {
			return err
		}
		return target.Condition.Check(&record.State{Value: value, Exists: err == nil})
	})
}
