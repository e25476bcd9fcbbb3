package bucket

import (
	"context"
	"errors"

	"skerry/internal/base/clock"
	"skerry/internal/format"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
)

// The epochs of a name must only increase, because scopes, uploads and rules outlive their bucket. So that
// listings need not skip it, the record of a deleted bucket moves to recordname.KindDeletedBucket.

// readLastEpoch sets the epoch and ModTime of bucket, a main record without an epoch, to those of the name's last deletion.
// It first replaces an absent record by a placeholder: a compare-and-swap of an absent record could not
// tell that another bucket was created and removed since this read.
func (c *Catalog) readLastEpoch(ctx context.Context, name string, bucket *codec.BucketRecord) error {
	if bucket.Revision == "" {
		if err := c.swapBucket(ctx, name, bucket); err != nil {
			return err
		}
	}
	var last codec.BucketRecord
	var err error
	if c.mayHaveVersion5Records() {
		last, err = c.readBucketRecord(ctx, c.locateConfiguration(name, recordname.KindDeletedBucket))
	}
	bucket.Epoch, bucket.ModTime = last.Epoch, last.ModTime
	return err
}

// removeDeletedBucket removes the documents of deleted, and its main record unless that has changed.
// A main record with MayHaveAccess prevents a new bucket of that name, so it stays until no cache can have the policy.
func (c *Catalog) removeDeletedBucket(ctx context.Context, name string, deleted codec.BucketRecord) error {
	if err := c.removeDocuments(ctx, name, deleted.Epoch); err != nil || c.gate.Version() < format.Version5 {
		return err
	}
	if deleted.MayHaveAccess && !clock.Sleep(ctx, MaxDocumentAge) {
		return ctx.Err()
	}
	deleted.AccessCopy, deleted.MayHaveAccess = "", false
	key := c.locateConfiguration(name, recordname.KindDeletedBucket)
	err := recordio.RetryOnConflict(ctx, func() error {
		last, err := c.readBucketRecord(ctx, key)
		if err == nil && last.Epoch < deleted.Epoch {
			_, err = recordio.Swap(ctx, c.records, key, last.Revision, deleted.EncodeMeta(), nil)
		}
		return err
	})
	if err == nil {
		err = recordio.WriteIfRevision(ctx, c.records, c.locateBucket(name), deleted.Revision, record.Write{Delete: true})
	}
	if errors.Is(err, recordio.ErrConflict) {
		return nil
	}
	return err
}

// RemoveDeletedBuckets removes the records that an interrupted request or an earlier release has left in set.
func (c *Catalog) RemoveDeletedBuckets(ctx context.Context, set int) error {
	if c.gate.Version() < format.Version5 {
		return nil
	}
	for bucket, err := range c.scanBuckets(ctx, []int{set}, "", "") {
		if err == nil && bucket.State == codec.BucketDeleted {
			err = c.removeDeletedBucket(ctx, bucket.name, bucket.BucketRecord)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
