package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
)

// maxFallbackSetCount bounds the further sets that findBucketInAnySet tries.
const maxFallbackSetCount = 3

// allKeys is a key argument that selects the scopes of all sets. No object has this key.
const allKeys = ""

func locateScope(bucket string, set int) record.Key {
	return record.Key{Set: set, Name: recordname.FormatScope(bucket)}
}

// listScopeSets returns the sets whose scopes an operation on key may need. An unmarked
// version is imported only from an open scope, like the recovery that it replaces.
func (s *Service) listScopeSets(bucket, key string) []int {
	if key == allKeys {
		return s.layout.Current().ListServingSets()
	}
	return s.listKeySets(bucket, key)
}

// writeScopes requires that sets were listed before an open bucket was read or written. A later deletion
// then knows all of them. Otherwise a delayed call could open the scope of a deleted bucket in a new set.
func (s *Service) writeScopes(ctx context.Context, name string, sets []int, bucket bucketRecord) error {
	return cmp.Or(runConcurrently(len(sets), func(index int) error { return s.writeScope(ctx, name, sets[index], bucket) })...)
}

// writeScope copies the main record to the scope record of set, unless that has a
// higher epoch. An equal epoch is written again, for disks that missed it.
func (s *Service) writeScope(ctx context.Context, name string, set int, bucket bucketRecord) error {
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
func (s *Service) openScope(ctx context.Context, name, key string) error {
	return retryOnConflict(ctx, func() error {
		sets := s.listScopeSets(name, key)
		bucket, err := s.readActiveBucket(ctx, name)
		if err != nil {
			return err
		}
		return s.writeScopes(ctx, name, sets, bucket)
	})
}

// newScopeOpener returns the record.Write.OpenScope function of one write.
func (s *Service) newScopeOpener(name, key string) func(context.Context) error {
	attemptCount := 0
	return func(ctx context.Context) error {
		attemptCount++
		if attemptCount > maxAttemptCount {
			return ErrOperationAborted
		}
		return s.openScope(ctx, name, key)
	}
}

// runInScope runs an operation on the object record of key. If the disks refuse it because
// the scope is closed, runInScope opens the scope and repeats it, or returns ErrNoSuchBucket.
func (s *Service) runInScope(ctx context.Context, name, key string, operation func() error) error {
	if err := operation(); !errors.Is(err, record.ErrScopeClosed) {
		return err
	}
	return retryOnConflict(ctx, func() error {
		err := s.openScope(ctx, name, key)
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
	_, err := s.rewriteRecord(ctx, key)
	return err
}

// rewriteRecord is kv.Service.Rewrite, and opens the scope of key if that is necessary.
func (s *Service) rewriteRecord(ctx context.Context, key record.Key) (value record.Value, err error) {
	name, _ := recordname.Parse(key.Name)
	err = s.runInScope(ctx, name.Bucket, name.Key, func() (err error) {
		value, err = s.records.Rewrite(ctx, key)
		return err
	})
	return value, err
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
