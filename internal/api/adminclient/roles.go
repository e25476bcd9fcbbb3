package adminclient

import (
	"context"

	"skerry/internal/api/admin"
)

// ListRoles calls admin.CommandServer.ListRoles.
func (c *Client) ListRoles(ctx context.Context) ([]admin.Role, error) {
	return sendQuery[[]admin.Role](ctx, c, "roles", nil)
}

// CreateRole calls admin.CommandServer.CreateRole.
func (c *Client) CreateRole(ctx context.Context, request admin.RoleRequest) (admin.Role, error) {
	return sendCommand[admin.Role](ctx, c, "roles/create", request)
}

// DeleteRole calls admin.CommandServer.DeleteRole.
func (c *Client) DeleteRole(ctx context.Context, role admin.RoleName) (admin.RoleName, error) {
	return sendCommand[admin.RoleName](ctx, c, "roles/delete", role)
}
