package health_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestStatusThatOmitsAddedSetsIsNotHealthy(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4, DisksPerServer: 1})
		outdated := c.Nodes[0].Layout.Current()
		c.AddServers(4, 1)
		current := c.GetStatus()
		require.Equal(t, health.Degraded, health.Summarize(outdated, current.Servers[:4], current.Time).State)
	})
}
