package adminclient

import (
	"context"
	"time"

	"skerry/internal/api/admin"
	"skerry/internal/base/clock"
	"skerry/internal/maintenance/health"
)

const (
	// peerConnectTimeout is the time that a server which has just started gets to connect to all its peers.
	peerConnectTimeout = 5 * time.Second
	peerPollInterval   = 250 * time.Millisecond
)

// CheckStop evaluates stopping servers by status and by the connections between the other servers.
func (c *Client) CheckStop(ctx context.Context, status *health.ClusterStatus, servers []string) (health.StopVerdict, error) {
	if verdict := status.CheckStop(servers); !verdict.Safe {
		return verdict, nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerConnectTimeout+probeTimeout+admin.StatusTimeout)
	defer cancel()
	for deadline := time.Now().Add(peerConnectTimeout); ; {
		peers, err := c.ListPeers(ctx)
		if err != nil {
			return health.StopVerdict{}, err
		}
		if verdict := peers.CheckStop(status, servers); verdict.Safe || time.Now().After(deadline) || !clock.Sleep(ctx, peerPollInterval) {
			return verdict, nil
		}
	}
}
