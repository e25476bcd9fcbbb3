package adminclient

import (
	"context"

	"skerry/internal/api/admin"
	"skerry/internal/cluster/topology"
)

// GetLayout returns the newest layout. It needs a Client from NewClient.
func (c *Client) GetLayout(ctx context.Context) (*topology.Topology, error) {
	layout, err := sendQuery[admin.EncodedLayout](ctx, c, "layout", nil)
	if err != nil {
		return nil, err
	}
	return topology.Decode(layout.Encoded, c.cluster.Topology)
}

// GetLayoutEpoch returns the epoch of the newest layout.
func (c *Client) GetLayoutEpoch(ctx context.Context) (uint64, error) {
	layout, err := sendQuery[admin.EncodedLayout](ctx, c, "layout", nil)
	return layout.Epoch, err
}

// AddServers calls admin.CommandServer.AddServers.
func (c *Client) AddServers(ctx context.Context, request admin.AddRequest) (admin.ResizePlan, error) {
	return sendCommand[admin.ResizePlan](ctx, c, "cluster/add", request)
}

// RemoveServers calls admin.CommandServer.RemoveServers.
func (c *Client) RemoveServers(ctx context.Context, request admin.RemoveRequest) (admin.ResizePlan, error) {
	return sendCommand[admin.ResizePlan](ctx, c, "cluster/remove", request)
}
