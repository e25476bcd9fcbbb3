package client

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/testbytes"
	"skerry/internal/testutil/testextent"
)

func TestSmallWriteConfirmsOnlyCurrentDurableShards(t *testing.T) {
	for name, testCase := range map[string]struct {
		injectFault         func(c *testCluster)
		isConfirmedExpected bool
	}{
		"paused server": {isConfirmedExpected: true, injectFault: func(c *testCluster) { c.Network.Pause(c.Nodes[1].Address) }},
		"two offline members": {injectFault: func(c *testCluster) {
			c.DetachDisk(1)
			c.DetachDisk(2)
		}},
		"two superseded members": {injectFault: func(c *testCluster) {
			view := c.Nodes[0].Replicas.View(0)
			for _, position := range []int{1, 2} {
				view.RaiseIncarnation(position, view.State().Incarnations[position].Next())
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 0, func(c *testCluster) {
				data := testbytes.Generate(0, 129<<10)
				isConfirmed := false
				// The zero DataID selects the members from position 0.
				extents, err := c.gateway.Write(c.Context(), WriteRequest{
					Parent: []byte(testextent.Parent), Body: bytes.NewReader(data), Size: int64(len(data)),
					ConfirmEarly: func(ctx context.Context, confirm func(context.Context) error) error {
						require.Zero(c, c.CountShards(), "no shard may precede the token")
						testCase.injectFault(c)
						err := confirm(ctx)
						isConfirmed = err == nil
						return err
					},
				})
				require.NoError(c, err)
				require.Equal(c, testCase.isConfirmedExpected, isConfirmed)
				for _, position := range []int{3, 4} {
					require.NoError(c, c.Nodes[position].Store.RemoveExtents(extents[0].ID))
				}
				c.requireRange(extents, data, 0, len(data))
			})
		})
	}
}
