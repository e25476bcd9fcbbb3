package compatibility_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/test/cluster"
)

func TestFinalizeRefusesBesideARemovedServerOfAnOlderRelease(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Binary: buildOlderBinary(t), ExtraConfig: "heal: {garbage_grace: 1s}\n"})
	removed := c.ListServers()
	members := c.AddServers(4, 1)
	c.Start(members...)
	c.WaitUntilSettled(3 * time.Minute)
	c.RemoveServers(removed...)
	c.WaitUntilSettled(3 * time.Minute)
	c.Binary = cluster.FindBinary(t)
	c.Restart(members...)
	_, err := c.RunCommand("status", "--wait-healthy", "1m", "--endpoint", c.Endpoints[0])
	require.NoError(t, err, "server0 has reconnected to every member")
	_, err = c.RunCommand("upgrade", "finalize", "--yes", "--endpoint", c.Endpoints[members[0]])
	require.ErrorContains(t, err, "switch off or upgrade these removed servers")
	requireRefusal(t, c, "removed servers first", "upgrade", "finalize", "--yes")
	c.Stop(removed...)
	runCommand(t, c, "upgrade", "finalize", "--yes")
}
