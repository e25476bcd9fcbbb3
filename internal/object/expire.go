package object

import (
	"cmp"
	"context"
	"errors"
	"time"

	"skerry/internal/format/recordname"
	"skerry/internal/kv/message"
	"skerry/internal/kv/record"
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
	now, err := s.records.MajorityTime(set)
	if err != nil {
		return stats, err
	}
	for upload, err := range s.scanUploads(ctx, record.ScanRequest{Sets: []int{set}, Prefix: string(recordname.KindUpload), Limit: MaxPageEntries}) {
		if err == nil {
			err = s.expireUpload(ctx, &upload, now, maxIdle, &stats)
		}
		// These two errors mean that the upload has changed since the scan.
		if !errors.Is(err, errConflict) && !errors.Is(err, ErrNoSuchUpload) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return stats, cmp.Or(firstErr, s.deleteOrphanedParts(ctx, set))
}

func (s *Service) expireUpload(ctx context.Context, upload *uploadRecord, now time.Time, maxIdle time.Duration, stats *UploadStats) error {
	if upload.state == uploadCompleted {
		if now.Sub(upload.modTime) < completionRetention {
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
	size, lastPartTime, err := s.summarizeParts(ctx, upload.UploadRef)
	if err != nil {
		return err
	}
	cutoff := now.Add(-maxIdle)
	if upload.modTime.After(cutoff) || lastPartTime.After(cutoff) {
		stats.OpenCount++
		stats.OpenBytes += size
		return nil
	}
	if upload.state == uploadCompleting {
		if err := s.recoverCompletion(ctx, upload); err != nil || upload.state == uploadCompleted {
			return err
		}
	}
	if err := s.deleteIdleUpload(ctx, upload, cutoff); err != nil {
		return err
	}
	stats.ExpiredCount++
	s.logger.Info("multipart upload expired", "bucket", upload.Bucket, "key", upload.Key, "uploadID", upload.UploadID, "bytes", size)
	return nil
}

// deleteIdleUpload deletes an open upload, or returns errConflict if it has a part newer than
// cutoff. A new part does not change the upload's revision, so the compare-and-swap alone would
// overlook it. No part is acknowledged in uploadCompleting, which makes a scan in that state final.
func (s *Service) deleteIdleUpload(ctx context.Context, upload *uploadRecord, cutoff time.Time) error {
	if err := s.changeUploadState(ctx, upload, uploadCompleting); err != nil {
		return err
	}
	_, lastPartTime, err := s.summarizeParts(ctx, upload.UploadRef)
	if err != nil {
		return err
	}
	if lastPartTime.After(cutoff) {
		return cmp.Or(s.changeUploadState(ctx, upload, uploadOpen), errConflict)
	}
	return s.deleteUploadRecord(ctx, upload)
}

func (s *Service) summarizeParts(ctx context.Context, ref UploadRef) (size int64, lastPartTime time.Time, err error) {
	parts, err := s.readParts(ctx, ref, 0, MaxPartCount)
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
func (s *Service) deleteOrphanedParts(ctx context.Context, set int) error {
	scan := record.ScanRequest{Sets: []int{set}, Prefix: string(recordname.KindPart), Limit: 1}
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
		scan.StartAt = message.ComputePrefixEnd(ref.FormatName(recordname.KindPart))
	}
}
