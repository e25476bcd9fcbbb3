package admin_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"skerry/internal/api/admin"
	"skerry/internal/maintenance/health"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestCheckStopRefusesEveryServerWithoutStatus(t *testing.T) {
	grown, _ := testnode.GrowConfig(t, testnode.NewConfig(t, testnode.Options{ServerCount: 4, DisksPerServer: 1}), 4, 1)
	status := admin.ReportNoServer(grown, slices.Repeat([]error{errors.New("connection refused")}, len(grown.Servers)))
	for _, server := range grown.Servers {
		assert.False(t, status.CheckStop([]string{server.Name}).Safe, server.Name)
	}
}

func TestCheckStopTrustsOnlyAConfirmedLayout(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := testnode.Start(t, testnode.Options{ServerCount: 4})
		added := []string{"server4"}
		assert.False(t, c.GetStatus().CheckStop(added).Safe, "a server that the layout lacks")

		_, request := testnode.GrowConfig(t, c.Config, 4, 1)
		_, err := c.Nodes[0].Admin.AddServers(t.Context(), request)
		require.NoError(t, err)
		c.WaitForStatus(func(status *health.ClusterStatus) bool { return status.CheckStop(added).Safe })

		for _, server := range []int{1, 2, 3} {
			c.Stop(server)
		}
		assert.False(t, c.GetStatus().CheckStop(added).Safe, "a server that the peers may have activated")
	})
}
