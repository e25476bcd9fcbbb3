package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/kv/record"
)

const (
	// allSets is a valid set argument of writeScope and runInScope.
	allSets = -1
	// maxFallbackSetCount bounds the further sets that findBucketInAnySet tries.
	maxFallbackSetCount = 3
)

func locateScope(bucket string, set int) record.Key {
	return record.Key{Set: set, Name: record.ScopeName(bucket)}
}

// writeScope copies the main record to the scope record of set, unless that has a
// higher epoch. An equal epoch is written again, for disks that missed it.
func (s *Service) writeScope(ctx context.Context, name string, set int, bucket bucketRecord) error {
	if set == allSets {
		sets := s.layout.Current().ListServingSets()
		return cmp.Or(runConcurrently(len(sets), func(index int) error { return s.writeScope(ctx, name, sets[index], bucket) })...)
	}
	key := locateScope(name, set)
	return retryOnConflict(ctx, func() error {
		scope, err := s.readBucketRecord(ctx, key)
		if err != nil || scope.epoch > bucket.epoch {
			return err
		}
		// A write that failed in the earlier bucket may be on a few disks, where recovery would find it.
		followsDeletedBucket := scope.revision != "" && scope.generation != bucket.generation
		write := record.Write{ETag: newRevision(), Meta: bucket.encodeMeta(), ResetsScope: followsDeletedBucket}
		err = s.writeIfRevision(ctx, key, scope.revision, write)
		if errors.Is(err, errConflict) && scope.epoch == bucket.epoch {
			return nil // Another request has just written this epoch or a higher one.
		}
		return err
	})
}

// openScope opens the scope of an existing bucket, or returns ErrNoSuchBucket.
func (s *Service) openScope(ctx context.Context, name string, set int) error {
	return retryOnConflict(ctx, func() error {
		bucket, err := s.readActiveBucket(ctx, name)
		if err != nil {
			return err
		}
		return s.writeScope(ctx, name, set, bucket)
	})
}

// newScopeOpener returns the record.Write.OpenScope function of one write.
func (s *Service) newScopeOpener(name string, set int) func(context.Context) error {
	attemptCount := 0
	return func(ctx context.Context) error {
		attemptCount++
		if attemptCount > maxAttemptCount {
			return ErrOperationAborted
		}
		return s.openScope(ctx, name, set)
	}
}

// runInScope runs an operation on object records. If the disks refuse it because
// the scope is closed, runInScope opens the scope and repeats it, or returns ErrNoSuchBucket.
func (s *Service) runInScope(ctx context.Context, name string, set int, operation func() error) error {
	if err := operation(); !errors.Is(err, record.ErrScopeClosed) {
		return err
	}
	return retryOnConflict(ctx, func() error {
		err := s.openScope(ctx, name, set)
		if err != nil {
			return err
		}
		if err = operation(); errors.Is(err, record.ErrScopeClosed) {
			return fmt.Errorf("%w: %v", errConflict, err)
		}
		return err
	})
}

// RecoverRecord commits or supersedes the unmarked versions of key. If an interrupted
// DeleteBucket has left their scope closed, it first ends that deletion, as a client's write would.
func (s *Service) RecoverRecord(ctx context.Context, key record.Key) error {
	return s.runInScope(ctx, key.Scope(), key.Set, func() error {
		_, err := s.records.Rewrite(ctx, key)
		return err
	})
}

// findBucket checks that a bucket exists. An open scope proves that, so the check
// normally depends on set alone.
func (s *Service) findBucket(ctx context.Context, name string, set int) (bucketIdentity, error) {
	if !hasBucketSyntax(name) {
		return bucketIdentity{}, ErrNoSuchBucket
	}
	bucket, err := s.readBucketRecord(ctx, locateScope(name, set))
	if err == nil && bucket.state != bucketActive {
		bucket, err = s.readBucket(ctx, name)
	}
	return bucket.bucketIdentity, err
}

// findBucketInAnySet checks that a bucket exists, from its main record or, if that
// is unavailable, from an open scope.
func (s *Service) findBucketInAnySet(ctx context.Context, name string) (bucketIdentity, error) {
	bucket, err := s.readBucket(ctx, name)
	if !errors.Is(err, record.ErrUnavailable) {
		return bucket.bucketIdentity, err
	}
	sets := s.layout.Current().ListServingSets()
	mainIndex := slices.Index(sets, s.locateBucket(name).Set)
	for distance := 1; distance <= min(maxFallbackSetCount, len(sets)-1); distance++ {
		scope, scopeErr := s.readBucketRecord(ctx, locateScope(name, sets[(mainIndex+distance)%len(sets)]))
		if scopeErr == nil && scope.state == bucketActive {
			return scope.bucketIdentity, nil
		}
	}
	return bucketIdentity{}, err
}
