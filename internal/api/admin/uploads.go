package admin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"skerry/internal/object"
)

// partListingConcurrency bounds the uploads whose parts are listed at a time.
const partListingConcurrency = 16

// UploadReport describes the space held by open multipart uploads.
type UploadReport struct {
	UploadCount int    `json:"upload_count"`
	Bytes       uint64 `json:"bytes"`
	// Buckets omits buckets without open uploads.
	Buckets []BucketUploads `json:"buckets"`
}

// BucketUploads describes the open uploads of one bucket.
type BucketUploads struct {
	Bucket      string    `json:"bucket"`
	UploadCount int       `json:"upload_count"`
	Bytes       uint64    `json:"bytes"`
	Oldest      time.Time `json:"oldest"`
}

// MeasureUploads adds up the parts of all open multipart uploads.
func (s *Service) MeasureUploads(ctx context.Context) (UploadReport, error) {
	report := UploadReport{Buckets: []BucketUploads{}}
	for after := ""; ; {
		buckets, isTruncated, err := s.options.Objects.ListBuckets(ctx, "", after, object.MaxPageEntries)
		if err != nil {
			return report, err
		}
		for _, bucket := range buckets {
			after = bucket.Name
			uploads, err := s.measureBucketUploads(ctx, bucket.Name)
			if err != nil && !errors.Is(err, object.ErrNoSuchBucket) {
				return report, err
			}
			if uploads.UploadCount > 0 {
				report.UploadCount += uploads.UploadCount
				report.Bytes += uploads.Bytes
				report.Buckets = append(report.Buckets, uploads)
			}
		}
		if !isTruncated {
			return report, nil
		}
	}
}

func (s *Service) measureBucketUploads(ctx context.Context, bucket string) (BucketUploads, error) {
	result := BucketUploads{Bucket: bucket}
	for request := (object.ListUploadsRequest{Bucket: bucket, Limit: object.MaxPageEntries}); ; {
		page, err := s.options.Objects.ListUploads(ctx, request)
		if err != nil {
			return result, err
		}
		var pageBytes atomic.Uint64
		var listings errgroup.Group
		listings.SetLimit(partListingConcurrency)
		for _, upload := range page.Uploads {
			if result.UploadCount++; result.Oldest.IsZero() || upload.Initiated.Before(result.Oldest) {
				result.Oldest = upload.Initiated
			}
			listings.Go(func() error { return s.addPartSizes(ctx, upload.UploadRef, &pageBytes) })
		}
		err = listings.Wait()
		result.Bytes += pageBytes.Load()
		if err != nil || !page.Truncated {
			return result, err
		}
		request.KeyMarker, request.UploadIDMarker = page.NextKeyMarker, page.NextUploadIDMarker
	}
}

func (s *Service) addPartSizes(ctx context.Context, upload object.UploadRef, total *atomic.Uint64) error {
	for afterNumber := 0; ; {
		page, err := s.options.Objects.ListParts(ctx, upload, afterNumber, object.MaxPageEntries)
		if errors.Is(err, object.ErrNoSuchUpload) {
			return nil // The upload ended after it was listed.
		}
		for _, part := range page.Parts {
			total.Add(uint64(part.Size))
			afterNumber = part.Number
		}
		if err != nil || !page.Truncated {
			return err
		}
	}
}
