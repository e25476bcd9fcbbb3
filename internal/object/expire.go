package object

import (
	"cmp"
	"context"
	"errors"
	"time"

	"skerry/internal/kv/record"
	"skerry/internal/kv/replica"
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
func (s *Service) ExpireUploads(ctx context.Context, set int, maxIdle time.Duration) (stats UploadStats, firstErr error) {
	for upload, err := range s.scanUploads(ctx, record.ScanRequest{Sets: []int{set}, Prefix: string(KindUpload), Limit: MaxPageEntries}) {
		if err == nil {
			err = s.expireUpload(ctx, &upload, maxIdle, &stats)
		}
		// These two errors mean that the upload has changed since the scan.
		if !errors.Is(err, errConflict) && !errors.Is(err, ErrNoSuchUpload) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return stats, cmp.Or(firstErr, s.deleteOrphanedParts(ctx, set))
}

func (s *Service) expireUpload(ctx context.Context, upload *uploadRecord, maxIdle time.Duration, stats *UploadStats) error {
	now, err := s.records.MajorityTime(upload.key.Set)
	if err != nil {
		return err
	}
	idle := now.Sub(upload.modTime)
	if upload.state == uploadCompleted {
		if idle < completionRetention {
			return nil
		}
		return s.deleteUploadRecord(ctx, upload)
	}
	identity, err := s.findBucket(ctx, upload.Bucket, upload.key.Set)
	if errors.Is(err, ErrNoSuchBucket) || err == nil && identity.generation != upload.generation {
		return s.deleteUploadRecord(ctx, upload)
	}
	if err != nil {
		return err
	}
	parts, err := s.readParts(ctx, upload.UploadRef, 0, MaxPartCount)
	if err != nil {
		return err
	}
	var size int64
	for _, part := range parts {
		idle = min(idle, now.Sub(part.ModTime))
		size += part.Size
	}
	if idle < maxIdle {
		stats.OpenCount++
		stats.OpenBytes += size
		return nil
	}
	if upload.state == uploadCompleting {
		if err := s.recoverCompletion(ctx, upload); err != nil || upload.state == uploadCompleted {
			return err
		}
	}
	if err := s.deleteUploadRecord(ctx, upload); err != nil {
		return err
	}
	stats.ExpiredCount++
	s.logger.Info("multipart upload expired", "bucket", upload.Bucket, "key", upload.Key, "uploadID", upload.UploadID, "bytes", size)
	return nil
}

// deleteOrphanedParts deletes the parts of uploads that are completed or absent.
// Both states are final, because upload IDs are never reused.
func (s *Service) deleteOrphanedParts(ctx context.Context, set int) error {
	scan := record.ScanRequest{Sets: []int{set}, Prefix: string(KindPart), Limit: 1}
	for {
		entries, _, err := s.records.Scan(ctx, scan)
		if err != nil || len(entries) == 0 {
			return err
		}
		part, err := decodePart(entries[0].Key, entries[0].Value)
		if err != nil {
			return err
		}
		ref := part.name.UploadRef
		upload, err := s.readUpload(ctx, s.locateUpload(ref))
		if err != nil && !errors.Is(err, ErrNoSuchUpload) {
			return err
		}
		if err != nil || upload.state == uploadCompleted {
			s.cleanUpParts(ctx, ref)
		}
		scan.StartAt = replica.ComputePrefixEnd(ref.formatName(KindPart))
	}
}
