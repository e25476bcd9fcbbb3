package adminclient

import (
	"context"

	"skerry/internal/object/restore"
)

// RestoreBucket calls admin.CommandServer.RestoreBucket.
func (c *Client) RestoreBucket(ctx context.Context, request restore.Request) (restore.Result, error) {
	return sendCommand[restore.Result](ctx, c, "bucket/restore", request)
}
