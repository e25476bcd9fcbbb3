package membership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/cluster/topology"
	"skerry/internal/maintenance/membership"
	"skerry/internal/testutil/virtualtime"
)

func TestOutdatedServerFollowsTheForwardingPointer(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startCluster(t, 2)
		node := c.Nodes[0]
		// The first update is the pointer, and the second creates the record in set 1.
		for range 2 {
			_, err := node.LayoutRecord.Update(t.Context(), func(draft *topology.Topology) error {
				draft.RecordSet = 1
				return nil
			})
			require.NoError(t, err)
		}
		expected := node.Layout.Current().Epoch
		outdated := &membership.Record{Layout: topology.NewTracker(c.Topology), Records: node.Records}
		layout, err := outdated.Refresh(t.Context())
		require.NoError(t, err)
		require.GreaterOrEqual(t, layout.Epoch, expected)
	})
}
