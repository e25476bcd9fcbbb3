package adminclient

import (
	"context"

	"skerry/internal/maintenance/erase"
)

// AdvanceErasure calls admin.CommandServer.AdvanceErasure.
func (c *Client) AdvanceErasure(ctx context.Context, request erase.Request) (erase.Report, error) {
	return sendCommand[erase.Report](ctx, c, "heal/compact", request)
}
