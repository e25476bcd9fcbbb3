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
