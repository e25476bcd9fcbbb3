package transport

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"skerry/internal/testutil/memnet"
)

func TestCallsToACongestedPeerWaitAtTheCaller(t *testing.T) {
	for name, endCongestion := range map[string]func(*testCluster){
		"peer recovers": func(c *testCluster) { c.network.SetLink(c.addresses[1], c.addresses[0], memnet.Link{}) },
		"peer stalls":   func(c *testCluster) { c.network.Pause(c.addresses[1]) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *testCluster) {
				const callCount = 20
				caller := c.servers[0]
				c.network.SetLink(c.addresses[1], c.addresses[0], memnet.Link{Delay: 40 * time.Millisecond})
				time.Sleep(5 * time.Second)
				var admittedCounts [3]atomic.Int32
				for index := range callCount * len(admittedCounts) {
					peer := index % len(admittedCounts)
					go func() {
						if _, err := caller.AdmitCall(t.Context(), peer); err == nil {
							admittedCounts[peer].Add(1)
						}
					}()
				}
				time.Sleep(time.Second)
				require.EqualValues(t, callCount, admittedCounts[0].Load())
				require.EqualValues(t, minCallLimit, admittedCounts[1].Load())
				require.EqualValues(t, callCount, admittedCounts[2].Load())

				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := caller.AdmitCall(ctx, 1)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				caller.ReleaseCall(1)
				time.Sleep(time.Second)
				require.EqualValues(t, minCallLimit+1, admittedCounts[1].Load())

				endCongestion(c)
				time.Sleep(3 * time.Second)
				require.EqualValues(t, callCount, admittedCounts[1].Load())
			})
		})
	}
}
