package report

import (
	"fmt"

	"skerry/internal/api/admin"
)

// FormatUsage renders the usage of all buckets.
func FormatUsage(usage admin.UsageReport) string {
	var d document
	d.startSection("BUCKET", "OBJECTS", "SIZE", "UPLOADS", "QUOTA", "ACCESS")
	for _, bucket := range usage.Buckets {
		quota := "none"
		if limit := bucket.QuotaBytes; limit != nil {
			usedPercent := 100 * float64(bucket.ObjectBytes+bucket.UploadBytes) / float64(*limit)
			quota = fmt.Sprintf("%s (%.0f%% used)", formatBytes(uint64(*limit)), usedPercent)
		}
		access := "private"
		if bucket.IsPublic {
			access = "public"
		}
		d.addRow(bucket.Bucket, formatCount(int(bucket.ObjectCount)), formatBytes(uint64(bucket.ObjectBytes)), formatBytes(uint64(bucket.UploadBytes)), quota, access)
	}
	return d.String()
}

// FormatBucketUsage renders the usage of one bucket.
func FormatBucketUsage(bucket admin.BucketUsage) string {
	return FormatUsage(admin.UsageReport{Buckets: []admin.BucketUsage{bucket}})
}
