package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// maxFallbackSetCount bounds the further sets that FindBucketInAnySet tries.
const maxFallbackSetCount = 3

// AllKeys is a key argument that selects the scopes of all sets. No object has this key.
const AllKeys = ""

func locateScope(bucket string, set int) record.Key {
	return record.Key{Set: set, Name: recordname.FormatScope(bucket)}
}

// listScopeSets returns the sets whose scopes an operation on key may need. An unmarked
// revision is imported only from an open scope, like the recovery that it replaces.
func (c *Catalog) listScopeSets(bucket, key string) []int {
	if key == AllKeys {
		return c.layout.Current().ListServingSets()
	}
	return codec.ListKeySets(c.layout.Current(), bucket, key)
}

// writeScopes requires that sets were listed before an open bucket was read or written. A later deletion
// then knows all of them. Otherwise a delayed call could open the scope of a deleted bucket in a new set.
func (c *Catalog) writeScopes(ctx context.Context, name string, sets []int, bucket codec.BucketRecord) error {
	return cmp.Or(recordio.RunConcurrently(len(sets), func(index int) error { return c.writeScope(ctx, name, sets[index], bucket) })...)
}

// writeScope copies the main record to the scope record of set, unless that has a
// higher epoch. An equal epoch is written again, for disks that missed it.
func (c *Catalog) writeScope(ctx context.Context, name string, set int, bucket codec.BucketRecord) error {
	key := locateScope(name, set)
	return recordio.RetryOnConflict(ctx, func() error {
		scope, err := c.readBucketRecord(ctx, key)
		if err != nil || scope.Epoch > bucket.Epoch {
			return err
		}
		// A write that failed in the earlier bucket may be on a few disks, where recovery would find it.
		followsDeletedBucket := scope.Revision != "" && scope.Generation != bucket.Generation
		write := record.Write{ETag: recordio.NewRevision(), Meta: bucket.EncodeMeta(), ResetsScope: followsDeletedBucket}
		err = recordio.WriteIfRevision(ctx, c.records, key, scope.Revision, write)
		if errors.Is(err, recordio.ErrConflict) && scope.Epoch == bucket.Epoch {
			return nil // Another request has just written this epoch or a higher one.
		}
		return err
	})
}

// openScope opens the scope of an existing bucket, or returns ErrNoSuchBucket.
func (c *Catalog) openScope(ctx context.Context, name, key string) error {
	return recordio.RetryOnConflict(ctx, func() error {
		sets := c.listScopeSets(name, key)
		bucket, err := c.readActiveBucket(ctx, name)
		if err != nil {
			return err
		}
		return c.writeScopes(ctx, name, sets, bucket)
	})
}

// NewScopeOpener returns the record.Write.OpenScope function of one write.
func (c *Catalog) NewScopeOpener(name, key string) func(context.Context) error {
	attemptCount := 0
	return func(ctx context.Context) error {
		attemptCount++
		if attemptCount > recordio.MaxAttemptCount {
			return s3error.ErrOperationAborted
		}
		return c.openScope(ctx, name, key)
	}
}

// RunInScope runs an operation on the object record of key. If the disks refuse it because
// the scope is closed, RunInScope opens the scope and repeats it, or returns ErrNoSuchBucket.
func (c *Catalog) RunInScope(ctx context.Context, name, key string, operation func() error) error {
	if err := operation(); !errors.Is(err, record.ErrScopeClosed) {
		return err
	}
	return recordio.RetryOnConflict(ctx, func() error {
		err := c.openScope(ctx, name, key)
		if err != nil {
			return err
		}
		if err = operation(); errors.Is(err, record.ErrScopeClosed) {
			return fmt.Errorf("%w: %v", recordio.ErrConflict, err)
		}
		return err
	})
}

// FindBucket checks that a bucket exists. An open scope proves that, so the check
// normally depends on set alone.
func (c *Catalog) FindBucket(ctx context.Context, name string, set int) (codec.BucketIdentity, error) {
	if !codec.HasBucketSyntax(name) {
		return codec.BucketIdentity{}, s3error.ErrNoSuchBucket
	}
	bucket, err := c.readScopeOrBucket(ctx, name, set)
	if bucket.Created.After(bucket.ModTime) {
		bucket.Created = bucket.ModTime // The clock of the creating server was ahead.
	}
	return bucket.BucketIdentity, err
}

// readScopeOrBucket returns the scope of set if that is open, and otherwise the main record.
func (c *Catalog) readScopeOrBucket(ctx context.Context, name string, set int) (codec.BucketRecord, error) {
	scope, err := c.readBucketRecord(ctx, locateScope(name, set))
	if err != nil || scope.State == codec.BucketActive {
		return scope, err
	}
	return c.readAndRememberBucket(ctx, name)
}

// FindBucketInAnySet checks that a bucket exists, from its main record or, if that
// is unavailable, from an open scope.
func (c *Catalog) FindBucketInAnySet(ctx context.Context, name string) (codec.BucketIdentity, error) {
	bucket, err := c.readAndRememberBucket(ctx, name)
	if !errors.Is(err, record.ErrUnavailable) {
		return bucket.BucketIdentity, err
	}
	sets := c.layout.Current().ListServingSets()
	mainIndex := slices.Index(sets, c.locateBucket(name).Set)
	for distance := 1; distance <= min(maxFallbackSetCount, len(sets)-1); distance++ {
		scope, scopeErr := c.readBucketRecord(ctx, locateScope(name, sets[(mainIndex+distance)%len(sets)]))
		if scopeErr == nil && scope.State == codec.BucketActive {
			return scope.BucketIdentity, nil
		}
	}
	return codec.BucketIdentity{}, err
}

// TranslateObjectError turns the error of an object record's read or write into an S3 error.
func (c *Catalog) TranslateObjectError(ctx context.Context, bucket string, set int, err error) error {
	switch {
	case errors.Is(err, record.ErrOverwritten):
		return fmt.Errorf("%w: %w", s3error.ErrPreconditionFailed, err)
	case errors.Is(err, record.ErrPreconditionFailed):
		return s3error.ErrPreconditionFailed
	case errors.Is(err, record.ErrNotFound):
		if _, err := c.FindBucket(ctx, bucket, set); err != nil {
			return err
		}
		return s3error.ErrNoSuchKey
	default:
		return err
	}
}
