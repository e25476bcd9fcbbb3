package adminclient

import (
	"context"

	"skerry/internal/api/admin"
)

// ReportUsage calls admin.CommandServer.ReportUsage.
func (c *Client) ReportUsage(ctx context.Context) (admin.UsageReport, error) {
	return sendQuery[admin.UsageReport](ctx, c, "usage", nil)
}

// SetQuota calls admin.CommandServer.SetQuota.
func (c *Client) SetQuota(ctx context.Context, request admin.QuotaRequest) (admin.BucketUsage, error) {
	return sendCommand[admin.BucketUsage](ctx, c, "bucket/quota", request)
}
