package multipart

import (
	"cmp"
	"context"
	"time"

	"skerry/internal/base/fair"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
)

const (
	// cleanupResponseTimeout is how long a completion or abort waits for the deletion of its part records.
	// Their bucket's usage counts them until then, but thousands of deletions would take seconds.
	cleanupResponseTimeout = 100 * time.Millisecond
	// cleanupTimeout ends a cleanup whose set is unavailable.
	cleanupTimeout = time.Minute
	// maxCleanupCount bounds the cleanups that run at once. Further requests wait for one to end.
	maxCleanupCount = 256
)

// startCleanup runs cleanUpParts, and waits for it up to cleanupResponseTimeout.
func (c *Coordinator) startCleanup(ctx context.Context, ref recordname.UploadRef) {
	c.startDeletion(ctx, func(ctx context.Context) { c.cleanUpParts(ctx, ref) })
}

// CleanUpBucket starts to delete the uploads of earlier buckets with this name, and the parts
// that belong to no open upload. It waits for that up to cleanupResponseTimeout.
func (c *Coordinator) CleanUpBucket(ctx context.Context, bucket string) {
	c.startDeletion(ctx, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
		defer cancel()
		var firstErr error
		scan := record.ScanRequest{Prefix: recordname.FormatEscapedPrefix(recordname.KindUpload, bucket, ""), Limit: codec.MaxPageEntries}
		for upload, err := range c.scanUploads(ctx, scan) {
			if err == nil && upload.State != codec.UploadCompleted {
				_, err = c.deleteUploadOfDeletedBucket(ctx, &upload)
			}
			firstErr = cmp.Or(firstErr, err)
		}
		err := c.deleteOrphanedParts(ctx, nil, recordname.FormatEscapedPrefix(recordname.KindPart, bucket, ""))
		if err = cmp.Or(firstErr, err); err != nil {
			c.logger.Debug("uploads remain until the next expiry pass", "bucket", bucket, "error", err)
		}
	})
}

func (c *Coordinator) startDeletion(ctx context.Context, deleteRecords func(context.Context)) {
	if c.cleanupSlots.Acquire(c.lifetime, 1) != nil {
		return
	}
	done := make(chan struct{})
	cleanupContext := fair.WithOwner(c.lifetime, fair.GetOwner(ctx))
	go func() {
		defer c.cleanupSlots.Release(1)
		defer close(done)
		deleteRecords(cleanupContext)
	}()
	select {
	case <-done:
	case <-time.After(cleanupResponseTimeout):
	}
}

// cleanUpParts deletes the part records of a completed or aborted upload.
func (c *Coordinator) cleanUpParts(ctx context.Context, ref recordname.UploadRef) {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	parts, err := c.readParts(ctx, ref, 0, codec.MaxPartCount)
	if err == nil {
		err = c.deleteParts(ctx, parts)
	}
	if err != nil {
		c.logger.Debug("part records remain until the next expiry pass", "uploadID", ref.UploadID, "error", err)
	}
}

// Close cancels the running cleanups and waits for them. ExpireUploads deletes what they leave.
func (c *Coordinator) Close() {
	c.cancel()
	_ = c.cleanupSlots.Acquire(context.Background(), maxCleanupCount) // It fails only with its context.
}
