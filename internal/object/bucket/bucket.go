package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// Info describes a bucket.
type Info struct {
	Name    string
	Created time.Time
}

// readBucketRecord reads a main or scope record. An absent one is deleted, with epoch 0.
func (c *Catalog) readBucketRecord(ctx context.Context, key record.Key) (codec.BucketRecord, error) {
	value, err := c.records.Get(ctx, key, true)
	if errors.Is(err, record.ErrNotFound) {
		return codec.BucketRecord{}, nil
	}
	if err != nil {
		return codec.BucketRecord{}, err
	}
	return codec.DecodeBucket(value)
}

// readBucket returns the main record, also together with ErrNoSuchBucket.
func (c *Catalog) readBucket(ctx context.Context, name string) (codec.BucketRecord, error) {
	if !codec.HasBucketSyntax(name) {
		return codec.BucketRecord{}, s3error.ErrNoSuchBucket
	}
	bucket, err := c.readBucketRecord(ctx, c.locateBucket(name))
	if err == nil && bucket.State == codec.BucketDeleted {
		err = s3error.ErrNoSuchBucket
	}
	return bucket, err
}

// readActiveBucket is readBucket that waits for a deletion in progress, and
// aborts it after TakeoverTimeout, because its server may have failed.
func (c *Catalog) readActiveBucket(ctx context.Context, name string) (bucket codec.BucketRecord, err error) {
	_, err = recordio.WaitUntil(ctx, recordio.TakeoverTimeout, func() (_ bool, err error) {
		bucket, err = c.readBucket(ctx, name)
		isStalled := c.records.GetSetTime(c.locateBucket(name).Set).Sub(bucket.ModTime) > recordio.TakeoverTimeout
		return bucket.State != codec.BucketDeleting || isStalled, err
	})
	if err == nil && bucket.State == codec.BucketDeleting {
		if err = c.changeBucketState(ctx, name, &bucket, codec.BucketActive); err == nil {
			c.logger.Warn("aborted a stalled bucket deletion", "bucket", name, "epoch", bucket.Epoch)
		}
	}
	return bucket, err
}

// checkReplacement follows the read of a bucket record that a client's request will replace by compare-and-swap.
func (c *Catalog) checkReplacement(ctx context.Context, name string, bucket *codec.BucketRecord) error {
	return c.records.CheckReplacement(ctx, c.locateBucket(name), bucket.ModTime)
}

func (c *Catalog) swapBucket(ctx context.Context, name string, bucket *codec.BucketRecord) (err error) {
	bucket.Revision, err = recordio.Swap(ctx, c.records, c.locateBucket(name), bucket.Revision, bucket.EncodeMeta(), bucket.EncodedTags)
	return err
}

func (c *Catalog) changeBucketState(ctx context.Context, name string, bucket *codec.BucketRecord, state codec.BucketState) error {
	bucket.State = state
	bucket.Epoch++
	return c.swapBucket(ctx, name, bucket)
}

// CreateBucket creates a bucket. It succeeds without effect if the bucket exists, unless that has other tags than the given ones.
func (c *Catalog) CreateBucket(ctx context.Context, name string, tags ...codec.Pair) error {
	return c.createBucket(ctx, name, tags, func(codec.BucketRecord) {})
}

// createBucket calls onCreated with the record of a bucket that this call has created.
func (c *Catalog) createBucket(ctx context.Context, name string, tags []codec.Pair, onCreated func(codec.BucketRecord)) error {
	if err := cmp.Or(codec.ValidateBucketName(name), codec.ValidateTags(tags, codec.MaxBucketTagCount)); err != nil {
		return err
	}
	encodedTags := codec.EncodeBucketTags(tags)
	return recordio.RetryOnConflict(ctx, func() error {
		bucket, err := c.readActiveBucket(ctx, name)
		if err == nil && encodedTags != nil && !bytes.Equal(encodedTags, bucket.EncodedTags) {
			return fmt.Errorf("%w with other tags", s3error.ErrBucketExists)
		}
		if err == nil {
			return c.updateModTime(ctx, name, &bucket)
		}
		if !errors.Is(err, s3error.ErrNoSuchBucket) {
			return err
		}
		if bucket.MayHaveAccess {
			// Servers may still have cached the policy of the deleted bucket.
			return cmp.Or(c.removeDeletedBucket(ctx, name, bucket), recordio.ErrConflict)
		}
		if bucket.Epoch == 0 {
			if err := c.readLastEpoch(ctx, name, &bucket); err != nil {
				return err
			}
		}
		if err := c.checkReplacement(ctx, name, &bucket); err != nil {
			return err
		}
		if err := c.removeDocuments(ctx, name, bucket.Epoch); err != nil {
			return err
		}
		identity := codec.BucketIdentity{Generation: bucket.Epoch + 1, Created: c.records.GetSetTime(c.locateBucket(name).Set)}
		created := codec.BucketRecord{BucketIdentity: identity, Epoch: bucket.Epoch, EncodedTags: encodedTags, Revision: bucket.Revision}
		if err = c.activateBucket(ctx, name, &created); err == nil {
			onCreated(created)
		}
		return err
	})
}

// updateModTime makes a delayed DeleteBucket too late. Concurrent requests share one write.
func (c *Catalog) updateModTime(ctx context.Context, name string, bucket *codec.BucketRecord) error {
	if c.records.GetSetTime(c.locateBucket(name).Set).Sub(bucket.ModTime) < time.Second {
		return nil
	}
	return c.swapBucket(ctx, name, bucket)
}

func (c *Catalog) activateBucket(ctx context.Context, name string, bucket *codec.BucketRecord) error {
	sets := c.listScopeSets(name, AllKeys)
	if err := c.changeBucketState(ctx, name, bucket, codec.BucketActive); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recordio.TakeoverTimeout)
	defer cancel()
	if err := c.writeScopes(ctx, name, sets, *bucket); err != nil {
		c.logger.Debug("some scopes stay closed until their first write", "bucket", name, "error", err)
	}
	return nil
}

// DeleteBucket deletes a bucket that has no objects, and thereby its open uploads. It needs a quorum in every set.
func (c *Catalog) DeleteBucket(ctx context.Context, name string) error {
	return recordio.RetryOnConflict(ctx, func() error {
		bucket, err := c.readBucket(ctx, name)
		if err != nil {
			return err
		}
		if err := c.checkReplacement(ctx, name, &bucket); err != nil {
			return err
		}
		// The common failure must not interrupt the bucket's writers.
		if err := c.checkBucketEmpty(ctx, name, false); err != nil {
			return err
		}
		if bucket.State == codec.BucketActive {
			if err := c.changeBucketState(ctx, name, &bucket, codec.BucketDeleting); err != nil {
				return err
			}
		}
		return c.finishDeletion(ctx, name, bucket)
	})
}

// finishDeletion moves a bucket from BucketDeleting to BucketDeleted or back to
// BucketActive. A scope reopens only after the main record has changed, so the
// final compare-and-swap proves that all scopes stayed closed during the scan.
func (c *Catalog) finishDeletion(ctx context.Context, name string, bucket codec.BucketRecord) error {
	err := c.closeScopes(ctx, name, bucket)
	if err == nil {
		err = c.checkBucketEmpty(ctx, name, true)
	}
	if err == nil {
		err = c.checkContentTimes(ctx, name)
	}
	if err == nil {
		bucket.EncodedTags = nil
		if err := c.changeBucketState(ctx, name, &bucket, codec.BucketDeleted); err != nil {
			return err
		}
		ctx, cancel := recordio.NewCleanupContext(ctx)
		defer cancel()
		_ = c.removeDeletedBucket(ctx, name, bucket) // RemoveDeletedBuckets repeats it.
		return nil
	}
	ctx, cancel := recordio.NewCleanupContext(ctx)
	defer cancel()
	_ = c.activateBucket(ctx, name, &bucket) // If this fails, the next write aborts the deletion.
	return err
}

// closeScopes reads the layout after the bucket has left BucketActive, so it
// covers every set in which any server can still open the scope.
func (c *Catalog) closeScopes(ctx context.Context, name string, bucket codec.BucketRecord) error {
	layout, err := c.layoutRecord.Refresh(ctx)
	if err != nil {
		return err
	}
	return c.writeScopes(ctx, name, layout.ListServingSets(), bucket)
}

func (c *Catalog) checkBucketEmpty(ctx context.Context, name string, isStrict bool) error {
	entries, err := c.findFirstObject(ctx, name, isStrict)
	// ErrScopeClosed means that the scan met a live revision whose recovery was refused.
	if len(entries) > 0 || errors.Is(err, record.ErrScopeClosed) {
		return s3error.ErrBucketNotEmpty
	}
	return err
}

// GetBucket describes a bucket, even if the set of its main record has no quorum.
func (c *Catalog) GetBucket(ctx context.Context, name string) (Info, error) {
	identity, err := c.FindBucketInAnySet(ctx, name)
	return Info{Name: name, Created: identity.Created}, err
}

// GetBucketTags returns a bucket's tags, or nil if it has none.
func (c *Catalog) GetBucketTags(ctx context.Context, name string) ([]codec.Pair, error) {
	bucket, err := c.readBucket(ctx, name)
	if err != nil {
		return nil, err
	}
	return codec.DecodeBucketTags(bucket.EncodedTags)
}

// SetBucketTags replaces a bucket's tags.
func (c *Catalog) SetBucketTags(ctx context.Context, name string, tags []codec.Pair) error {
	if err := codec.ValidateTags(tags, codec.MaxBucketTagCount); err != nil {
		return err
	}
	encodedTags := codec.EncodeBucketTags(tags)
	return recordio.RetryOnConflict(ctx, func() error {
		bucket, err := c.readBucket(ctx, name)
		if err != nil {
			return err
		}
		if err := c.checkReplacement(ctx, name, &bucket); err != nil {
			return err
		}
		bucket.EncodedTags = encodedTags
		return c.swapBucket(ctx, name, &bucket)
	})
}

func (c *Catalog) locateBucket(bucket string) record.Key {
	return record.Key{Set: c.layout.Current().LocateSet(bucket, ""), Name: recordname.FormatBucketRecord(recordname.KindBucket, bucket)}
}
