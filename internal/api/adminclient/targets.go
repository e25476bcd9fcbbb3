package adminclient

import (
	"context"

	"skerry/internal/api/admin"
)

// ListTargets calls admin.CommandServer.ListTargets.
func (c *Client) ListTargets(ctx context.Context) ([]admin.Target, error) {
	return sendQuery[[]admin.Target](ctx, c, "targets", nil)
}

// AddTarget calls admin.CommandServer.AddTarget.
func (c *Client) AddTarget(ctx context.Context, request admin.TargetRequest) (admin.Target, error) {
	return sendCommand[admin.Target](ctx, c, "targets/add", request)
}

// RemoveTarget calls admin.CommandServer.RemoveTarget.
func (c *Client) RemoveTarget(ctx context.Context, target admin.TargetName) (admin.TargetName, error) {
	return sendCommand[admin.TargetName](ctx, c, "targets/remove", target)
}
