package multipart

import (
	"cmp"
	"context"
	"errors"
	"time"

	"skerry/internal/base/clock"
	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
	"skerry/internal/object/codec"
	"skerry/internal/object/internal/recordio"
	"skerry/internal/object/s3error"
)

// completionRetention is how long a completed upload answers a repeated completion.
const completionRetention = time.Hour

// UploadStats summarizes one ExpireUploads pass.
type UploadStats struct {
	OpenCount, ExpiredCount int
	OpenBytes               int64 // size of the parts of open uploads
}

// ExpireUploads aborts the uploads of set that have received no part for maxIdle, by the clocks of a majority.
// It also deletes the uploads of deleted buckets, old completed uploads, and
// orphaned parts. It continues after a failed upload and returns the first error.
func (c *Coordinator) ExpireUploads(ctx context.Context, set int, maxIdle time.Duration) (UploadStats, error) {
	var stats UploadStats
	err := c.visitUploads(ctx, set, func(upload *codec.UploadRecord, now time.Time) error {
		return c.expireUpload(ctx, upload, now, maxIdle, &stats)
	})
	return stats, cmp.Or(err, c.deleteOrphanedParts(ctx, []int{set}, string(recordname.KindPart)))
}

// ResolveReceipts takes over the completions of set that may have sent their write, and have stalled.
func (c *Coordinator) ResolveReceipts(ctx context.Context, set int) error {
	startTime := time.Now()
	return c.visitUploads(ctx, set, func(upload *codec.UploadRecord, now time.Time) error {
		if upload.State != codec.UploadCompleting || upload.Receipt.IsZero() {
			return nil
		}
		// A running completion changes the revision meanwhile, and is left alone.
		clock.Sleep(ctx, recordio.TakeoverTimeout-max(now.Sub(upload.ModTime), 0)-time.Since(startTime))
		if err := c.RecoverCompletion(ctx, upload); !errors.Is(err, s3error.ErrNoSuchBucket) {
			return err
		}
		return nil
	})
}

// visitUploads passes each upload of set, and the time of a majority, to visit. It continues after an error and returns the first.
func (c *Coordinator) visitUploads(ctx context.Context, set int, visit func(*codec.UploadRecord, time.Time) error) (firstErr error) {
	now, err := c.records.MajorityTime(set)
	if err != nil {
		return err
	}
	for upload, err := range c.scanUploads(ctx, record.ScanRequest{Sets: []int{set}, Prefix: string(recordname.KindUpload), Limit: codec.MaxPageEntries}) {
		if err == nil {
			err = visit(&upload, now)
		}
		// These two errors mean that the upload has changed since the scan.
		if !errors.Is(err, recordio.ErrConflict) && !errors.Is(err, s3error.ErrNoSuchUpload) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

func (c *Coordinator) expireUpload(ctx context.Context, upload *codec.UploadRecord, now time.Time, maxIdle time.Duration, stats *UploadStats) error {
	if upload.State == codec.UploadCompleted {
		if now.Sub(upload.ModTime) < completionRetention {
			return nil
		}
		return c.deleteUploadRecord(ctx, upload)
	}
	if isDeleted, err := c.deleteUploadOfDeletedBucket(ctx, upload); isDeleted || err != nil {
		return err
	}
	size, lastPartTime, err := c.summarizeParts(ctx, upload.UploadRef)
	if err != nil {
		return err
	}
	cutoff := now.Add(-maxIdle)
	if upload.ModTime.After(cutoff) || lastPartTime.After(cutoff) {
		stats.OpenCount++
		stats.OpenBytes += size
		return nil
	}
	if upload.State == codec.UploadCompleting {
		if err := c.RecoverCompletion(ctx, upload); err != nil || upload.State == codec.UploadCompleted {
			return err
		}
	}
	if err := c.deleteIdleUpload(ctx, upload, cutoff); err != nil {
		return err
	}
	stats.ExpiredCount++
	c.logger.Info("multipart upload expired", "bucket", upload.Bucket, "key", upload.Key, "uploadID", upload.UploadID, "bytes", size)
	return nil
}

// deleteUploadOfDeletedBucket deletes upload if the bucket in which it was created no longer exists.
func (c *Coordinator) deleteUploadOfDeletedBucket(ctx context.Context, upload *codec.UploadRecord) (isDeleted bool, err error) {
	identity, err := c.buckets.FindBucket(ctx, upload.Bucket, upload.RecordKey.Set)
	if errors.Is(err, s3error.ErrNoSuchBucket) || err == nil && identity.Generation != upload.Generation {
		err = c.deleteUploadRecord(ctx, upload)
		return err == nil, err
	}
	return false, err
}

// deleteIdleUpload deletes an open upload, or returns ErrConflict if it has a part newer than cutoff.
func (c *Coordinator) deleteIdleUpload(ctx context.Context, upload *codec.UploadRecord, cutoff time.Time) error {
	return c.deleteUploadAfterCheck(ctx, upload, func() error {
		_, lastPartTime, err := c.summarizeParts(ctx, upload.UploadRef)
		if err == nil && lastPartTime.After(cutoff) {
			return recordio.ErrConflict
		}
		return err
	})
}

func (c *Coordinator) summarizeParts(ctx context.Context, ref recordname.UploadRef) (size int64, lastPartTime time.Time, err error) {
	parts, err := c.readParts(ctx, ref, 0, codec.MaxPartCount)
	for _, part := range parts {
		size += part.Size
		if part.ModTime.After(lastPartTime) {
			lastPartTime = part.ModTime
		}
	}
	return size, lastPartTime, err
}

// deleteOrphanedParts deletes the parts of uploads that are completed or absent.
// Both states are final, because upload IDs are never reused.
func (c *Coordinator) deleteOrphanedParts(ctx context.Context, sets []int, namePrefix string) (firstErr error) {
	scan := record.ScanRequest{Sets: sets, Prefix: namePrefix, Limit: 1}
	for {
		entries, _, err := c.records.Scan(ctx, scan)
		if err != nil || len(entries) == 0 {
			return cmp.Or(firstErr, err)
		}
		// An unreadable part or upload must not keep the space of those that follow it.
		part, err := codec.DecodePart(entries[0].Key, entries[0].Value)
		if err != nil {
			firstErr = cmp.Or(firstErr, err)
			scan.StartAt = entries[0].Key.Name + "\x00"
			continue
		}
		ref := part.Name.UploadRef
		upload, err := recordio.ReadUpload(ctx, c.records, codec.LocateUpload(c.layout.Current(), ref))
		if errors.Is(err, s3error.ErrNoSuchUpload) || err == nil && upload.State == codec.UploadCompleted {
			c.cleanUpParts(ctx, ref)
		} else {
			firstErr = cmp.Or(firstErr, err)
		}
		scan.StartAt = message.ComputePrefixEnd(ref.FormatName(recordname.KindPart))
	}
}
