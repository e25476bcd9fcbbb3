package main

import (
	"context"
	"fmt"

	"skerry/internal/api/admin"
	"skerry/internal/base/parse"
	"skerry/internal/cli/report"
)

type bucketCommand struct {
	Usage   bucketUsageCommand   `cmd:"" help:"Show the objects, bytes and quota of each bucket."`
	Quota   bucketQuotaCommand   `cmd:"" help:"Limit the bytes of a bucket."`
	Restore bucketRestoreCommand `cmd:"" help:"Return a versioned bucket or prefix to an earlier time."`
}

type bucketUsageCommand struct {
	adminFlags
}

func (c *bucketUsageCommand) Run(ctx context.Context) error {
	return runRequest(ctx, c.adminFlags, report.FormatUsage, func(ctx context.Context, s *session) (admin.UsageReport, error) {
		return s.ReportUsage(ctx)
	})
}

type bucketQuotaCommand struct {
	adminFlags
	Bucket string `arg:"" help:"An existing bucket."`
	Size   string `arg:"" help:"A size such as 500GiB or 20TB, or none to remove the quota."`
}

func (c *bucketQuotaCommand) Run(ctx context.Context) error {
	request := admin.QuotaRequest{Bucket: c.Bucket}
	if c.Size != "none" {
		maxBytes, err := parse.Size(c.Size)
		if err != nil {
			return fmt.Errorf("expected a size or none: %w", err)
		}
		request.QuotaBytes = &maxBytes
	}
	return runRequest(ctx, c.adminFlags, report.FormatBucketUsage, func(ctx context.Context, s *session) (admin.BucketUsage, error) {
		return s.SetQuota(ctx, request)
	})
}
