package adminclient

import (
	"context"

	"skerry/internal/api/admin"
)

// GetUpgradeStatus calls admin.CommandServer.GetUpgradeStatus.
func (c *Client) GetUpgradeStatus(ctx context.Context) (admin.UpgradeStatus, error) {
	return sendQuery[admin.UpgradeStatus](ctx, c, "upgrade", nil)
}

// FinalizeUpgrade calls admin.CommandServer.FinalizeUpgrade.
func (c *Client) FinalizeUpgrade(ctx context.Context, request admin.FinalizeRequest) (admin.UpgradeStatus, error) {
	return sendCommand[admin.UpgradeStatus](ctx, c, "upgrade/finalize", request)
}

// CheckConfig calls admin.CommandServer.CheckConfig.
func (c *Client) CheckConfig(ctx context.Context, request admin.ConfigCheckRequest) (struct{}, error) {
	return sendCommand[struct{}](ctx, c, "config/check", request)
}

// PrepareRetirement calls admin.CommandServer.PrepareRetirement.
func (c *Client) PrepareRetirement(ctx context.Context, request admin.RetirementRequest) (admin.RetirementReport, error) {
	return sendCommand[admin.RetirementReport](ctx, c, "secrets/prepare-retirement", request)
}

// ResetKeys calls admin.CommandServer.ResetKeys.
func (c *Client) ResetKeys(ctx context.Context) ([]admin.Key, error) {
	return sendCommand[[]admin.Key](ctx, c, "keys/reset", struct{}{})
}
