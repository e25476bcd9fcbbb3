package admin

import (
	"context"
	"maps"
	"slices"
	"time"
)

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
func (s *CommandServer) MeasureUploads(ctx context.Context) (UploadReport, error) {
	report := UploadReport{Buckets: []BucketUploads{}}
	usageByBucket, err := s.options.Uploads.MeasureUploads(ctx)
	if err != nil {
		return report, err
	}
	for _, bucket := range slices.Sorted(maps.Keys(usageByBucket)) {
		usage := usageByBucket[bucket]
		uploads := BucketUploads{Bucket: bucket, UploadCount: usage.UploadCount, Bytes: uint64(usage.Bytes), Oldest: usage.Oldest}
		report.UploadCount += uploads.UploadCount
		report.Bytes += uploads.Bytes
		report.Buckets = append(report.Buckets, uploads)
	}
	return report, nil
}
