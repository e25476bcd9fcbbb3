package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/storage/volume"
	"skerry/internal/testutil/testnode"
	"skerry/internal/testutil/virtualtime"
)

func TestPeersRefuseAReplacedDisk(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const replaced = 3
		c := startCluster(t, 1)
		replacements := []topology.DiskReplacement{{Previous: c.Nodes[replaced].Replicas.Store(0).ID(), Next: 1}}
		machine := c.Topology.Servers[replaced].Machine
		layout := c.Topology.NewDraft()
		require.NoError(t, layout.ReplaceMachine(replaced, machine, replacements))
		require.ErrorContains(t, layout.NewDraft().ReplaceMachine(replaced, machine, replacements), "already replaced")
		c.Stop(replaced)
		c.Nodes[0].Layout.Install(layout)
		time.Sleep(time.Second)
		// With another layout of the same epoch, the server never learns of its replacement.
		encoded, err := c.Topology.NewDraft().Encode()
		require.NoError(t, err)
		require.NoError(t, volume.WriteLayout(c.FS(replaced), testnode.DiskPath(0), encoded))

		c.Restart(replaced)
		time.Sleep(10 * time.Second)
		require.NotNil(t, c.Nodes[replaced].Replicas.Store(0))
		require.False(t, c.Nodes[replaced].Replicas.Status(0).Voting)
	})
}
